# Orders: enforcement, confirmation and recovery

## Problem

Three aimed cases tripped a blocked breaker in 0.4.0, and the checker had no rule for any of them.

| Case | Cause |
|---|---|
| The standby is down and the holder cannot send to one end; or a cut heals just before the fault | Only substations enforced blocks. Commands took a detour through the witnesses, and orders did not |
| Block while the standby is down; the holder dies, the substation loses its disk, the standby returns | An order was "confirmed" on two nodes, and a restarted substation believed the first master whose digest equalled its own, or gave up after 40 heartbeats |
| Shadow mode with a command past its deadline at one end | One inhibited answer outranked every other |

[operator-orders.md](operator-orders.md) rejected enforcement in the masters because it fails alone. So does enforcement in the
substations. Each now covers the other: the master acts at once and through any cut, and the substation against a master that is behind.

## Who stores an order

The options were compared by reasoning, except where a number is given. N is the number of the area's own substations.

| Option | Why not |
|---|---|
| Both masters | No confirmation while one is down, which is when maintenance happens |
| A majority of the five witnesses | Two majorities share one witness, so one replaced disk loses the order. Authority survives the loss of all five by appointing others; recovery would not, unless every change of the set moved the orders too |
| A majority of all substations, for writes and for reads | The same single shared copy |
| Count only nodes that have recovered, as diskless replication does | After an outage of the whole area nobody has, and a first start looks like N lost disks |
| A timeout after which a node acts without a quorum | That is the defect |
| **Write to floor(2N/3) + 1, read from floor(N/2) + 1** | Chosen. They share at least 2 substations for any N of 2 or more, 3 of 8, and 22 of 120 |

The asymmetry is deliberate. A failed write costs an exit status of 1, while the masters still obey the order. A failed read
costs protection. A majority is also what a lone master needs for authority, so recovery adds no condition there.

Three shortcuts keep a smaller part of an area protected:

- N - W + 2 substations that have recovered suffice, where W is the write quorum.
- Both masters suffice if both have recovered, because one of them confirmed each order.
- A master with no quorum may command a substation that has recovered, once it has read its orders: a confirmation includes
  every concerned substation.

What remains unprotected, unlike in 0.4.0, is a restarted substation while fewer than about a third of the area has kept
running, no majority is back, and a master has restarted too. A block may then really be unknown.

## Why a confirmation has two phases

A substation can acknowledge an order, restart, and recover through the other master from a quorum that does not have the order
yet. So its acknowledgement counts only if it answers a message that was sent after the write quorum was complete. For the
same reason a recovery counts only answers to messages sent after the recovering process was first heard. Both use sequence
numbers, because P7 must hold with any clock.

## Transfer

Equal digests cannot be the test of a complete transfer. After an operator's key has been removed, a node with an empty disk
cannot verify that operator's old unblocks, and its digest never matches again; 0.4.0 escaped through its timeout. Each table
now numbers its changes, and the other side pulls pages after a cursor and reports the last order that it rejected. The digest
only skips the transfer. It left the heartbeats, which are 8 bytes shorter.

Wrong guess: that any message from a substation shows that the direct path to it works. Behind a one-way cut its own requests
kept arriving, the master never took the detour, and the block was enforced but not confirmed. Only an acknowledged sequence
number counts now, and answers take the detour too.

All nodes offer the same orders, so a master limits the links on which it pulls. `OrderPullTest` restarts a lone master in an area
of 8 substations with 640 orders, of which its disk has none or 400. One link needs 120 ms for them. The time until it has recovered:

| Rule | No faulty substation | One that announces orders and sends none | One that sends a new order every 20 ms |
|---|---|---|---|
| One link, renewed by each answer | | Never, by reading | |
| One link, renewed by a new order | 127 and 200 ms | 152 and 196 ms | 152 ms, and over 3 s |
| **Two links, each renewed when its cursor advances** | 127 ms | 127 ms | 127 ms |

Wrong guess: that a new, valid order proves a link useful. A faulty substation holds real orders and can send them slowly, and
the master also stays out of authority while they arrive. A healthy link to a master with an old disk delivers known orders first,
lost its turn for that, and the next link began again. No test of progress separates the two, so the rule no longer tries:
one faulty substation may keep one slot. The cost is a second copy of each page, which needs no signature check.
Two substations that both simulate progress could keep both slots.

## Commands

Dropping a blocked breaker from the decision would give one window two breaker sets, against P2 and P3. Not sending to a blocked
substation would leave no breaker log, and shadow mode exists to exercise that path. So the decision is sent unchanged with a mask.
A first version listed the breakers, which took the largest command from under 1,152 to 1,284 bytes and out of a relay request.

A command in flight, or a staged decision, can execute up to a deadline after the master has applied a block. The master therefore
answers `accepted` 16 ms later. Without that delay the campaign found a trip after the acceptance in its 8th run.

## Measurements

In virtual time, with 120 substations, paths of 2 to 9 ms and 0.1% loss. The first table is the earliest bus fault after a restart
that trips within 25 ms of its inception, by bisection to 20 ms.

| Restart | 0.4.0 | Now |
|---|---|---|
| The fault's substation, empty disk, with both masters or with one | 40 ms | 40 ms |
| A lone master, empty disk | 300 ms | 300 ms |
| Every node | 140 ms | 140 ms |

Of 50 orders, the median was confirmed after 64 ms and the slowest after 80 ms. Each cost about 2,400 datagrams, ten for each pair of
a master and a substation, or 50 ms of the idle area's traffic.

## What the campaign reaches

The defences mask each other, and a restarted node hears a copy of an order long before it has authority. Ten of 13 mutants
violated P7 within 50 mixed runs of 7 to 24 substations. The other three survived 60 runs, and have scenarios: a substation that trips before its recovery and a
master that vouches without its peer both need a standby that is behind, holds authority and hears no copy; counting an unsynced copy
needs every copy to vanish at once. Two more, the read quorum and a master that commands before its recovery, survived 20 runs of
the default sizes, and now name a scenario too. The second phase of a confirmation has only a scripted test.

`wabp campaign --orders 100000 --seed 1000` at 412bd31 took 784 runs for 100,090 orders, of which 72,188 were confirmed.
They inhibited 5,312 of 139,078 faults, with no violation of any promise. At the same commit,
`wabp run scenarios/orders/orders_amid_failures.toml` confirmed all 300 orders, with none either, at a load average of 35 on 32 cores.

## Details at 4ae4ff9c

From `docs/operation.md` of that commit.

### Removing an operator

A key gives no new order once both masters run without it. Its confirmed orders stay in force, also at a node with a new or
an old disk: a node applies an order that it cannot verify if other nodes hold it.

| Node | Required holders |
|---|---|
| A master that learns of the order while it recovers | Two substations, or one and either master's log |
| Any other master | A majority of the substations, and one more node |
| A substation that recovers | Both masters, or one and another substation, which it asks directly. Both masters, if it lifts a listed operator's order |
| Any other substation | Both masters, each having seen a substation hold it |

Otherwise the node ignores the order and does not confirm it. While a substation thus keeps a block or shadow mode that the
masters have lifted, the status lists the zones that it covers as unprotected: with `orders_unknown` for a block.
