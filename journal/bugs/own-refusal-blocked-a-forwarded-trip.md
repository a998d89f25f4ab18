# A cut-off holder's refusal of a healthy line lost that line's next fault

**Found by** an independent tester (a model).

**Symptom.** The holder was cut from one substation. A fault there tripped over the detour, but a second one 82 to 93 ms later, on another of its lines, was decided only by the standby and never commanded.

**Cause.** The first fault disturbed the healthy line, which the holder refused for lack of frames. That refusal was final at once, and the first fault's undervoltage hid whether the second had begun before it.

**Fix.** Each notice lists the zones that its sender is about to refuse. A holder that lacks frames of a zone which its peer does not list defers its refusal, as a standby does.

**Rejected.** Deferring every such refusal, which would delay the reports beside a dead substation too.

**Cost.** 8 bytes in each notice. Those refusals are logged 410 ms later.

**Test.** `CutOffHolder.RefusalOfALineThatItsPeerSawHealthyCostsNoTrip`.
