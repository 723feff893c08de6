# KH5: an absent area had no plan for the roll (open)

**Found by** [a day of sixty areas](../final-proof.md).

**How it showed.** One area's vote had no plan for the tail, despite its data, so the roll was refused. A scarce day of 12 areas and a small study also missed their tails.

**Cause.** The coordinator guesses the tail from the day before's flows, and the area can only say yes or no. After a no, the next version offers nearly the same guess.
The gateways' `status` gave the reasons on seed 44003, where five of sixty areas had no tail in version 8:

| Areas | Why |
|---|---|
| 2 | No plan meets the tail's first period, even with units partly on. A plan ends with only the units that its own last period needs. |
| 2 | The same holds 7 and 17 hours into the tail. The new day's load and weather do not suit the old day's flows. |
| 1 | The best plan that was found overloads a line by 1.2 MW. |

On seed 190003 six of sixty had none, and on 190008 three to six. So it is no rare slip, and in four cases of five a longer search cannot help.

**Fix.** None. [Easing the tail over six hours](../standing-votes.md) helps only its first periods.

| Option, none of them built | Why not |
|---|---|
| After a no, try other guesses in turn, such as smaller flows | The coordinator does not know which way to move. Each guess makes the neighbours plan a cold tail, and may cost them theirs. |
| The area answers with the nearest flows that it can meet | This is the smallest sound fix. It sends something new across the border, and two neighbours' answers can conflict. |
| Negotiate the tail as a what-if on the rolled horizon | It would also mend H1021, since every neighbour is asked. It costs a second run, which must be repeated when the plan's end moves. |

**Test.** `test_an_exporter_can_be_absent_in_the_roll_to_a_tighter_day` is expected to fail. Its twin with a slightly lighter day passes.
