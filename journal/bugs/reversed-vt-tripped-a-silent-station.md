# A reversed VT made the dead-station stage trip a silent station

- **Found by:** an independent tester (a model), on real processes. Release 0.7.0 has it too.
- **Steps:** A generating station has one line, and its process is down. The far end's VT is reversed, and a fault outside every zone outlasts the stage's delay.
- **Symptom:** The healthy line tripped. A fault of the station itself had no row.
- **Cause:** The far ends' voltages alone give the stage its direction. Two far ends check each other, but one does not.
- **Fix:** The clock probes already carry each line's voltage angle. A far end remembers whether its own was opposed to the station's, in the first answer or in two in a row, and marks its samples.
  Without such a comparison, as after its restart, it uses its other neighbors'. A sole polarizing voltage with that mark trips nothing, and a disturbance in either direction is refused. The zone reads unprotected.
- **Rejected:** Refusing until the polarity is proven. A far end that restarts beside a dead station could then lose the stage for good.
- **Cost:** With one far end, a reversed VT in the dead station itself also refuses the stage.
- **Limit:** A far end that has compared its voltage with no neighbor is trusted. That lasts a second after its start, or while all of its neighbors stay silent.
- **Tests:** `DeadStationPolarity.*`.
