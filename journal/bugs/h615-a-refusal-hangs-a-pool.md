# H615: a refused run hung a pool of processes

**Found by** an independent test of the connectors. **State:** fixed.

**How it showed.** A program ran what-ifs in a `multiprocessing.Pool`. At the first refusal, `map` never returned.

**Cause.** `RefusedError` could not be unpickled, since it gave `Exception` its text and not its arguments.

**Fix.** It has a `__reduce__`. Its text and `args` are unchanged.

**Test.** `test_an_error_can_cross_to_another_process` covers each error that `tieline`, `tieline.client`, `tieline.study` and `tieline.adapter` export. Only `RefusedError` failed before.

**Cost.** None.
