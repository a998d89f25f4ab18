# Names were taken for ids or for masters

**Found by.** An independent tester (a model).

**How it showed.** Lines named 1, 2, 3 could not be blocked, or the zone with that id was. A substation named
`Farrow-primary` made every command exit 2.

**Cause.** A text was matched against names and ids alike, and a directory was taken for a master's by its suffix.

**Fix.** A zone's name takes precedence, `id:` and `name:` select one meaning, and where lines have numbers as names a
bare number is never an id. `wabp decisions --zone` shares the rule. For a breaker, whose printed form is
`SUBSTATION/ID`, a text with two meanings is refused. A directory that holds a substation's configuration is skipped.

**Cost.** In a grid with numbered lines, scripts must write `id:N`.

**Test.** `OrderDistributionTest.NamesMayResembleIdsAndMasters`.
