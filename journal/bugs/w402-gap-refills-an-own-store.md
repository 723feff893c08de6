# W402: a gap refilled the stores of an own solver

**Found by** an independent test of the connectors.

**How it showed.** 2,000 MWh were drawn from an empty lake, in an LP model without `stores` and in `examples/valley`.

**Cause.** A horizon that began after the latest version had ended took nothing from it but the built-in stores.

**Fix.** `gap.py` has one rule for every format: all stays as the last plan left it, unless the file begins after that ended. An own solver gets that as its `past`.

**Test.** `tests/adapter/test_gaps.py`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** A model file whose first period lies before the horizon needs a later `start`. After a restore, a class or a program still has no past.
