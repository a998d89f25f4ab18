# The record of a dead station's trip began after its fault

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** With a dead-station delay over 420 ms, the COMTRADE record had no lead time, and from 520 ms it lacked the onset.
- **Cause:** The stage's window starts when its delay ends. Every later stage's recording reached back a fixed 520 ms, and a substation kept 800 ms of samples.
- **The same test found** that a refusal of the stage requested no recording at all, because its zone has breakers but no terminals.
- **Fix:** A refusal requests them from the far ends. The recording and the event report reach back by the zone's delay, and a far end keeps as much more of its samples.
- **Cost:** At a delay of 1 s, 166 more samples for each terminal of a far end, and a record of 1.64 s.
- **Test:** `area.EventReport.RecordOfADeadStationBeginsBeforeItsFaultAtTheLongestDelay`.
