# H2738: a program was asked about a tie that had been removed

**Found by** an independent test of the clients and connectors.

**How it showed.** Intraday runs were refused, since the program looked the tie up in its file.

**Cause.** The horizon still has that tie's past flows, so it is bid for. A class was told that it is closed, and a program was not.

**Fix.** A request has `closed_ties` if there are any. We did not leave such ties out: one that is merely out all day looks the same, and a program may expect a bid for it.

**Test.** `test_a_program_is_told_which_ties_are_closed`.
