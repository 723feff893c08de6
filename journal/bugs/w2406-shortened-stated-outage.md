# W2406: a stated outage that was given an end corrected nothing

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** `--over --until` on an outage in the file kept it listed, but the unit ran at 300 MW within its
minimum down time.

**Cause.** It became a recorded outage without `x-actual_from`. So did a stated one whose unit a new file lacked, or
that passed into a PyPSA network.

**Fix.** Both get the mark.

**Test.** `test_a_stated_outage_that_is_given_an_end_still_corrects_the_past`, and
`TestAStatedOutageStillCorrectsThePastOnceItIsARecordedOne`.
