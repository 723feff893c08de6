# B2729: the Python client raised `TypeError` and the like

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** `run(key=1)`, `run('2m')` and `day(zone='UTC')` did.

**Cause.** As for [W2728](w2728-a-naive-start-is-taken-for-utc.md).

**Fix.** `run` and `day` check their arguments, and a folder that cannot be written is bad input, as it is for the command.

**Test.** That of W2728.
