# The checker missed the damage of a catalog that was refilled

**Found by:** the mixed campaign, seed 13000376.

**Symptom:** A false violation of P7. One master had an empty disk, and 10 ms later its peer's corrupt disk lost a former catalog. The first then held a use of that catalog without it.

**Cause:** The checker looked for the damage in the peer's next archived log, by which time the catalog had been refilled.

**Fix:** A catalog that preceded its use before a disk fault, and follows it afterwards, was damaged. The final logs must still hold it.

**Cost:** None for the product.

**Test:** `GridChange.CheckerRecognizesADamagedCatalogThatWasRefilledBeforeTheNextRestart`.
