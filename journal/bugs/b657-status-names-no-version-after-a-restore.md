# B657: `GetStatus` gave a latest version of 0 just after a restore

**Found by** the independent record at e111f83d, in one of 2,155 reads. **State:** open, and not reproduced.

**How it showed.** A restored coordinator's leader answered with `files_unconfirmed` and no `latest_version`, four seconds after a gateway had served version 17. Three seconds later it said 17.

**Cause.** Not traced. The field has no way to say that the number is not yet known, as a run's has.

**Fix.** None was tried, and there is no test. `tieline status` takes the highest number of any group.
