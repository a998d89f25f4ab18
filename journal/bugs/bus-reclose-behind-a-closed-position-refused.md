# A bus's reclose onto its fault was refused beside a position that stayed closed

**Found by** the campaign class `station_positions`, seed 119.

**Cause.** The dead bus had an undervoltage at a terminal that read closed, so no record proved the first fault over, and the second window could have been its return.

**Fix.** A breaker that closes after the bus's mismatch has been absent for 10 ms ends the tripped fault.

**Cost.** A tripped bus fault that another masks, and that returns after such a closing, is decided a second time.

**Test.** `DoubleBusbarPosition.BreakerWithAFailedPositionThatReclosesOntoABusFaultHasNotFailed`.
