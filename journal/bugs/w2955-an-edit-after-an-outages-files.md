# W2955: a tie's edit did not return after `tieline files` had put its outage back

**State:** fixed.

**Found by** an independent test of refreshes, on a cluster.

**How it showed.** A tie was edited to 90 MW, and its outage was imported and loaded. The next model closed it, which brought
the 90 back. Before that was loaded, `files --overwrite` restored the outage's files. Another import then gave the tie the model's 150.

**Cause.** The grid's record is pieced together from the last import's and the older one's, and lacked the edits that the older had set aside.

**Fix.** It first kept those at which the file had 0. Since [W2867](w2867-dead-ends-and-an-older-grid.md) the grid names its import, whose whole record is used.

**Test.** `test_an_edit_returns_although_the_outages_files_were_put_back` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
