# W2980: an update misses a final level on an ordinary day

**Open.** Found by the second checker, in [the run of the full target on separate machines](../the-slowest-percent.md#on-many-machines).

**How it showed.** In the second of four updates, a pumped store of 201 MWh in a hydro area ended 0.58 MWh under its final level. The area's other 79 stores met theirs,
and so did this one in the other four versions. The prices at the area's ties were under 80 in the last ten hours, and a missing MWh counts at 900 or more. The validator accepts such a plan, since
[a level may give way in an update](../../docs/formats.md#final-levels). The second checker does not.

**What is known.** The store gave its full 27 MW through most of the evening, and then charged a little below its limit, by an amount that differs in each period. That looks like a full line.
If so, the units that were chosen leave a load pocket a little short, and the miss, which counts at about 520, may be cheaper than a start. That is a guess: the plan was not solved again.

It is not known whether an earlier commit does the same. Fixing and settling had just become rough in such areas, so a small lack now shows only in confirming.
One run cannot be repeated exactly, since the clock decides when a slow area's plan is taken up.
