# A gap in a quiet area's history

Removing a substation from case1354pegase, with a storm in area 0, gave a P4 violation: area 9 had a gap of 0.4 s for two substations.

The first guess was the simultaneous restart of 68 substations. The logs showed otherwise. Area 9 had been quiet for 28 s, so its masters
logged their coverage every 3.5 s, last up to 27.6 s. The two substations restarted at 28 s, and the masters at 29.9 and 30.6 s. Every other
substation repeated its quiet interval to the new masters; these two no longer knew theirs. There were two defects, neither in a daemon.

- `wabp-master` logs its coverage before an orderly exit, and the simulator's orderly stop did not. It now does.
- After a crash that gap is the documented one. The checker counted the quiet time from the last fault in any area, and so required an
  entry after 2.5 s. It now counts each area's own faults, which changes nothing for a run with one area.

Logging each second in a quiet area would hide both, at 300 times the idle log volume. The case did not reduce to 16 substations in two areas:
there, a fault disturbs both areas. Each defect has its own test instead.
