# W2307: a tiny study with many circuits got no proof

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** Four links written as 20 circuits were published 5.75% dear, with needless shedding.

**Cause.** The limit on a proof's size counted every tie's ends. But an area whose ties meet at one bus has one row a period in the master programme, however its links are written.

**Fix.** Such an area's parallel circuits count once. The manual now states the limit. A study beyond it still has only the ordinary attempts.

**Test.** `test_parallel_circuits_do_not_keep_a_tiny_study_from_its_proof`.
