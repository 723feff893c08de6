# W386: a roll still refilled some stores of model files

**Found by** an independent test of the fix of W226.

**How it showed.** The second day drew 1,800 MWh from an empty lake, if its least level was a row, or if its balance was `<=` and the file had no `stores`.
Later, a lake that ended a few MWh below its opening level began there again.

**Cause.** The constant of any row with the first level passed for the opening. A lake that also backed a reserve passed for a unit's output.
And the first period's inflow was [guessed with a margin](h385-consistent-roll-refused.md).

**Fix.** A row is no opening if it is a plain limit, or recurs. A series is an output only if one period's equations lead to it from the exports.
A whole number in its balance, as of a pump of fixed speed, no longer hides a level. The margin is gone.

**Test.** `tests/adapter/test_openings.py`. The cases of the reserve and of the small refill were expected failures until this fix.

**Cost and limits.** Without `stores`, a running sum from a constant looks like a daily budget, and is renewed as one.
