# Old versions as files on every replica

With default settings sixty areas filled the coordinator's 8 GiB on day 22. A version took 4.0 MB, a restart copied the whole store (16 s at 0.9 GB),
and each compaction read all of it (0.5 s at 3 GiB). [The archive](archive.md) cured that, but needed a shared folder, and so was off.

| Option | |
|---|---|
| Only store less | Moves day 22 to about day 130. Restarts and compactions still grow. |
| A store of its own for old versions | A second format, backup and restore. No library was found that replicates files among embedded peers. |
| **The archive's files, with a copy on each replica** | Chosen. The files, the move, reads and backups are those of the shared folder. Only the reading back differs: each follower fetches the files. |

## The rules

- A version leaves the store once a majority has its files. Every replica fetches the rest, and counts as bad until it has.
- **The fence.** A follower can acknowledge a file, lose its disk, refill it and call itself whole, all before a paused leader writes the deletion. Only the leader then has
  the file, although every status is clean. So a replica raises a counter at each start and loss, and each deletion depends on that counter. Without it the simulator loses a version on seed 3.
- **"No such file" needs a majority, with one replica that is whole.** A majority alone can be one empty disk and one that lags. The simulator shows that on seed 15.
- A version's file lists its plan, or its basis and run. Otherwise a lost plan looks like one that never was. Gzip's checksum leaves out the header, so that has its own.
- Each founding and restore has a folder of its own. Any sound file in it is therefore the right one, and no replica has to choose between two.
- A run and a basis refer to their version's flows and prices, if that gives back the same bits. The warm start is dropped. This happens as a version leaves, so no run sees it, and the newest 32 still take 4 MB each.
- The last thousand runs keep their summaries in the store. With only 32 versions there, `tieline runs` would otherwise have become useless.
- A replica whose witnesses confirm its orderly stop keeps its own state even if there is a leader, unless it is over 256 entries behind. The witnesses' rule is unchanged.
  After a crash it still copies, since it may have crashed on damage that no inspection sees.

The first version of the fence was wrong, and seed 179 found it: a replica that met damage before any version had left called itself whole without raising it. After that 3,000 seeds passed.

## Measurements

These are single runs of [`bench/age`](../bench/README.md#any-age), with all three replicas on three cores and one disk of a busy machine.

| | 1,500 small | 22,935 small | 2,009 of sixty areas |
|---|---|---|---|
| Faults on the way | 22 | 32 | 20 |
| Versions that read differently, at any replica | 0 | 0 | 0 |
| The store | 1.0 MB | 3.4 MB | 129 MB |
| An archived version | 3.4 kB | 3.4 kB | 686 kB, with random numbers |
| A clean restart, until ready | 0.3 to 0.5 s | 0.6 to 0.75 s | 2.0 to 2.1 s |
| After a kill | 1.1 s | 1.7 s | 1.6 s |
| An empty disk: ready, and with every file | 0.4 s, 9 s | 0.7 s, 77 s | 3.5 s, 79 s |
| A write's wait: median, 99%, longest | 2, 6, 12 ms | 2.5, 19, 52 ms | 3, 34, 111 ms |

The middle column's waits were first 4, 32 and 106 ms, while another case was reading on the same cores. That case was meant to reach 35,000, and was stopped for lack of time.
Real runs with 150 ties and 192 periods took 4.2 MB in the store, and their runs and bases 5 kB as files.

On a virtual machine, the power of all three replicas was cut 13 times while they wrote. Each then read back all 2,823 versions.

**What each change gains.** Of a version's 4 MB, the copies of flows and prices were 1.7 and the warm start 1.1, and gzip takes most of the limits' 0.5. The quick restart comes
from the small store. Keeping one's own state saves the 129 MB on the link, which loopback does not show: a restart that copies was no slower here.

## What stands in the way

- **The longest wait misses 50 ms.** At full size about two writes of each replica wait long for each new version, which suggests its own two writes of 4 MB. Storing each value once at the commit would shrink those.
  With small versions the wait grows with age. The likely cause is the idempotency keys, which alone stay in the store for good, and which each flush and compaction goes through. Neither cause was isolated.
- **What-ifs stay in the store.** The last 2,000 take up to 1.9 GB at sixty areas, and a restart then takes as long as that size needs.
- **A backlog leaves at about 17 small versions a second,** since a move waits for about twenty syncs in turn. That is the pace of the benchmark after its first thousand. A service makes 96 a day.
- Every backup has all the files, so it grows by 25 GB a year at sixty areas.
