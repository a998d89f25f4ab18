# A brief flashover within a cycle of clearing had no row

- **Found by:** a developer (a model), in replay. It has not been run on the real programs.
- **Symptom:** A line's breakers parted at 450 ms, and one pole flashed over from 470 to 500 ms. There was no second row and no stage.
- **Cause:** The phasor's pause was under the [20 ms that make a returning current a new fault](early-flashover-unreported.md), and the current ended before the breaker-failure timeout.
- **Fix:** A faulted pole whose tick current has paused for 10 ms behind an open position has interrupted. A confirmed current in it is then a pending return, as in a [tripped bus](stuck-bus-breaker-unreported-in-overlapping-faults.md):
  the timer runs to its expiry, and the stage is refused as `bad_quality` if the current has ended by then.
- **Test:** `UnreportedFaultTest.BriefFlashoverWithinACycleOfClearingIsReported`.
- **Cost:** None in 400 random clearings and 400 recloses, many with saturating CTs.
- **Limit:** A shorter pause equals a reignition at a current zero. Without a position input, one under a cycle equals an intermittent arc behind a closed breaker. Both belong to the fault that has the first row.
