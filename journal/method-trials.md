# Trying to break the method

An independent trial of the interior method, bands, walls and bids, the descent, the shedding steps and the joint prices. It found five faults.
Four are mended, and H1301 is open. W1300 was known, and now has a test.

## How

**Real clusters** had three replicas unless no leader was to fail. Each result went through `tieline check --prices`, and four cold ones also through an independent checker.

| Path | Study | What was done to it | Result |
|---|---|---|---|
| Walls and bids | 4 areas, 11 ties, 192 periods, a solar day, stores, losses | Both leaders killed while confirming; a trip and a worker killed; an area held midway; a deadline of 8 s | Held |
| Walls and bids | 4 areas, 44 ties, 48 periods | A trip and a roll, with the leader killed while confirming | Held |
| The descent | `case793_goc` in 4 areas, 8 periods, wind | Both leaders killed; a trip and a worker killed; a deadline of 10 s | Held. The short run had no prices. |
| A band | 3 areas, one at 5 s a call, stores, losses | Its leader and its worker killed; trips; a measured unit and store; a deadline of 30 s; a roll | Held, with one to three calls a run |
| Many stores | One hydro area of 3, reactances, negative prices | A trip in every area | Held |
| The shedding steps | 3 areas, 20 stores in one | Leaders or a worker killed; a held area; a roll; a deadline of 7 s | A worker's death under `--allow-hold` shed 160 MWh, and so did the deadline |

**Rehearsals** used the draws of `tests/differential`, widened to 3 to 8 units and up to 12 periods. Each ran cold and then intraday, about a third with a failover every 13 events.
Schedules, bounds, shedding and prices were compared with central solves. Most did not search for a cheaper schedule.

| Draw | Runs | Published |
|---|---|---|
| 16 to 24 stores in an area: flooded, identical, huge, empty, full or without power | 50 | 49 |
| The same with reactances | 33 | 31 |
| One or two areas at 20 s a call | 30 | 29 |
| The same with many stores | 36 | 36 |
| The same with reactances | 33 | 29 |
| Twelve or more narrow ties with reactances | 110 | 108 |

No schedule was invalid, no bound or proof was false, and no solver failed. Every plan that came without a solver's call had the unit commitment of an earlier call.
Seven of the ten unpublished runs met the trial's limit of 15 processor seconds. Two of those never finished pricing. Ten more draws were bad input, or too hard for a central solve of 4 s.

## What broke

**A worker's death skipped the shedding steps.** With `--allow-hold`, a run that had an agreement published it three seconds after any worker had gone, with nearly all its time left.
Holding that area would have shed nothing here. But to hold a store's own area keeps it pumping, which can shed more than the first agreement. So the run now waits for the worker,
as for an area that cannot be held. If it stays down, the first agreement is still published (W1300).

**Slow rounds priced until the deadline.** With two of three areas at 20 s a call, none counts as slow. The flows met by round 22, but the bound stayed at 17.3. The study has ties with losses and negative costs.
The test for a loose bound needed four failed tests first, and the run had only 45 rounds. One is now enough when time is short, and that update ends in 680 s.

**Two meshed studies never finished pricing,** in 3,000 rounds. The coordinator from before ridges and stiff ties did no better. Neither is barely feasible: both have schedules with every limit a fifth lower.

- In one, an area of one bus was sent targets of up to 0.7 MW for market flows that are always zero. Its curve for them is steep but not vertical, and began from a multiplier of zero in every round.
  Beside shedding the clearing therefore bent it by the same amount for good. It now begins from the last multipliers, and the run takes 86 rounds. On 35 unseen meshed studies with such an area,
  the rounds went from 3,247 to 3,310, and no cost moved by more than 0.05%. One was unfinished after 6 processor seconds, before and after.
- The other has contingencies and 25 stores, and swings by 1 to 2 MW. Its cause is unknown (H1301).

**One price was wrong (W1302):** -7.9, where a MW less and more cost -24.7 and -11.1, in a period with shedding and prices of up to 3,600. A real cluster published the same.
We first blamed the wider test for areas with nine ties, but the figure is the same to the last digit without it. [The cause](joint-prices.md#a-small-price-among-large-multipliers) was in the test for an exact round.

## What is left

- A tiny meshed study with two of its areas at 20 s a call was still refused after 44 rounds of pricing. One with a single slow area was refused under
  a failover every 13 events, and took 827 s without. Neither has a test of its own.
- Three runs with `--improve-for` at 0 or 15 s shed 11 to 175 MWh more than a central solve, flagged `wide_gap` and within their bounds. The worst study sheds nothing under the default search.
- The descent was not rolled, and its bounds were not compared with a central solve. An area that carries loop flows cannot be held.
