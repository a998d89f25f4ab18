# A series capacitor became a bus coupler, and PyPSA lines vanished or changed

**Found by** an independent tester (a model).

| Input | 0.6.0 | Now |
|---|---|---|
| A capacitor of -35 ohm and 100 m between two buses of a substation | A bus coupler with two breakers, because the test for a coupler read only the length | Refused by name |
| A typed line with `num_parallel = 0`, or a line to a DC bus | Left out without a note | Named in a note |
| A cable type without a length | The type was multiplied by 0, and the empty result replaced by a typical overhead line: a sixteenth of the charging | The type is applied after the length is derived, with a note. Without coordinates the length would be a flat 30 km, so that cable is refused |
| Ten standard line types of 110 to 380 kV | Rejected | Built in. All 24 types were compared with `line_types.csv` of PyPSA at commit 2b87b78 |

**The capacitor's options.**

| Option | Verdict |
|---|---|
| An ordinary branch | Rejected: it keeps the invented breakers, and the line's zone would trip one that does not exist |
| Merge it into its line | Rejected: the input does not say on which side of the capacitor the line's CT and VT are. The message tells the user how to enter it |
| Refuse every negative reactance | Rejected: public MATPOWER cases have them as arms of star equivalents. They get a note with their names |
| Refuse it within a substation that the input names or locates | Chosen |

**Cost.** A grid with such a capacitor, which 0.6.0 planned, needs an edit before its next revision. Its stored plan still opens.

**Tests.** `StationLayout.RefusesASeriesCapacitorByName`, `NotesANegativeReactanceBetweenSubstations`, and `PypsaTables.NamesEachBranchThatIsLeftOut`, `ACableWithoutALengthKeepsItsType` and `KnowsTheStandardTypesOf110KvAndAbove`.
