# KB3: relief outlasts `--improve-for`

**State:** open.

**Found by** a review of the fixes of [W17](w17-engines-stop-too-soon.md).

**Tried,** in that work: to relieve only within the time for improving. Six of eleven scarce studies were then 0.6 to 2.9% too dear, which is the worse fault.
We tried again with only an explicit `--improve-for` ending relief. Ten cases of `test_awkward_studies.py` then failed, and one shed load at 128% above the optimum. It was undone.

**Test.** `TestNothingOutlastsTheUsersTimeForImproving` is expected to fail.
