# L205 and KL6: an old copy brought back a deleted patch or scenario

- **Found by** an independent test of the clients. KL6 was in this journal.
- **How it showed.** After a colleague's load had deleted a patch, an older copy loaded it again, and the scenario served 900 MW for 300.
- **Cause.** A deletion erased the part's history, so it looked as if it had never been loaded.
- **Fix.** The last 2,000 deletions keep their history. A folder may use the name again only if it has been loaded since. See [what a folder descends from](../what-a-folder-descends-from.md).
- **Test.** `test_no_old_copy_or_old_file_undoes_a_deletion` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`.
