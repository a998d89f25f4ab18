# An old local copy answered for masters that refused the token

- **Found by:** an independent tester (a model).
- **Symptom:** `wabp audit` was complete and empty while a block was in force.
- **Cause:** Any failed status request counted as a stopped local master.
- **Fix:** A master that answers with an error is running, so its log is reported as unreadable. An answer from the files of a
  master that does not answer names it in `offline_logs`, and warns.
- **Cost:** One line on standard error for each stopped master.
- **Tests:** `LocalCopyDoesNotAnswerForAMasterThatRefusesTheRequest`.
