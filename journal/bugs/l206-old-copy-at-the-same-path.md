# L206: an old copy at a colleague's path undid their load

- **Found by** an independent test of the clients.
- **How it showed.** Two people with their own credentials each unpacked a copy at one path. The second load undid the first.
- **Cause.** A folder was known by its host and path alone.
- **Fix.** It is known by the loads that it names. The record by path is for one person, and counts only if the folder shows nothing older. See [what a folder descends from](../what-a-folder-descends-from.md).
- **Test.** `test_no_old_copy_undoes_a_load` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`.
