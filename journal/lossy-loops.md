# Loops with losses that relieve a full line

**The problem.** In `python -m tests.differential DIR --seeds 12000:12500`, six feasible studies did not finish. Five of them never left
pricing: 12029, 12064, 12078 (its intraday run), 12368 and 12423. Their weights grew while the mismatch stayed, so we first
suspected the rule that stiffens them. But each had a loop through a tie with losses, and a target on that loop that stayed at exactly zero.

**The cause.** The coordinator removes a loop unless an area on it is congested, and it learnt of congestion only by comparing ties
without losses. In seed 12423 an area quoted 34 on those, and 69 on an import with losses, and still counted as having one price. So the
clearing brought back the loop in every round, and it was removed again. The [fix for negative prices](stores-and-losses.md) had been one case of this.

**The rule.** An area is congested if it would gain by passing power from one tie to another. A tie with losses counts only in the
direction of its flow. This replaces both earlier tests, and is the old one where no tie has losses.

The other option was never to remove a loop through a tie with losses, since its cost should do that. It is one condition in `cancelLoops`, and was not committed.

| | Before | Never remove such loops | The rule |
|---|---|---|---|
| Rounds of pricing in the five studies | No end | 10 to 25 | 10 to 26 |
| Unfinished, of 85 unseen studies with a loop and losses (seeds 13000 to 13138) | 1 | 0 | 0 |
| Their first agreements that became over 0.1% dearer, and cheaper | | 10 and 7 | 6 and 2 |
| The worst of those, and the best | | +6.9%, −14% | +0.5%, −18% |
| Unfinished, of 107 more that also have two networks and at most two periods (14000 to 15318) | 2 | | 0 |
| Rounds in the 99 of those that both published | 3,389 | | 3,264 |

The 85 were run with a first form of the rule, in which a tie without losses was compared with a lossy one only in the direction of its flow.
Runs had 4 s of processor time, and no time for improving. No result was invalid, and no bound or proof was false.
We chose the rule because it disturbs fewer runs, and still removes loops where power is free.

**Cost.** An area that has once gained by losses at a negative price now keeps its loops in that period for the rest of the run. Only their cost removes them.

## The studies that this does not mend

- **Seed 12267** has no losses. Its first attempt is stuck in confirming, 0.286 MW apart behind a shared limit and a full tie, where 0.25 MW is tolerated.
  Six attempts at once then use up the check's 10 s of processor time. With 40 s both its runs publish.
- Four runs with engines belong to [H19](bugs/h19-random-studies-that-are-refused.md), and have no losses:

| Kind and seed | Where it stalls |
|---|---|
| `engines` 93005 | Pricing. After 100 rounds the plans of five engines still jump by up to 380 MW. |
| `slow-engines` 93004 | Pricing takes 890 of its 900 s, which leaves no time for the engine's last call of 40 s. |
| `slow-engines` 93010 | Its third run is refused. Rehearsed as a cold run, that study is still pricing at the deadline, 60 to 90 MW apart. |
| `slow-engines` 93005 | Not traced. It reached the limit of processor time at 741 s. |
