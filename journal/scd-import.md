# An SCD file as the source of `[equipment]`

## Problem

An engineer had to copy each `sv_id`, `conf_rev`, `first_index`, `gocb_ref` and `entry_index` from the substation's SCD file by hand, and to count the
members of GOOSE structures. A wrong index or polarity reads as a differential current, and a wrong boolean trips another breaker.

## Sources

The text of IEC 61850-6 was not available. Elements, attributes and defaults were checked against the schema 2007B4 (`SCL_Substation.xsd` and `SCL_IED.xsd` in
com-pas/compas-core). 30 public files were read; none is committed, and `examples/scd` was written for this project.

| Files | What they showed |
|---|---|
| The ICD file of the 9-2LE guideline, and 13 derived from it | Phases are `SubEquipment`. The first edition says `Amp` and `Vol`. `scaleFactor` is a default in the type. One CT is in three streams |
| 14 of relays, bay controllers, tools and an interoperability test (with the above, in sureenapatnaik92/sampleProject) | Few have a bound `LNode`. 119 entries publish `CSWI.Pos`, and 26 that of an `XCBR` or `XSWI`, mostly as whole structures. Many control blocks have no address |
| `model_substation.scd` (robidev/iec61850_open_server) | It loads. It has no `LNode` and no stream, so only its positions can be mapped, by logical node |
| `LaterBindingSMV-LSVS.scd` (openscd/open-scd) | It loads. Its data sets name logical nodes that do not exist, so each control block is listed as unusable, with that line |

No file was both complete and accompanied by a capture. The indices are therefore checked only against frames that the tests encode by the same reading of the standard.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which CT is a terminal's | Match names; match the topology; a table | A table. An SCD file does not know a line's far end, so two line bays of one bus are symmetric |
| Polarity | From the order of a CT's `Terminal`s; a default; a required column | Required. In one public file, the CTs of two bays have `T1` on opposite sides |
| A source | Only equipment paths, as [first designed](psse-raw-import.md#scd-files-the-first-design); logical nodes too | Both, because few files bind them. Where a file does, it must agree with the row in phase, equipment and type |
| Several cores or streams | The first; refuse | Refuse until `control_block` or the logical nodes select one. The first may be a metering core |
| A switch with `XCBR` and `CSWI` | | The switch's own node, or else `CSWI`. Never one pole's, since an open end permits a trip |
| Phases in another order | Add a permutation to the daemon; refuse | Refuse. Only a deliberately wrong test file had it |
| No `scaleFactor` | Refuse; the units of 9-2LE | Those units, with a note. They are what a table without `scale` means |
| An error in one control block | Refuse the file; mark the block | Mark it. Most public files have such a block, which no row needs |
| A polarity that differs from the configuration's | Replace it; refuse | Refuse without `--replace-scales`. Commissioning or a revision of the plan may have corrected it, and a second import would undo that silently |
| Exchanged rows | Refuse; a note | A note, if a breaker and its CT are in different bays, or if a trip goes to another IED than the breaker's. Both can be right |
| Unknown columns | Refuse; ignore | Ignore. No misspelled column can give a wrong table, because each required value is then missing |

A row is also refused for another voltage level or frequency, an earthing switch, a source that another row has, a stream whose `smvID` is not unique, samples that are not pairs
of `INT32` and quality, and trips in an IED that also supplies an input. The result passes the daemon's own validation before anything is written.

## Measurements

| | |
|---|---|
| The example, 21 kB | 0.02 s |
| 231 MB with 1,057 IEDs (the example 151 times, with filler nodes), on a loaded machine | 3.2, 3.2 and 3.3 s, 1.2 GB; the listing 3.5 s |
| Limits | 512 MB, 20 million tags, 1,000 values in a data set, 5,000 rows |
| The fuzzer, over the file and the mapping | Nothing in 366,000 runs |
| Re-saved variants | Of 23 of the SCD file, 21 give the same tables; an empty file and a NUL byte are refused. Of 52 of the mapping, 34 do, and the others change or remove a name or column, which the error names |

`ScdImportTest` runs a daemon on imported tables: two streams with other layouts than 9-2LE, three reversed cores, one in 10 mA, positions within structures, and trips in another order than the terminals.
It fails if one polarity is flipped (a wrong set of trips), if one scale is wrong, or if a position's index is off by one.

## Not built

`units.multiplier`, `sVC.offset`, entries that are array elements, positions as two booleans, and the test and lockout control blocks, which keep their configured values.
