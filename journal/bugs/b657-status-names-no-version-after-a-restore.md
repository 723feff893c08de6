# B657: `GetStatus` gave a latest version of 0 just after a restore

**Found by** the independent record at e111f83d, in one of 2,155 reads. **State:** fixed: see [what a restore cannot know](../what-a-restore-cannot-know.md).

**How it showed.** A restored coordinator's leader answered with `files_unconfirmed` and no `latest_version`, four seconds after a gateway had served version 17. Three seconds later it said 17.
