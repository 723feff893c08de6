# T9: Two planted bugs showed nothing, and *admission* had a blind spot

**State:** fixed.

The first full `make planted` since the review's fixes, at e8838a95, found both.

- **`no-catch-up` no longer compiled,** which stopped the target. `TestEveryBugCanStillBePlanted` only tried whether each patch applied. It now compiles the packages that
  the patch changes, and failed on the old one. That adds about 30 s of processor time to `make test`.
- **`turned-away-starts` was missed.** It stores a run that it turns away. But a submission now looks for its key once more before it fails, so it found that run and returned it.
  The bug had become one that ignores the limit on what-ifs, and no check saw that: *admission* asked only that nothing be turned away while there was room.
  It now also complains of a what-if that is accepted while the limit's worth were open throughout. That finds two in the record of the missed run, and none in those of
  [runs 30, 31, 36 and 37](../promise-checks.md). Its test is in `TestDoctoredDaysBreakExactlyTheirPromises`. The patch was then mended to be the bug that it names, and was caught.

**Cost.** Only those 30 s. Nothing in the system changed, and no limit, timing, workload or seed of a fault run.

**A second reader** accepts all three changes, after reading them and running their two tests. No fault run was repeated.

- *The new clause* leaves the old ones as they were, and chance cannot make a correct system fail it. It counts a what-if only if that was acknowledged before the newcomer was first sent, and had no outcome in a call that began after the newcomer was acknowledged.
  Those reads are linearizable, so each such run was open when the newcomer's room was checked. Submissions that race for the last place, which can all get in, do not count each other.
  It would be unsound in a day with a restored coordinator, and there is none.
- *The test of planting* still fails on a patch that does not apply, and now also on one that does not compile. It has no timing, and leaves no file in the tree.
- *The patch* again stores a run and answers that it was turned away, which is the bug that it names. No planted bug now ignores the limit, so only the doctored day shows the new clause at work.
