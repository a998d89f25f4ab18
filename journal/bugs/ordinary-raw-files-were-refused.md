# Ordinary RAW files were refused, or misread without a note

**Found by** an independent tester (a model), with small files in the forms that exporters write.

| Symptom | Cause | Fix |
|---|---|---|
| The name `'KING'S CROSS'` gave `IDE = "CROSS'" is not a number` | Any single quote ended a string | Only a quote before a separator or the line's end does |
| A comment or a DOS end-of-file character in place of the last sections read as a truncation | `has_data()` took both for data | It skips comments, and a final `0x1A` is dropped |
| `YN0yn0d1`, `D1yn0yn0` and `YNzn11` were refused | The pattern had no clock number for the first winding, and no zigzag | Clock numbers count from the first winding's. A zigzag is read as an ungrounded wye, with a note |
| A phase shifter with a tertiary, `YNyn0d1` with `ANG` = 20, 0, -30, was refused as contradictory | Every pair of windings had to match the vector group | If the first two share a clock number, only the second and third are compared |
| An impedance correction table was ignored silently | `TAB` was not read | A note names each such transformer |

The plain tables now accept zigzag windings and a first clock number of 0 too.

A zigzag passes no zero-sequence current to the other windings, so the protection removes that sequence, as for an ungrounded wye. The grid simulator
lacks the ground path of a `zn` winding. The correction factor is not applied, because it holds for the stored tap only, and the plan has one impedance for all taps.

An apostrophe directly before a blank, as in `'KINGS' CROSS'`, still ends the name, because blanks may separate fields. It must be doubled. A quoted field now needs a separator after it.

**Tests.** `PsseReader.ReadsAnApostropheThatIsNotDoubled` and the five after it; `ThirdWinding.MayBeAZigzag`.
`PsseReader.NamesTheLineAndValueOfAnError` expected `Yzn11` to be refused, and now has `Yxn11` and two more malformed groups.
