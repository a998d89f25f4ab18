# No holder for 0.5 s after most witnesses were lost

**Found by** an independent tester (a model). With three of five witnesses cut off from both masters, 0 of 20 faults in the next 0.5 s
were on time, although both masters and 57 of 60 substations were well. An area of five substations never recovered.

**Cause.** Authority needed a majority of the witnesses, and replacing them waits out the voters' leases of 300 ms.

**Fix.** With two masters, one's promise not to command is a quorum for the other: the [peer grant](../../docs/internals/authority.md#peer-grants).

| Option | Result |
|---|---|
| Hold authority while the peer is heard | Unsafe: the peer may win the witnesses at that moment. |
| The standby grants whenever it hears no majority | Not built. A glitch of its own links would keep it out for 40 ms, so a grant needs silence at both masters. |
| A witness ends its run when it sees a peer grant | Not built. A grant of 40 ms outlasts the run, so witnesses are unchanged and still never grant an instant twice. |
| A sixth entry in the proof for the peer's tag | The largest command no longer fitted a relay request. The tag takes the entry that ends first. |
| The grant excludes only the granter's present epoch | Spin finds a falling epoch after the granter's restart (`SKIP_CLOCK_FLOOR`). The limit comes from its clock. |

**Model.** `spec/peer_grant.pml` found no error in 12.1 million states, and none in 58.9 million with `-DCLOCK_SKEW=1`. Each of its ten
broken rules gives a counterexample, two of them for renewal.

**Measured** with the scenario of `PeerGrant.MostWitnessesAreCutOffFromBothMasters`. No run violated a promise.

| | Faults | On time | Late | Refused | Without a holder, per run |
|---|---|---|---|---|---|
| Simulated, seeds 1 to 150 | 3,000 | 2,499 | 102 | 399 | median 11.3 ms, longest 15.7 ms |
| Real processes on a loaded machine, seeds 1 to 3 | 60 | 47 | 3 | 10 | 11.9, 12.6 and 35.9 ms |

All but one refusal of each row are for missing frames: three substations are cut off. The real runs had five handovers instead of three,
and the last column sums their gaps. Each storm starts at the instant of the cut, and a fault that is decided before the grant is mostly late:
the standby has staged it, so its grant cannot start before that deadline.

**Cost.** A master takes no epoch for 62 ms after its start or a clock fault, which mostly overlaps the time until it trusts its clock. A granter cannot take over
for up to 55 ms. A delay spike of over 5 ms on the paths of both masters can start an epoch.

**Tests.** `PeerGrants.*`, `PeerGrantsInASmallArea.*`, `RandomFailures.NeverGiveTwoHoldersAroundPeerGrants`, and for the checker `PeerGrantCheck.*`.

**Changed checks.** The checker counts a peer grant towards the grantee's tenure, and ends the granter's tenure at its start; any later claim or command
under a retired epoch violates P5. `TestArea` no longer counts a substation's witness grants for a retired epoch as a holder, unless a decision of the granter is staged there.
