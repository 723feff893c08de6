# H2734: an engine's `numpy.float32` bound had the run refused

**Found by** an independent test of the clients and connectors.

**How it showed.** `conform` passed, and each run ended with a `TypeError` in Tieline's own code.

**Cause.** The bound kept its type through the arithmetic, and `Decimal` does not take it.

**Fix.** The planner converts the bound and the relative gap as it reads the answer.

**Test.** `test_a_bound_may_be_any_of_numpys_numbers`.
