# An order or a log from another copy of a plan blocked other plant

**Found by.** An independent tester (a model).

**How it showed.** `wabp block --zone L7` with another plan's directory was confirmed, and blocked L1-2. After a
diverged copy of a plan was deployed, the substations' logs moved a block from the line North to the line South.

**Cause.** An order carried a bare id, and the client knew a master only by its name. A substation stores all orders of
its area, but its log's catalog covers only its own zones.

**Fix.** The client compares its files with each master's running catalog: the whole plan if the `plan_id` differs, and
the target's name and substations always. The signed order carries those substations. A master rejects it if its own
differ, and no node that knows the id as other plant puts it in force. A flag bit announces the field, so earlier orders
keep their bytes and their signatures.

Refusing the log cannot work: most substations have the same files in both copies.

**Cost.** Up to 12 bytes an order. Release 0.5.0 cannot read these orders: its nodes then raise `disk_failed` and
`orders_unknown` and trip nothing, so a return to it needs the logs from before the upgrade, or none, and the orders
given again. An order of an earlier release still has only its id. In a log, two circuits between the same substations
look like one that was renamed.

**Test.** `OrderDistributionTest.OrderFromAnotherPlanIsRefused` and
`OrderFromADivergedCopyIsRefusedAndALoggedOneBlocksNothing`;
`OperatorOrderTest.BlockThatWasMadeForOtherPlantIsRejectedAndHasNoEffectFromALog`.
