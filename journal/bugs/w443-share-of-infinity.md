# W443: a small share of an infinite PyPSA capacity became a limit

**Found by** an independent test of the connectors.

**How it showed.** A generator with an infinite `p_nom` and a tiny `p_max_pu` was capped.

**Cause.** `write_area` puts 1e6 MW in the place of infinity.

**Fix.** It also puts 1 in the place of every such share.

**Test.** `test_a_share_of_an_infinite_capacity_is_no_limit`, which fails on the old code.

**Cost and limits.** Files that were written before keep their shares.
