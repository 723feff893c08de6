# H583: a reader of every area stalled behind one without a worker

**Found by** an independent test of [B556's fix](b556-a-reader-skips-a-plan-that-is-being-made.md), which caused it.

**How it showed.** `schedule --follow --out` printed nothing for 240 s, while versions committed without that area.

**Cause.** It awaited a missed version's plan from any gateway that served the version, even if nobody could make it.

**Fix.** Such a reader waits only if the area has a worker, and otherwise warns. An area's own operator still waits, since that plan is what it came for.

**Test.** `test_an_area_without_a_worker_does_not_hold_up_a_reader_of_all`.

**Cost.** One more read for each area that has returned.
