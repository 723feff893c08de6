# W3163: terminals under their base class were not opened

**State:** fixed.

**Found by** an independent test of the fix of W2951.

**How it showed.** W2951 and H2954 remained if the SSH file gave its terminals' states as `ACDCTerminal`, the class that has `connected`.

**Cause.** The pattern that opens the terminals of a branch that is not `inService` knew only `Terminal`.

**Fix.** It takes both. A terminal that has no `connected` at all is still not opened.

**Test.** `test_a_ties_terminals_may_be_stated_under_their_base_class` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
