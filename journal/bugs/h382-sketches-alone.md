# H382: a run with twins gave up with an internal error

**Found by** an independent test of the stopping rule, on a cluster.

**How it showed.** With twins in both areas and no agreement yet, a run failed after seconds with "the coordinator met an internal error". a60cfe41 searched until the deadline.

**Cause.** Sketches answered every round, and a question that had been asked before ended the attempt without a call. Enough such attempts in a row reached `mostIdleSteps`.

**Fix.** While there is no agreement, a consultation that called nobody is followed by an ordinary attempt, which calls the areas.

**Test.** `test_a_run_without_an_agreement_searches_until_its_deadline`.
