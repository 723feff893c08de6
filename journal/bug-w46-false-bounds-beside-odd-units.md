# W46: a gap bound can be false in an intraday run with odd units

**State:** open. It has not been diagnosed, no fix has been tried, and it has no test yet.

**How it showed.** The review's differential check made 3,204 runs at 953f7789, on seeds 80000 to 80094 of all its kinds. None had an invalid result, a broken ramp, a false proof or a crash.
Eleven were refused, and nine were unfinished at the limit of processor time. But five of the 272 runs of the kind `odd`, whose units have unusual limits and histories, had a false bound. Their seeds are 80005, 80026, 80032 and 80035.
In an intraday run of seed 80032 the bound was 113, and the central schedule was cheaper by 5,981. The two other cases that were looked at were intraday runs too, and the central schedule was cheaper by a third more than the bound.

**What is known.** Seed 80032 gives the same figures at 5489f1a. Seeds 80026, 80032 and 80035 also fail before [the sharpening of prices](bug-w41-prices-near-a-step.md), so that is not the cause.
The check's own central model has not been ruled out.
