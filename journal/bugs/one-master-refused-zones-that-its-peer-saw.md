# One master's lost frames filled the history with refusals of healthy zones

- **Found by** the developers (models), on 32 busy machines: storms of 400 faults left 91 to 1,468 such rows.
- **Cause:** each master refuses what it cannot judge, and the history listed that even if the peer had every frame.
- **Fix, figures and cost:** [a peer's coverage](../peer-coverage.md) supersedes such a refusal. Until that coverage can have been logged, a live query shows the row as `unconfirmed`,
  and so it does a substation's `no_holder`, which used to read `refused` and then vanish.
- **Tests:** `simulated_history.Storm/MasterWithoutFrames.*` and `SupersededRefusal.*`.
