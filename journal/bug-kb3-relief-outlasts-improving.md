# KB3: relief outlasts `--improve-for`

**State:** open.

**Found by** a review of the fixes of [W17](bug-w17-engines-stop-too-soon.md).

**Tried,** in that work: to relieve only within the time for improving. Six of eleven scarce studies were then 0.6 to 2.9% too dear, which is the worse fault.

**Test.** `TestNothingOutlastsTheUsersTimeForImproving` is expected to fail.
