# W2101: a transformer across a border gave a bus to the neighbour

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** In UCTE-DEF, France's 500 MW of load became Belgium's, and an inner line became the tie. Couplers did
the same.

**Cause.** A bus had the country of pypowsybl's substation, which has all the nodes that transformers and couplers join.

**Fix.** A node's country comes from its own code. A coupler between two countries is handed to the library as a line,
so that its nodes stay two buses.

**Test.** `test_a_ucte_node_stays_in_its_country_across_a_transformer_or_a_coupler` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
