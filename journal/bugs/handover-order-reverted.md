# An operator's handover was undone after 50 ms

- **Found by** an independent tester (a model).
- **Showed as** `wabp handover` exiting 0, and the former holder holding again 0.3 s later, when the standby's paths were 3 ms longer. The documented restart then stopped the holder.
- **Cause:** the new holder applied the preference for the faster master at once.
- **Fix:** the former holder's bids carry `has_yielded` until it restarts or holds again, and shorter delays then return nothing. A timer would expire during a
  long maintenance. Protection still comes first: a failure or a lost substation returns authority, and an order that would be undone for that reason is rejected.
- **Cost:** the area stays on the slower master until the former holder restarts or a second order is given.
- **Tests:** `SlowPath.OrderedHandover*`, `SlowPath.SecondOrderRestoresThePreferenceForTheFasterMaster`.
