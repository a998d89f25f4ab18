# Two late commands kept a healthy master from authority

**Found by:** an independent tester (a model).

**Symptom:** After a short congestion, the new holder was cut from a substation and kept authority, with 22 of 78 zones unprotected.

**Cause:** The peer's late commands counted for 60 s, and cancelled the present cut one for one.

**Fix:** Rejections decide between masters that reach equally many substations. They outweigh a path only if most substations have one.

**Test:** `HolderSelection.EarlierLateCommandsDoNotOutweighThePeersCut`.
