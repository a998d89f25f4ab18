# A bus fault through an open one-core CT has no row in its own zone

- **Found by:** a developer (a model), in replay. It has not been run on the real programs.
- **Symptom:** A bus's first fault is refused only in the neighboring line's zone.
- **Steps:** One core. Line AB is the only infeed of bus A, whose load is 0.01 pu, and its CT at A reads 0. A ground fault of bus A through 0.01 pu lasts 80 ms.
  AB is refused as `contradictory_evidence`, and A has no row. With a sound CT, or a load of 0.1 pu that exposes the open one, A is refused.
- **Cause:** The bus's measured currents still balance. They are those of a line fault just outside a sound CT, as in a [flashover through such a CT](flashover-through-an-open-ct.md).
- **Open:** No fix has been tried.
- **Test:** `UnreportedFaultTest.BusFaultThroughAnOpenOneCoreCtIsReportedInItsZone`, an expected failure with a passing control.
