# W247: later runs kept a hurried version

**Found by** an independent test of deadlines, on a cluster.

**How it showed.** After a short deadline or `--improve-for 0s`, every later run published the same load shedding in three rounds.

**Cause.** A version hands on the gap that it reached, as the gap at which the next run need look no further. Whether it had searched was guessed from the time that was left.

**Fix.** The warm start records whether the search was a full one: its gap was within the default good-enough gap, its attempts were exhausted, or it had the whole usual time.
Otherwise its gap counts for at most 0.3% of the value traded. A version of an earlier release has no such record, so the first run after an upgrade may search once more.

**Cost.** Where every run has a short `--improve-for` and the gap is wide, each now uses that time, even on unchanged data.

**Tests.** `TestASearchThatWasCutShortSetsNoStandardForLaterRuns`, and `TestAFullSearchIsNotRepeatedOnUnchangedData` for the other side.
