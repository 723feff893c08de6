# A full store

## The problem

Without an archive the coordinator's store reached its 8 GiB after about 450 days (an earlier trial). etcd then refuses
every write but a deletion. Moving a version to an archive also writes a counter, and a new leader writes its claim, so
restarting with an archive could not help. The quota was a constant, and `status`, which only reads, said that all was well.

## Options

| Option | For | Against |
|---|---|---|
| Make archiving a pure deletion | No new limit | It cures one writer. Elections, refusals of open runs and revocations would still fail. |
| An offline command that prunes the database | Works on any store | It stops the group, and must do the same on every member. |
| Delete old versions by themselves | Never full | All versions must stay readable. |
| **Refuse only new runs at the quota, and put etcd's limit a reserve further on** | Everything else goes on, archiving included, and the error is ours to word | Two limits to explain |

The reserve is a quarter of the quota plus 64 MiB. It is counted from the size of the database at the replica's start if that is
larger. So a store that an earlier release filled, or whose quota was lowered, has room to archive after the restart that adding an archive needs anyway.

The quota counts pages in use and not the file, because a leader does not defragment. Otherwise archiving would
free nothing until the leader changed.

A full gateway declines a run at once with its own cause. A full coordinator turns a submission away, and records a
slot of the timetable as missed, with the reason.

## The warning

A fixed share is not "months ahead" for everybody: 70% leaves 135 days of 450, but 9 of 30. So the leader also stores the
size once a day, and a store is filling if the median growth of the last week reaches the quota within 120 days. The
median keeps one day of many what-ifs, whose working data come and go, from raising the alarm. On steady growth
(`TestAStoreWarnsMonthsBeforeItIsFull`, with made-up dates) the warning comes about 135 days ahead for a store that fills in 450,
120 for one that fills in 150, and 27 for one that fills in 30.

An area tells the coordinator two bits, "filling" and "full". Its size would say something about its model.

## Checking it

`TestArchivingIsAWayOutOfAFullStore` fills a group to its quota, and again until etcd refuses every write. After a restart,
archiving makes room in both cases. `tests/cluster/test_storage.py` raises the quota of a full coordinator and of a full gateway.
By hand, a gateway with 24 versions and a quota of 0.2 MiB took runs again 21 s after a restart with `"keep": 1`, and still served version 1.
We did not fill a store of 8 GiB.
