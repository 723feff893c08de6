# L202: an old copy undid a colleague's first load

- **Found by** an independent test of the clients.
- **How it showed.** Two people had one draft. One derated a unit to 100 MW and loaded it. The other loaded the draft, and the unit was committed at 350.
- **Cause.** A part that had only ever had one content was taken to be the ancestor of every copy.
- **Fix.** A folder that names no known load descends from nothing. See [what a folder descends from](../what-a-folder-descends-from.md).
- **Test.** `test_no_old_copy_undoes_a_load` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`.
