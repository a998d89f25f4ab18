# Commands failed on running daemons of 0.4.0

**Found by.** An independent tester (a model).

**How it showed.** After the package upgrade, `wabp status` and `wabp handover` ended with a JSON exception, and `wabp
block` blamed the substations.

**Cause.** The client required status keys and the progress of orders, which 0.4.0 does not send.

**Fix.** The keys get defaults where the status is read. Release 0.4.0 has no write quorum, so a block there is sent but
not called confirmed; the command says to finish the upgrade. For 0.5.0, the running catalog comes from the log.

**Cost.** None.

**Test.** `ReleasedStatusTest.*`, on statuses recorded from both releases.
