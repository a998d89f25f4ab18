# Sorting a table exchanged plant

**Found by:** an independent tester (a model).

**Symptom:** Two unnamed circuits exchanged their data and a healthy one tripped. Two substations of one name exchanged nodes and blocks. A substation that was named after its first bus was retired. Taking one of several transformers `T1` out of service renumbered the others, and a block passed to a parallel circuit that entered service. The shuffle test then showed that assumed infeeds moved too.

**Cause:** Ids follow names, and these names came from the order of the rows.

**Fix:** A revision traces numbered branches by their ends and data, and gives them back their names. A derived substation name and assumed infeeds stay. A numbered substation or bus must be unchanged, or declared with `--rename`. A row without `kv` whose bus would depend on the order is refused. Refusing every repeated name was rejected, because public MATPOWER cases have them; putting a row's key into the name would have renamed plant in existing plans. The cost is a `--rename` where two numbered circuits change at once, or where a numbered substation gains a line.

**Test:** `RowOrder.*`: 24 seeded shuffles of each of five grids.
