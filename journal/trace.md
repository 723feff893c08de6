# Keeping every round of a run

`tieline trace` must show every round, also of a run of several hundred. A run's progress has at most 200 samples, thinned
evenly, and is written with every checkpoint and sent to every follower twice a second.

| Option | |
|---|---|
| Keep all rounds in the progress | Every checkpoint and every message grows with the run. |
| Store all rounds apart from it | Each of the ways in which a run can end, a cancellation at another replica among them, must write the last few rounds. |
| **Thin only what is already in a page** | A run of up to 200 rounds stores nothing new. A longer one adds a page of about 100 lines to a checkpoint now and then. |

The trace is the pages and the history together. A page is written in the same transaction as its checkpoint, so a new leader
repeats exactly the rounds that neither has. No outcome needed a change. Pages are kept for 500 runs and about 5,000 lines each.

## What an area's operator sees

The residuals and the gap are sums over the areas, and the penalties are medians. They looked harmless, since they name nobody.
But an operator knows its own area's share. With two areas, the gap of a bound round less its own residual is exactly its
neighbour's optimality residual, and with more areas a round in which only one was called gives that one's change. So an operator
sees none of them. It still sees the mismatch, the times and the run's final `gap_bound`, as it did before. With two areas, a round
that did not wait for it plainly waited for the other.
