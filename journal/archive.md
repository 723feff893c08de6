# Keeping versions

Every version must stay readable, and a group's store holds 8 GiB. Measured on `tieline generate --seed 1`:

| One version | In the store | Gzipped in the archive | 8 GiB at 96 a day |
|---|---|---|---|
| The coordinator: flows 13 KB, run 14 KB, grid and warm start 123 KB | 150 KB | 88 KB | 600 days |
| The largest area: plan 38 KB, flows 2 KB | 41 KB | 35 KB | 6 years |

We had guessed that the plans would fill first. They are mostly zeros. The quota is not the first limit either: a replica
copies the whole store whenever it restarts, and the manifest reads every key up to ten times a second. So the *number* of
keys has to be bounded too.

| Option | |
|---|---|
| Drop old warm starts and duplicate flows | Several times longer, and then the same wall, with as many keys. |
| Leave a stub for each version | The same keys. |
| An archive on each replica's own disk | Needs no shared storage. But it is a second replication protocol, with its own repair, rejoining and backup. |
| **One shared folder, behind the store's interface** | Chosen. A read of a key that has gone falls through, so no protocol changed. |

None of the others was built then. [An archive on each replica](old-versions-as-files.md) has since become the default. The cost of the choice is that an old version is only as durable as the folder.

The dangerous mistakes are an operator's: a mount that is missing, a path that is local to each replica, another
cluster's folder. Requiring the previous version's file before moving the next catches the first two, and comparing version 1
the third. (Neither was enough: see [L1](bugs/l1-unshared-archive.md) and [L4](bugs/l4-group-identity.md).) A missing file is an error and never "no such version".

Slots are read by date, which single files cannot serve, so they are pruned after 10,000 instead. A committed one lives
on in its run.
