# The lockout output

## Problem

wabp's trip is a pulse. A recloser that another relay had started could close onto a fault that a backup stage had just cleared.

## Reset

| Option | Verdict |
|---|---|
| A longer pulse | Rejected: dead times reach seconds, and some reclosers wait for a block to end |
| A latch that a signed order resets | Rejected: restoring a line would need a master and a key, and the latch would need a quorum to outlast a lost disk |
| A latch that ends when the breaker has been closed for 3 s | Chosen. A recloser's own lockout resets in the same way |

## Restarts

| Option | Verdict |
|---|---|
| Replay the log | Rejected: the trip precedes its sync, and a disk may be old or empty |
| Start with every lockout set | Rejected: each restart would drive every recloser to lockout |
| Publish nothing for 0.2 s, then set it for each breaker not known to be closed | Chosen. It needs no storage and loses none. It also blocks a reclose whose dead time the restart falls in |

## Output

Further booleans in the trip data set would change it for existing subscribers, and a new breaker would move them. The lockouts have a control block of their own, with the same indices.
It is off by default, because a subscriber that ignores `gocbRef` would take it for trips. The frame leaves in the next iteration of the event loop, after the trip's.
