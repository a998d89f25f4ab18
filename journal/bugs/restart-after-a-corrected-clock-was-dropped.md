# A node that restarted after its clock's correction was unheard for 150 ms

- **Found by** the mixed campaign, seed 5102032: a master counted a deadline from forwarded evidence, although the frame had reached it 4 ms earlier.
- **Cause:** the substation had started 945 ms ahead, was corrected, and restarted. A successor must begin after its predecessor's latest send time, which was still in the future.
- **Fix:** that comparison uses the send time of the highest sequence number.
- **Test:** `EndpointTest.AcceptsTheSuccessorOfAProcessWhoseClockWasCorrected`.
