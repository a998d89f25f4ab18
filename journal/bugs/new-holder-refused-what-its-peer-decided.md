# A new holder refused a fault that its peer decided

**Found by** the mixed campaign (seeds 5100014, 5100026 and 5100033).

**Symptom.** In a lasting undervoltage, the standby lost frames and later took over. It refused a fault 60 ms after that as `window_closed`, although the former holder decided it.

**Cause.** No checkpoint since the lost frames proved the zone fault-free, so the peer might have commanded another window for the same fault.

**Fix.** A `RefusalNotice` has the tick of the sender's latest decision of each zone. The first one sent after the new tenure began bounds all that the peer commanded.
A restart or clock fault of either master raises the bound to that time. Authority itself is unchanged.

**Cost.** 192 bytes in each notice, 200 times a second.

**Still open.** Until that notice arrives, one path delay plus 5 ms after the handover or later if the peer is stalled or cut off, the new holder has the same inputs whether or not its peer commanded. A restarted master also refuses a
window from before its start as `before_start`: its previous process may have commanded or refused it without reaching a disk or the peer.

**Tests.** `NewHolder.DecidesDespiteAFrameGapBeforeItsTenure`, `DecisionBound.*`. Expected to fail: `NewHolder.DecidesBeforeThePeersFirstNotice` and `KnownMisses.RestartedMasterRefusesAWindowFromBeforeItsStart`.
