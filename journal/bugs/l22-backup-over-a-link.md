# L22: a backup took the place of a link or a pipe

**State:** fixed.

**How it showed.** `tielined backup CONFIG FILE` reported success for a link to other storage. It had replaced the link with a local file, and the storage still had the old backup. It replaced a named pipe
in the same way, and `party sign --out` did too.

**Cause.** Both rename a finished file to the name that they were given, whatever has that name.

**Fix.** Both follow links, and reject a pipe or a device before they do anything. A backup also rejects a link that leads nowhere, as when its storage is not mounted.

**Tests.** `test_a_backup_goes_through_a_link_and_replaces_nothing_but_a_file`, and its namesake for a grant. Both failed first.

**Cost.** None.

**A second reader** looked for users who lose something. The documents of 5489f1a offered no pipe or standard output, and its code renamed a file over either.
