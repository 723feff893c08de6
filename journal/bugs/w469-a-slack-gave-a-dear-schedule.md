# W469: a priced slack gave a schedule that was far too dear

**Found by** an independent test of the attempt at [W423](w423-a-total-beside-other-terms.md).

**How it showed.** A dated model that was longer than the horizon shed load, and cost 2,028,000 for 72,000, with a gap bound of 0.

**Cause.** That of [W468](w468-a-slack-taken-for-a-total.md). The later periods' costs are left out too, so the objective was no longer the file's.

**Fix.** The attempt is undone. No release had it.

**Test.** `test_a_priced_slack_is_not_taken_for_a_total` guards the cause.
