# B555: the runbook reopened publishing before the last revision

**Found by** an independent test of the operator's tools.

**How it showed.** A restore's step 5 was to load, and then to repeat any later `revise`. A run between the two committed a derated unit at 200 MW instead of 10.

**Cause.** `load` confirms the files, so the step had its two commands in the wrong order.

**Fix.** The step now ends with `load` or `confirm`, and the refusal, `status` and the pages name revisions too. The product is unchanged: it cannot know of a revision that its backup lacks.

**Test.** `test_a_restored_gateway_waits_for_its_operator` shows that a `revise` does not reopen publishing. It passed before too, since the fault was the manual's. The original case gives 10 MW in the new order.

**Cost.** None: only texts changed.
