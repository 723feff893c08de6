# W233: a result folder kept an older version's `next-roll`

**Found by** an independent test of the clients.

**How it showed.** Version 2 had a tie out, beside version 1's `next-roll` with 50 MW on it.

**Cause.** Only `--in-force` cleared that folder.

**Fix.** `write_result`, through which every result goes, clears it.

**Test.** `test_a_result_replaces_the_next_roll_of_an_earlier_one`.
