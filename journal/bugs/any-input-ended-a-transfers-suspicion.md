# Any change of an input ended the suspicion of a missed bay transfer

- **Found by:** reading the code.
- **Symptom:** An unloaded bay was transferred while its inputs kept their values. After another bay's transfer, or a lapse of any input, a busbar fault tripped by the stale positions.
- **Cause:** The suspicion was one flag for the double busbar.
- **Fix:** When a mismatch ends without a change of an input, each closed bay that the currents leave unproven is a suspect. It stays one until the currents prove it, or its own known positions change.
- **Cost:** With two unloaded bays, the late inputs of the transferred one no longer clear the other, which raises `bad_measurement` until it is loaded. The campaigns' outcomes did not change.
- **Tests:** `BusbarMonitorTest.OnlyTheSuspectBaysOwnPositionsEndTheSuspicionOfItsTransfer`.
