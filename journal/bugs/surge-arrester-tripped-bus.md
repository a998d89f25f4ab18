# A surge arrester tripped its bus

**Found by** an independent tester (a model): with two cores, an arrester that conducted 1.5 kA for 1 ms tripped every breaker of the bus,
after its current had ended.

**Cause.** The incremental element needs two ticks of a two-tick mean, which one tick of current fills. Nothing required that the current
still flowed, and an overvoltage counted as a voltage disturbance.

**Fix.** Measurements from waveforms carry each phase's value at the instant of the tick. `BusCurrentCheck` lets a bus become faulted, with
either core count, only in a phase whose currents do not sum to zero at that instant, and whose voltage was under 1.4 times the crest at that
tick and the one before. It keeps no history of the impulse, so neither the increment's echo a cycle later nor a flashover needs a rule of its own.
A third tick would have cost every bus fault 1 ms, and would not have covered a switching surge of 3 ms.

An arrester at a line's entrance tripped the line in the same way. Each tick of overvoltage adds 2 C to the error bound of the bus's terminals.
**Wrong guess:** that the terminal's own current bounds the arrester's. The far end can supply all of it.

**Cost.** See [lightning-pulse-tripped-line.md](lightning-pulse-tripped-line.md).

**Tests.** `ImpulseTest.BusArresterTripsNothing`, `LineArresterTripsNothing` and `FlashoverAfterAnImpulseTrips`. Their pulses are superposed;
no arrester or CVT was simulated.

**Later.** The [persistence interlock](../persistence-interlock.md) replaced the overvoltage check and the bound of 2 C.
