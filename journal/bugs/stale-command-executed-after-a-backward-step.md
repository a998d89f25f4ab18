# A command from before a backward step could execute

**Found by** the project's own simulations. A reviewer (a model) refuted the claim that it had to stay.

**Symptom.** All clocks stepped back by 2 s, and all nodes restarted without their logs. A command that the network had delayed by those 2 s executed, if its line was faulted again at that time.

**Cause.** Only times tied a command to the present, and the clocks repeated them.

**Fix.** Each substation states an id of its process in its membership leases, and masters repeat it in each proof and staged decision. The id is the low 32 bits of the start time in nanoseconds.

Rejecting every other id would lose the trips of a holder that is cut from a restarted substation, and those just after a replacement. So another id passes under an epoch that a master with the present id has named, or that the replaced process held.

**Remains.** A command of a master that had never had a lease from that substation has no id, and passes as before. Records that are delayed by the step are [another matter](../staggered-steps-tripped-healthy-lines.md#what-remains).

**Cost.** 4 bytes in each command, and 14 in a membership proposal. A restarted substation accepts commands once its first lease has reached the master: of 18 faults within 60 ms of a restart, 3 tripped 9 ms later, and none was missed.

**Tests.** `RemainingLimits.CommandThatIsDelayedByTheSizeOfABackwardStepDoesNotExecute`, `HolderThatIsCutFromARestartedSubstationStillCommandsItThroughItsPeer`.
