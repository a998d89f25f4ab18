# A trip that could not be sent counted as executed

**Found by** an independent tester (a model), who took a substation's GOOSE interface down. The area stayed `protected`, `test-trip` passed,
and a fault read `on_time` although no frame had left.

**Cause.** The result of `send` was discarded, and the breaker driver had no failure state. A socket also stayed bound to the index of an
interface that no longer existed.

**Fix.** The driver remembers whether its latest frame was sent, and its retransmissions keep that current. The kernel reports no error
without a carrier, so the socket reads the interface's state after each frame. A failure raises `trip_output_failed`, which lists the
substation's zones as unprotected, and is the verdict of a command or a trip test. Senders and receivers bind again to a re-created interface.

A failed trip's pulse is still retransmitted, because the failure may be momentary. Its row stays `late` even if one of those frames leaves.

**Cost.** One system call after each GOOSE frame, and two every 200 ms for each receiving socket.

**Tests.** `TripOutputTest`, `PacketSocketTest`, and `GooseTripTest.OutputHasFailedWhileItsFramesCannotBeSent`.
