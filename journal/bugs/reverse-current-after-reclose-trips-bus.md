# The current of a reclose tripped the bus

**Found by** two independent testers (models). A radial line reclosed onto a dead bus without position inputs, and the bus tripped for a breaker
failure 22 ms later. The current was that of a close-in feeder fault, of a capacitor bank, or of the bus's grounded transformers into a permanent line fault.

**Cause.** The failure timer survives the dead time of a dead bus. `BreakerMonitor::feeds_tripped_zone` then accepted any direction under
0.1 pu of voltage, a reverse current that leads by over 39 degrees, and a current of zero sequence alone.

**Fix.** After such a pause, the stage needs proof of a source behind the breaker and a fault in front of it:

- the bus kept a voltage in the pause;
- positive-sequence power flows into the line;
- the pole has over 0.1 pu of voltage and a fault loop's angle, and either under 0.7 pu or more than its CT's rated current.

A current that passes only the old test is refused. A better direction alone would not do: a capacitor behind the terminal reads like a reactance in front.

**Cost.** The stage is refused if a bolted three-phase fault at the bus took the current for over 80 ms, or if the stuck breaker's fault is bolted and next to it.

**Tests.** `ReverseCurrentTest`.
