# W2459: an opening with a negative number was chosen anew from period 1

**Found by** an independent test of the clients and connectors.

**How it showed.** A cycle whose opening was `lake__1` was emptied by a run from period 1.

**Cause.** A plan has that variable in period 1 of the series `lake__{t}`, which such a run is not given.

**Fix.** A plan notes each store's opening under `history/opening/`. With an older plan the opening stays free and its rows stay, so the first balance decides it.

**Test.** `test_a_cycle_keeps_an_opening_with_a_negative_number`.
