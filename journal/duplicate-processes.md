# Two processes of one master

## Problem

A second copy of a master on another address left the area 4.8 s without a holder, with alarms about clocks and
witnesses. The copy receives nothing, so it never bids. But its sequence numbers start at its later start time, so
its first datagram moved each receiver's replay window past the real master.

## Options

| Option | Verdict |
|---|---|
| Accept only the configured source address | Relayed commands, NAT and the testbed's emulator all change the source. |
| Prefer the older process while it is alive | Wrong once the real master restarts and the copy is the older one. |
| Accept both, with a window each | The copy's heartbeats and order state would overwrite the real ones every 50 ms. |
| A master is silent until it receives a datagram | Harmless, but nobody can name the copy. |
| The sender flags that it receives nothing, and receivers prefer the other | Chosen. The flag is the top bit of the sequence number, so datagrams do not grow. |

Only the last was built. With the peer dead, the master holds authority in each of 3,000 simulated milliseconds, and
trips a fault (`tests/area/duplicate_master_test.cpp`).

A replacement substation must be accepted with its first frame, before anything has reached it, so substations start
without the flag. A copy of a substation therefore displaces the real one for 200 ms. Masters start with it, and lose
only what they send before their first frame arrives.

The alarm needs an overlap of 100 ms in both send and receive times, so that neither a slow path nor a wrong clock makes
a restart look like a duplicate. As a side effect, a process whose predecessor booted with its clock ahead is now
accepted after 150 ms instead of 2 s. Only two processes are tracked: with a third, the reachable one is still
preferred, but the alarm may stay off.
