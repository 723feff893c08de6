# H208: a store that could not be refilled stopped every run

**Found by** an independent test of published answers.

**How it showed.** After a trip an area could serve its load, but not pump as planned. The run was refused for all. With a shedding price it shed 200 MWh in order to pump.

**Cause.** The final level was eased only by the store's own powers, and was otherwise a hard bound.

**Fix.** In a run that continues a version, [missing it has a price](../final-levels.md). **Still open:** a neighbour whose shedding is cheaper than that price sheds load to refill the store.

No area can mend that alone. A neighbour that sheds at 500 offers the same power at the same price as one with a unit at 500, and the store should buy only from the second.
Likewise the neighbour cannot tell a pump that bids 900 from a load that would otherwise pay 900, and is promised that it sheds for the second. So something more must cross the border.
Both neighbours were rehearsed, and gave the same flows and the same total cost. One shed 200 MWh, and the other none.

| Option, none of which was built | Why not |
|---|---|
| Each area tells a ceiling below its shedding price | It reveals a cost. And one area with cheap demand response, or one that lies, would empty every reservoir, as in [W350](w350-windy-day-empties-a-reservoir.md). |
| An area says that it sheds, and the run is repeated with lower prices | Only an area's own operator may learn that it sheds load. |
| Shedding counts as dearer than 900 in every later run | Units that cost more than the stated shedding price would run, even in a grid without stores. |
| Negotiate with free final levels first, and then again while each area sheds no more than it did | It tells nobody who sheds, and is the likeliest fix. But every run that continues a version would negotiate twice, since the coordinator may not learn who has a store. |

[A later entry](../shedding-across-borders.md) measures these options, and has the one that was built.

**Test.** `tests/negotiation/test_final_levels.py`. `test_a_neighbour_that_sheds_load_cheaply_sheds_none_to_refill_a_store` was expected to fail until then.

**Cost and limits.** What was left open took a shedding price below that of the level, which is usually 900 a MWh, or four times the cost of the dearest unit in the store's area.
