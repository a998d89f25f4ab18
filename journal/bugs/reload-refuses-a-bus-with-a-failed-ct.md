# Each reload beside a failed CT added a refused fault of the healthy bus

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** Open both cores of a feeder's CT under load; the bus gets one refusal, `bad_quality`. Run `wabp-substation --replace` 2.6 s later, with constant measurements. A reversed CT and a ratio of 0.3 give the same.
- **Symptom:** The bus gets a row `refused`, `window_closed` at the takeover, which reaches the control room as a fault.
- **Cause:** The new process replays 450 ticks into an empty monitor. Its first measurements count as a voltage disturbance, so `TwoCoreSupervisor::update_verdict()` takes the standing mismatch for a fault until `kMaxFaultDuration`. The records then have `bus_faulted` with good quality. Only the age of the window keeps the healthy bus from tripping; that held with a trip delay of 256 ms, a window of 600 ms and restarted masters.
- **Fix:** If the predecessor's last records of a bus section have `instrument_failed`, its replay starts in the state `ct_failed`. A balanced section leaves that state within 10 ms of the replay. The snapshot already had those records.
- **Rejected:** Starting every replay in that state, since a mismatch that the predecessor had not yet explained may be a fault.
- **Not changed:** A plain restart, which has no predecessor, and a section with a one-core CT, which has its own classifier. Neither was examined.
- **Cost:** None.
- **Test:** `FailedBay.ReplacementBesideAnOpenCtAddsNoRefusal`.
