# Reading and generating grids

**MATPOWER files are programs.** case10ba gives ohms and kilowatts and converts them in its last statements. Reading
only the matrices would make its loads 1,000 times too large without an error, and rejecting every statement would
reject the file. The reader evaluates a small subset of MATLAB and stops at anything else.

**Buses are not substations.** Grouping by transformers alone gave case_ACTIVSg2000 1,263 substations, where its bus
names show 1,250. A rule that required every name to be `NAME n` did not apply, because a spreadsheet had turned one
name into `May-00`. The rule now tolerates 1% of other names.

**Derived links.** Fiber along the lines alone leaves single points of failure: case1354pegase needed 414 backup links
and scigrid-de 121. Reporting those as violations would say nothing about a network that the input does not describe,
so they are derived too, and the report says that the plan depends on them.

**Ambiguous numbers.** `1.200` is read by the decimal mark that other cells of its table prove, and is an error where
none does, unless the separator is a comma. Among 213 rewritten forms of three tables and one case (separators, titles,
number formats, damaged cells), none was misread silently. Units in cells were rejected and are now accepted.

**Names.** ASCII lower-casing made `Überland duct` and `überland duct` two risk groups, and a plan with three single points of
failure "met every constraint". Names now go through ICU's NFKC case folding, which only `wabp` links. The names that a plan
issues are not folded, so no zone is renamed. The same blindness dropped units from headers: `X (%)` and `X (Ω)` both read as
the per-unit column `x`. The symbols are now spelled out before a header is matched.

**Shared breakers.** Users enter the breakers of a ring or a breaker-and-a-half station as lines of no impedance, and each real
line then got a breaker that does not exist. Keeping such zones in the plan but never tripping them would need a new zone state
in every node, and a planner that succeeds with unprotected plant is easy to miss, so the input is refused. A loop of couplers is
not enough evidence: one diameter, or a ring with a breaker out, has none, so a bus with one element between two couplers counts
too. The first limit for a coupler, 0.001 pu, refused case13659pegase, which has loops of real lines of 0.0005 pu inside
substations that were only derived from transformers. That limit now applies only where the input names the substation. A single
coupler cannot be told from a sectionalized bus, which works, so a double busbar gets only a note.

A `tertiary_kv` was refused at first, which rejected grids that 0.4.0 planned and whose tertiary feeds nothing. It now gets a note,
and the zone removes the zero-sequence current that circulates in the delta.

**Unknown PyPSA types** used to get typical overhead values: 0.056 pu of charging for a cable with 0.766, and no phase shift for a
transformer with 150 degrees. Either trips under load. They are refused now.

**Size.** 10 MB of empty rows took 646 MB, because each line and each row was stored before it was skipped; now 49 MB and 0.2 s.
A line of 100 MB of commas is refused in 0.2 s. For the TOML key of 50,000 parts, counting the dots of a line was rejected, since an
array of decimals has as many; a 30-line scan that skips strings and comments counts those of a key.

**The generator** was checked with a separate Newton-Raphson power flow on 120 substations (seed 1): 4 iterations from
a flat start, voltages of 0.96 to 1.04 pu, branch loading of 14% at the median and 76% at most, and three-phase fault
levels of 2.6 to 17.5 kA. With its derived loads, scigrid-de converged in 3 iterations with at most 98% loading.

## Derived data and generated grids

As the manual stated it at 4ae4ff9c.

| Missing | Derived as |
|---|---|
| Substations | Buses that share a transformer, coordinates, or an ACTIVSg name (`NAME 0`, `NAME 1`) |
| Frequency | 60 Hz; for PyPSA 50 Hz, unless a line type has `f_nom` 60 |
| Base voltage | That of buses joined by lines, else 138 kV |
| Line length | 1.15 times the distance, else from the reactance (at most 300 km), else 30 km |
| Coordinates | A layout that fits the line lengths. Distances between masters are then estimates |
| Impedance | A typical overhead line of that voltage; 12% for a transformer |
| Zero sequence | Lines Z0 = 3 Z1 and B0 = 0.6 B1; transformers YNyn0; generators X" = 0.25 pu and Z0 = 0.5 Z" |
| Generators of an island | A 1,000 MVA infeed at every eighth bus |
| Loads | 25% of each generator's rating, spread over the nearby buses |
| Links | Fiber along each line and between islands, and a backup link wherever one cut would isolate a substation |

`wabp plan --generate N --seed S` and a scenario's `substations` make a 60 Hz grid named Velmora. Substations are about
27 km apart, and denser around cities. All have a 138 kV bus, 20% a 230 kV bus and 5% a 345 kV bus, and 25% a plant. A
tenth of the substations are radial and a tenth of the corridors have two circuits. Fiber follows the lines, 15% of the
substations have two fibers in one duct, and microwave links back up the rest. A scenario draws further grids from its
seed until each area owns a parallel, a radial and (with several areas) a tie line, where the size allows that.

With `--station-layouts mixed`, or a scenario's `station_layouts = "mixed"`, each bus of 230 and 345 kV of the same grid becomes a
breaker-and-a-half station, a ring bus or a double busbar, with a disconnector on each line.
