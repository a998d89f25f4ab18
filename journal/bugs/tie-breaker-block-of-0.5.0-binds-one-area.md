# A tie breaker's block from 0.4.0 or 0.5.0 did not bind its bus's area

Release 0.7.0 has it too. Release 0.6.0 enforces the same stored order, so an upgrade from it weakens a block that is in force.

**Found by.** An independent tester (a model).

**How it shows.** With 0.4.0 or 0.5.0, block a tie line's breaker on a bus of the area that does not own the line. Only the owner stores the order. Upgrade every node, and fault that bus.
The status lists the block and the substation raises `operator_block`, but the breaker trips and the fault reads `on_time` instead of `partly_blocked`.

**Cause.** `OrderReceiver::is_blocked()` consulted the substation's own area and the commanding one. Here they are the same, and the block is in the table of the other area.

**Fix.** A breaker's block in any table of the substation binds the commands of every area, until another table has a later `unblock` of that breaker.

**Cost.** A command does not wait for the tables of third areas. So a substation that starts with an empty disk lacks such a block until a master of the line's owner has answered. Giving the block again stores it in both areas.

**Test.** `TieBreakerBlockTest.BlockThatOnlyTheOwnerOfTheLineStoresStopsTheAreaOfTheBus`.

The first version of the fix made the bus read `orders_unknown`, because a master takes a block that it lacks for a difference between the tables. A dry run now reports another area's block as an inhibition: `TieBreakerBlockTest.BlockThatOnlyTheOtherAreaStoresReadsAsAnInhibition`.
