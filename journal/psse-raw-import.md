# PSS/E RAW as a grid format

## Problem

A utility keeps its network in PSS/E, and had to retype it or convert it to MATPOWER. That conversion loses what protection
needs: vector groups, line reactors, circuit identifiers, and three-winding transformers as one element.

## Sources

The vendor's manual was not available. The field order of version 33 was checked against PowerModels.jl, and that of version 35
against the column headers that other open writers emit and a node-breaker file of PowSyBl. The two committed files were written
by hand. No file written by PSS/E 35 itself was read.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Names | The bus name, numbered on a clash; name and kV; name and number | Name and number. Only the number is unique, and a name that depends on its neighbors changes when a revision adds one |
| Three windings | Three branches and a star bus; one branch | One branch. A star point has no breaker or CT. The model has one ideal transformer, so a ratio between windings 2 and 3 is listed, and refused above 10%. That limit is a judgment, not a measurement |
| `VECGRP` and `ANG` | Add them; use one | `VECGRP` is informational, and a case may or may not repeat its shift in `ANG`. The reader takes the reading with the smaller residual, and refuses if both leave over 15 degrees. If `ANG` has the shift, so do the bus angles, which are then dropped as initial values |
| The order of `VECGRP` | By voltage; by the record | By voltage, as IEC writes it, unless `ANG` fits only the other order. Where the orders differ and voltage decides, the transformer is listed |
| System switching devices | `Switch`; a bus coupler | A coupler. A `Switch` removes the breakers of all branches at its buses, which a bus-branch case does not list |
| Node-breaker substations | Map nodes and switches; read name and position only | The latter, listed by name. Bypasses and section disconnectors, which the planner refuses, would stop most real files |
| A device that is off | Leave it out; keep a feeder | Keep it. A shunt that is switched in without a CT looks like a bus fault |
| `LEN` | Read as km | Not read: its unit is the user's choice |

## Measurements

- IEEE 14, 24 and 30 buses as RAW and as MATPOWER (PowerModels.jl's copies): all 99 branches agree within 1e-6 in R, X, B and ratio.
- Of PowerModels.jl's 35 RAW files 12 are planned. The others are refused with a cause: most are parser tests or have one
  substation, as `three_winding_test.raw` has. Two have a ratio of 0.65 between windings 2 and 3, and one has `CW = 0`.
- 20 simulated ground faults each on the version 35 test file and on RTS-96 (73 buses) keep P1 to P7.
- The fuzzer found nothing in 479,000 runs. Of 46 re-saved variants of the two test files, 40 give the same grid; empty files, no-break spaces and color codes are refused.
- A mesh of 20,000 buses and about 40,000 lines is read and completed in 2.2 s on a loaded machine.

## What failed

- The first lexer ended a string at a doubled quote, which shifted the later fields of a bus.
- With a no-break space after its 0, a section's terminator became a record, and the error came 15 lines later. An unquoted
  field must now be printable ASCII.

## SCD files: the first design

It was [built later](scd-import.md).

Neither public sample could test a mapping. `model_substation.scd` has 56 pieces of equipment, but no `LNode` and no Sampled Values
control block. `LaterBindingSMV-LSVS.scd` has 15 such blocks, but one CT, one VT and no breaker. An SCD also does not use the plan's
names, and a wrong CT or polarity trips a healthy zone.

The design: a command reads the SCD, a substation's configuration and a table from each bus, terminal and disconnector to an SCL
equipment path and polarity. It follows `LNode` to the `TCTR`, `TVTR`, `XCBR` or `XSWI`, then to the `FCDA` in a data set, then to its
control block. That gives `sv_id`, `conf_rev`, `first_index`, `gocb_ref` and `entry_index`, for which structures must be flattened
with `DataTypeTemplates`. It refuses phases that are not consecutive, and lists each input that it cannot map.
