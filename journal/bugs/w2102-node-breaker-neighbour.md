# W2102: node-breaker and bus-branch neighbours got no tie

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Both halves became fixed flows to `outside`. ENTSO-E's MicroGrid Type 2 lost all five ties.

**Cause.** Halves were paired by the library's key, which is the name of a connectivity node in one form and of a
topological node in the other.

**Fix.** A half has the name of the boundary set's topological node. A tie that a study already has between two
operators keeps its name. The Type 2 grid now has its five ties.

**Test.** `test_node_breaker_and_bus_branch_neighbours_have_a_tie` in `tests/generate/test_import_accounts.py`.

**Cost.** A node-breaker operator's fixed tie to `outside` gets the new name at its next refresh, and begins afresh.
