# Proving an epoch with pairwise keys

## Problem

A substation must accept a new holder's first command even if it heard no witness, and a master must not be able to
invent an epoch. Keys are pairwise, so a grant that is authentic for the master proves nothing to a substation.

## Options

The first three were rejected from known unit costs and not built.

| Option | Cost |
|---|---|
| Sign grants with Ed25519 | 55 to 86 us a verification, three of them on the first command's path |
| A tag for every substation on every grant | 240,000 MACs and 19 Mbit/s from each witness |
| Send every grant to every substation | 240,000 sends a second at 5 us: more than a core for each witness |
| Tags once an epoch, renewed each second | Two datagrams a second from each witness, 131 bytes in a command |

The last works because the substation needs to know only that the epoch has started. That the sender still holds it is
the sender's own check, and the deadline bounds a delayed command. A staged decision is different: the substation itself
issues it, so it needs current grants, and gets them directly from the witnesses.

The tags travel just ahead of the epoch's first grant, unrequested. Requesting them would add a round trip to the first
command. All witnesses renew for one instant that the holder picks, because tags renewed independently can end up
covering no common instant after witnesses have switched away and back.
