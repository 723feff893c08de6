# H1780: a worker grew by a gigabyte while its gateways were down

**Found by** [a day of sixty areas](../a-whole-day.md), whose cluster kept growing. **State:** fixed.

**How it showed.** The worker of an area whose gateways had been killed grew from 45 MB to 1.1 GB in 30 s, and stayed so. A day has about twenty absences.

**Cause.** The worker offered its plan to each replica ten times a second. A failed attempt kept its own encoded copy: the call held the error, whose traceback held the call and the copy.
Python frees such a cycle by the number of new objects, whatever their size.

**Wrong guess.** That the solvers kept old runs' models in such cycles. Their sum was level at about 30 GB after a few versions.

**Fix.** The call holds a copy of the error that has no traceback. In a whole day no worker then passed 120 MB.

**Test.** `test_failed_attempts_do_not_pile_up_their_requests` failed first.
