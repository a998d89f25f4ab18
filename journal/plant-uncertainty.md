# Poles, thresholds and shunts that the rule does not know exactly

Four healthy trips had one cause: a value that the rule treated as exact was only known as a range.

| Assumed | True | Result in 0.4.0 |
|---|---|---|
| 0.05 pu is a current | At 500 kV it is 5.8 A, one step of a converter | 166 breaker failures from the noise of one open breaker |
| A closed status means three closed poles | One pole can be open | 7 of 20 simulated pole openings tripped the line |
| A missing charging value is 0, and a line has no reactor | Up to 1 pu each | The line trips when it is energized |
| A zero bus sum verifies the CTs | An unmetered feeder makes it zero by definition | 2 of 160 through faults with C400 cores tripped a line |

## Thresholds

The real 220 kV records have a converter step of 2.9 to 4.1 A on 1,600 A CTs, so the default noise is 0.25% of the rating. The
breaker-failure detector is 2%. The usual 10% of a relay would be 200 A at 230 kV, above faults that the zone must detect. Zone pickups
stay in per unit, because they are in the settings hash and existing files must be protected unchanged; the noise is a floor of each
record's error bound instead.

The many decisions had a second cause. Each dip below the detector moved the timer's expiry, which is the window's identifier. The expiry
is now fixed once a failure has been reported. An unmetered feeder never fails: its current is the other terminals', and its failure would
trip only breakers that are already tripped.

**Wrong guess:** that an ampere threshold would be enough for the real records. The three-station record has a single-pole trip, after
which poles B and C carry 45 to 60 A of load: real current above a 40 A detector, and a breaker failure at both ends. Raising the detector
would fit only this record. A pole now counts only if its peak since the trip reached 20% of the largest pole's (here 4%). A weak
fault under load still counts all poles, and a fault that spreads raises the new pole's peak. The record's reclose, 1.1 s later, is
refused on the faulted and the healthy line alike; probably the recorders' times no longer agree after their slow segments.

## Open poles

Only widening the bound, with the compensation kept, leaves a differential of the whole charging current on the open phase. Above
about 1.2 pu that exceeds the dropout, so the line would never read healthy. So a pole without measurable current is not compensated, and
the bound is wide while any pole may be open. By calculation the phasor alone is too late for that: the error reaches the bound at 75%
of the filter's ramp. Three ticks of the instantaneous current are used too. Two would straddle a zero crossing of any load under 2.7
times the detector; with three it is 1.4.

## Unknown charging and reactors

Both are an interval of susceptance. Compensating its midpoint halves the bound, and a resistive fault adds in quadrature to what is
left. The margin of 1.2 keeps either end of the interval under the dropout, and covers the DC offset of a reactor, whose phasor strays 0.64 of its
current from the midpoint. A status input for the reactor would restore the sensitivity, but a wrong status would then trip the line.

The charging bound comes from the reactance and a least surge impedance, not from the length: an old configuration file has no length.
For a line of 141 km at 400 kV it is 1.26 pu, against a true 0.95. A cable has 15 times more, and no useful bound covers it, so the note says so.

The one-core rule takes ten times the bound as the tolerance of its failed-CT signatures, so wide bounds make it refuse more. Marking
the wide bounds in the record changed none of 627 simulated faults, and was dropped.

## Saturation beside an unmetered feeder

In the two trips examined, both ends' CTs appear to saturate, and each end was judged as if the other's were right. On 294 through-fault cases with 147 internal faults:

| Option | Healthy trips | Refused | p50 ms |
|---|---|---|---|
| 0.4.0 | 3 | 0 | 2.4 |
| Clear the record's bits that come from the bus sum | 3 | 0 | 2.4 |
| And the CT is unverified in any overcurrent | 0 | 29 | 20.7 |
| And unknown in any disturbance | 0 | 72 | 21.9 |
| And unknown while it feeds a fault behind it | 0 | 10 | 2.4 |
| **And unverified but steady while it feeds a fault behind it** | 0 | 4 | 2.4 |
| The same, only with the external-fault bit (321 cases) | 2 | 1 | 2.4 |

The price is 5 of 80 bolted faults next to a saturated C400 core, where a metered bus refuses 10. With C800 cores it is none.

## Together

On the 945 transient cases of seed 1 with one core, with the alignment check in place: 0 healthy trips against 6, and 54 of 627 faults
refused against 55. On 480 through-fault cases with metered buses, 29 are refused against 27.
