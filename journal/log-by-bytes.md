# etcd's log is bounded by bytes

**Problem.** The manual allows a replica three times its database plus 100 MB. A run that improved its agreement for minutes took more, because its checkpoints are large and short-lived: they fill the log, and not the database.

**Cause.** There are two. etcd takes a snapshot after a number of entries, 512 here, whatever their size. And it deletes the files that a snapshot frees only every 30 s.

A group of one was given 40 entries of 3 MiB, as fast as it took them:

| Change | Largest size of the log's folder |
|---|---|
| None | 139 MB, which is all that was written |
| A snapshot after every 16 MiB | 139 MB, since the writes took less than 30 s |
| That, and deleting the freed files at each snapshot | 45 MB |

Deleting alone would free nothing, since no snapshot was taken. Fewer entries between snapshots were not tried: an entry may have 16 MiB, so the count would have to be about two, and each snapshot commits the database.

**How.** etcd's `ForceSnapshot` sets a plain flag that only its applying goroutine may touch. So the bytes are counted as they are logged, and the flag is set from a hook that runs as each entry is applied.
A member reads its own live log for its reports, and took three failures for damage. Files now vanish under it far more often, so it reads again if the oldest has gone.

**A first version** deleted a file only if it could lock it, as etcd does. Under load the test then failed once at 64 MB. A child process shares its parent's locks between its fork and its exec,
and with children being started all the time it failed five times in five. The files are now chosen by their names. Entries that wait to be applied can be cut by no snapshot, so a member
stops taking more at 48 MiB instead of 64, which leaves room for the 40 MiB of the rest.

**Cost.** One more private field of etcd, and a commit of the database for every 16 MiB. The last 256 to 356 entries stay in memory for followers, whatever their size.
