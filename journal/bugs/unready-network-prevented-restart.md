# A network that was not ready stopped a node for good

**Found by** an independent tester (a model).

**Symptom.** A master whose HTTP address was not assigned yet, and a substation whose process bus interface did not exist
yet, exited with status 2, which the units never restart. So did an unresolved host name and a locked data directory.

**Cause.** These were thrown as `InputError`, like an invalid file.

**Fix.** They are now `UnavailableResourceError`, for which a daemon exits with status 1. `wabp` keeps status 2. A daemon
whose HTTP address is unassigned does not exit: it warns, protects, and listens once the address exists.

**Cost.** A misspelled interface or listen address makes systemd restart the daemon again and again, each time with the message.

**Tests.** `UnreadyNetworkTest.OnlyInvalidFilesGiveTheStatusThatPreventsARestart` and `UnreadyNetworkTest.MasterRunsWithout*`.
