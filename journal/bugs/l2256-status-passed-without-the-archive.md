# L2256: `party status` passed while only old disks had the archive

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A group was changed to a shared folder that was not there yet, or got the setting with its new disks.
`party status` exited with 0 all along, so every disk was replaced, and every archived plan was lost.

**Cause.** `Keeper.Incomplete` returned nil as soon as a shared folder was set. Copying to that folder was a second
mechanism, `handOver`, which nothing waited for and which asked no other replica.

**Fix.** `handOver` is gone. The shared folder is an `archive.Disk` like a replica's own, so the same `archive.Copies`
counts, fills and scrubs it, from any replica's own files. `Incomplete` asks that, and whether the folder is in reach
and the group's. A read or a backup also takes a file that the folder lacks or has damaged from a replica that kept it.
The check found one more case: if files bore no service, the loss of the newest made all the others unreadable, even
once it had been given up. The mark now vouches for the folder.

**Test.** `every_loss_test.go` in `shelf` deletes and truncates each file of a small archive in turn, and then replaces
disks, backs up and restores. Its tests fail without the fix; `shared_test.go` has the foreign and the
absent folder.

**Cost.** With a shared folder each replica reads one header for each version at its start, and four versions every 5 s.
`party status` fails while the folder is away.
