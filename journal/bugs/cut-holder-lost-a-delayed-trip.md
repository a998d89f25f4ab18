# One cut between the holder and a substation lost a delayed trip

**Found by** an independent tester (a model).

**Symptom.** The standby decided and forwarded its evidence, but the holder never commanded. The fault lasted 380 ms.

**Cause.** The holder passed the one forwarded tick through its own timer, which had not seen the fault begin.

**Fix.** Evidence that the peer forwards for a decision of that zone has passed the peer's timer, so the holder accepts it. The rule still counts the delay from the window's start, in both masters and in each substation.

**Cost.** None.

**Tests.** `ConsecutiveFaults.HolderThatIsCutFromAnEndTripsOnThePeersExpiredDelay`.
