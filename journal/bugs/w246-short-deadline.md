# W246: a short deadline published the first agreement, however dear

**Found by** an independent test of deadlines, on a cluster.

**How it showed.** With 40 s and calls of 0.5 s, a run committed after 12 s. It was 79% too dear, and shed load.

**Cause.** No search began unless 60 more rounds fitted, and nothing limited the gap of what was published.

**Fix.** [One rule](../when-to-stop.md) in `search.go`. The search begins whatever time is left, and a gross gap has not converged until an attempt to better it has ended.
While the gap is gross, every fourth move has the area that loses most reverse a decision. The two studies of the find now commit within their 40 s, 3.8% and 0.1% too dear.

**What is left.** An attempt can fail. Of 60 tiny studies with time for 80 rounds, two were over 5% too dear, one of them by 168%, and both were flagged. Nine had been before.

**Tests.** `test_a_short_deadline_is_used_to_better_the_first_agreement` and `TestAGrossGapIsNotPublishedUntilAnAttemptToBetterItHasEnded`.
