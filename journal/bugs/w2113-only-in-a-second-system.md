# W2113: `--only` fixed ties at 0 outside the largest system

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** An import of 300 MW was fixed at 0.

**Cause.** The load flow covered the main component, and a missing flow became 0.

**Fix.** It covers all components. An exchange in one that it cannot balance stops an import with `--only`.

**Test.** `test_only_has_the_flows_of_a_second_system_or_stops` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
