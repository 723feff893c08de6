# H207: recording an outage made the next load conflict

- **Found by** an independent test of the clients.
- **How it showed.** With `"outages": {}` in the file, `tieline outage` and then a load of an edit stopped at a conflict.
- **Cause.** The command wrote the file's own outages back in another form, which counted as a revision.
- **Fix.** It rewrites them only when it ends one.
- **Test.** `test_a_recorded_outage_neither_stops_a_load_nor_comes_back_with_a_file` in `tests/cluster/test_load_descent.py`.
