# L511: of two whole revisions at once, one was lost without a word

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Two operators started `revise FILE` together, with 600 units. In 5 of 6 tries both succeeded.

**Cause.** The revision to replace was read only after the slow check of the file.

**Fix.** It is read first of all. Reading it just before the check still lost 3 of 6, because the imports take longer. Now none of 6 is lost. An outage that is recorded meanwhile is kept, and does not stop the forecast.
A command that ends before the other has first reached the gateway simply comes before it, and is replaced.

**Cost.** One more read of the file.

**Test.** `test_only_a_recorded_outage_may_come_in_during_the_check` failed first.
