# A fault within the class error of a through current

**Found by** the random campaign (seed 523001). A bolted line fault left a bus 0.04 pu of voltage. The bus's own fault drew 0.85 pu under
31 pu of through current, and was neither tripped nor refused.

**No rule can detect it.** Let the current I pass through a zone whose fault draws F. The incoming CT reads I + F. A healthy zone whose incoming CT has
the gain 1 + F / I gives the same currents. Class 5P allows 5% of composite error at such a current, in each core, and here F / I is 2.7%. The
voltages are those of a healthy zone whose external fault has 2.7% less impedance, which nothing else measures. The error at load says nothing
about the error at 31 pu. So a rule that reports this fault also reports healthy zones with sound CTs, at ordinary external faults.

The only alternative is to refuse every zone that a fault's current passes through. A refusal is final, so that would forbid the trip of each
fault that overlaps another.

**What remains.** The fault is hidden only while the through current flows. It draws its full current when the voltage returns, and is then tripped or
refused (`fault_under_through_current` in `ProtectionRegression`). It stays unreported only if it ends first.
