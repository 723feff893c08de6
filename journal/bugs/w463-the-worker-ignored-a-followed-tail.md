# W463: the worker did not read the tail that a cut-off area had followed

**Found by** an independent test of [W363's first fix](w363-followed-tail-forgotten.md).

**How it showed.** A lake was still spent twice.

**Cause.** The gateway sent the tail, and its test checked only that.

**Fix.** The worker caps each store at what that tail has left. Units are [still open](w447-units-after-a-followed-tail.md). Its cost was not measured.

**Test.** `test_what_the_tail_has_spent_is_not_spent_again`
