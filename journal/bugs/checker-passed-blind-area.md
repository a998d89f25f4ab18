# The checker passed an area that could not trip

- **Found by** an independent tester (a model).
- **Showed as** P4 kept in a run in which every fault was late for 10 s, beside a healthy standby.
- **Cause:** P4 accepted any fault that was reported as late. No episode of the mixed campaign lasts over 0.8 s, except asymmetry of up to 5 ms.
- **Fix:** `check_availability` fails an area that for 1 s has no holder whose commands can reach most substations in time, while a sound master's
  can. The campaign class `lasting_paths` draws one-way delays and cuts of 1.5 to 8 s. It is a class of its own so that mixed seeds keep their scenarios.
- **Cost:** none in the product.
- **Tests:** `Availability.*`.
