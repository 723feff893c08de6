# KH2: a solar day of sixty quick areas was refused

**State:** partly open. On 32 cores with a deadline of 240 s, a60cfe41 was refused three times of three, and 8b50670c once, 3,427 MW apart. Its other two runs took 131 and 173 s, with gap bounds of 0.19 and 1.2%.
That refusal was not traced. On eight cores, with one replica a group and a deadline of 900 s, that day was refused at 4052f596, 1,443 MW apart. At 9a697c9f it committed after 336 s, with a gap bound of 0.61%.

**Found by** [the benchmarks](../final-figures.md), with `python -m bench targets continent --seed 43017 --count 1`.

**How it showed.** The run was still confirming at its deadline of 240 s. No call ended after 215 s, and it waited for one area, 3,029 MW apart.

**Cause.** We rehearsed the same study. [The pump](../pump.md) was closing its periods one by one, and after 29 rounds only a quarter-hour at noon was open, by 71 MW.
But [its jumps were kept short](../fewer-rounds.md) only for the first 24 rounds, however well it was doing. Their size had gone on growing meanwhile, so the first free jump could span a tie's whole range.
In round 31 one left a mismatch of 2,018 MW. The areas then missed their targets in dozens of periods, those jumped in turn, and the mismatch stayed between 1,900 and 2,900 MW for the four more rounds that we watched.

**Fix.** The first attempt's jumps stay short until 24 rounds have passed without a new low in the number of open periods. That is one condition in `stroke`.

| Rehearsal, to the first agreement | Before | Now |
|---|---|---|
| That study | Stopped in round 100, 2,049 MW apart | Agrees in round 121, after 117 simulated seconds and 1,028 s of processor time |
| The same seed with 96 periods | Agrees in round 92 | Agrees in round 91, with the same gap bound to 0.05% |
| 295 unseen tiny studies with large units, and 11 solar days of twelve small areas | | All agree. None confirms for 24 rounds, so the change does not reach them. |

So only two studies, of one seed, have exercised the change.

**What is left.** That quarter-hour still took 27 more rounds, so the day stays far from the target of a minute. Jumps are also long as soon as an area counts as slow, or a round takes over 20 s.
The rehearsal's longest call took 13 s of processor time, so a busy machine can still get there.

**Cost.** A first attempt that needs a long jump gets it later, by as many rounds as it had spent closing periods. That was not measured.

**Test.** `TestJumpsStayShortWhileThePumpKeepsClosingPeriods`.

## Three later causes

They were found in rehearsals of other seeds. Seed 43017 was not run again.

- **Fixing handed closing a noon with hundreds of MW too many.** [Firm weights](../firm-spikes.md) took closing from 37 rounds to 20 on seed 192002.
- **An area stayed short rather than show a wall.** Behind a line that its ties hardly relieve, a small overload was cheaper than a far miss. Its search for units priced a shortfall 30 times as high, saw none, and changed nothing.
  After six such calls the pump took over. The answer now has the search's price. From the same fixing, solar 300022 closed in 13 rounds and 7 s, against 23 and 36.
  `test_an_area_misses_its_targets_by_far_rather_than_overload_a_line_by_a_little` failed first.
- **Closing stood still on 0.06 MW.** That was too little to show as a conflict and too much to accept, so one area of sixty was asked the same question 19 times. The pump then needed two rounds.
  It now takes over after five such rounds. `TestClosingDoesNotLingerOverTheLastKilowatts` failed first.
