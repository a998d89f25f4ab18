# A lockout output made substations spin

**Symptom.** `wabp run --process-bus` on a real clock ended with "this machine cannot run 14 nodes in real time". Each substation that got a core used all of it, at real-time priority.

**Cause.** With a changed lockout, `GooseTripDriver::get_next_deadline` returned the present time. The event loop compares that with a time that it has read earlier, so the driver was never due, and the loop never slept.
The driver's tests use one time for both readings.

**Fix.** It returns a time in the past. `GooseTripTest.LockoutChangeIsDueAtAnEarlierReadingOfTheClock` holds that.
