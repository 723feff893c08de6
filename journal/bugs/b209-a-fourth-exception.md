# B209: the Python client raised exceptions that the manual does not name

**Found by** an independent test of the clients.

**How it showed.** A misspelt study or file of codes raised `InputError`, and `from_period=-1` a `ValueError`.

**Cause.** The files' readers had an error of their own, which only the command line converted.

**Fix.** `InputError` is a `BadRequestError`, and the period is checked. An argument of the wrong type still raises `TypeError`.

**Test.** `tests/api/test_errors.py`.
