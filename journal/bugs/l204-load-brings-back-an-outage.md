# L204: a load brought back an outage that had been ended

- **Found by** an independent test of the clients.
- **How it showed.** A saved revision was put into the folder during an outage. After `outage --over`, every load of an edit took the unit out again.
- **Cause.** The comparison ignored `recorded_outages`, but the folder's were then stored. `revise` did the same with a whole file.
- **Fix.** The gateway drops them from a folder's file and patches, and `revise` from a whole file. Both commands say so. A saved copy no longer has them.
- **Test.** `test_a_recorded_outage_neither_stops_a_load_nor_comes_back_with_a_file` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`.
