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
number formats, damaged cells), none was misread silently. Units in cells were rejected and are now accepted. A name in
decomposed Unicode in only one of the tables is still rejected, with its line and value.

**The generator** was checked with a separate Newton-Raphson power flow on 120 substations (seed 1): 4 iterations from
a flat start, voltages of 0.96 to 1.04 pu, branch loading of 14% at the median and 76% at most, and three-phase fault
levels of 2.6 to 17.5 kA. With its derived loads, scigrid-de converged in 3 iterations with at most 98% loading.
