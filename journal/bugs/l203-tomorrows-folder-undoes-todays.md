# L203 and KL1: a new folder undid the same person's loads

- **Found by** an independent test of the clients. KL1 was a known issue.
- **How it showed.** Tomorrow's folder was copied in the morning. Two loads from today's followed, and tomorrow's then undid both. So did the second of two fresh copies with shared credentials.
- **Cause.** A new folder succeeded its loader's last load, unless it took back every field of that one load.
- **Fix.** A copy descends from the last load before it was copied. See [what a folder descends from](../what-a-folder-descends-from.md).
- **Test.** `test_no_old_copy_undoes_a_load` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`.
