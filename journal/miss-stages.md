# The stage of each miss

## Problem

On many machines, four guesses about the misses were wrong before a trace showed where the time went
([many-machines.md](many-machines.md)). That trace was a patch that wrote files from the decision thread, so no released
build could say why a fault was late, and it knew nothing of refusals or of simulations.

## Options

- **Log the arrival time in the substation.** It would separate the real network from the receiving host. It changes a stored
  format and the product for the testbed's sake, and in the traced runs the receiving host caused 1 of 195 misses. Not built.
- **Derive the stage from the record (chosen).** It already has each command's evidence time, first send and scheduled
  delivery, the substation's verdict and its time, the tenures and the stalls. Old records get stages too.

## Rule

A fault without a decision is classified by its refusal and by who was down. For a late one, the checker takes a substation
that did not trip, and of all copies sent to it the one that came closest. Three details came from thinking through cases,
and each has a test:

- The standby stages every decision, usually in time. Preferring the timely copy would call every lost command a lack of
  authority. So the command of a holder that ran and kept authority comes first, delivered or not.
- If only the standby decided while the holder was sound, authority was not the problem either. The frame traces then tell
  whether the holder lacked frames or was slow.
- The patch subtracted the path's whole delay, so a command on a path of 16 ms was the master's miss, for its 0.02 ms. A
  path now counts from its least delay in the run, and from two thirds of the deadline at most.

The stage judges nothing: no promise and no exemption depends on it.

## Limits

Between machines, the time from the scheduled delivery to the verdict counts as `network`, unless a stall or an injected
failure covers it. A staged decision that the real network delayed past its deadline reads as `authority`.
