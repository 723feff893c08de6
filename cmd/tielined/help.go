package main

// The first line of each is the command's summary. `make references` copies them into docs/commands.md.
const (
	serveHelp = `Run the replica until it is interrupted.

Use this at every start, whether the disk is intact, empty, damaged or old.
It logs to standard error, and stops on SIGTERM.`

	initHelp = `Create an empty store. Do this only once, before a new group's first start.

Never run it because you have found a replica's folder empty: serve refills
that from the rest of the group.`

	backupHelp = `Write a backup of the running group to a file, and keep the earlier ones beside it.

It has every acknowledged write and every archived version. Without a leader it
says so, and takes the latest state among the replicas that answer. It is
encrypted to the keys of the group's replicas, and to the party's ca.key.

FILE is always the newest, and may be a link but not a pipe or a device. If it
exists, it must be a backup of the same group. The earlier ones are named by
their times. --keep deletes only those that this group has made at its present
addresses, since it was founded or last restored. So a drill on a copy deletes
no real backup. If you use it, keep older backups elsewhere, since one may have
a plan that the archive has lost. The command fails if it would take the space
that the store needs.`

	restoreHelp = `Restore a stopped group from a backup. Do this on one replica only.

A replica that has got a new key since the backup, as on a new machine, needs
the party's: cat party/ca*.key | tielined restore --key - CONFIG FILE

It refuses a backup of another party or another founding, and one that
contradicts the archive. If a message asks for one of the options, restore the
same backup again with it. Before --give-up, restore any gateway whose backup
has the missing flows. Before --believe or --ahead, compare the version with
what was published. If every area has been restored too, the coordinator waits
until it is given --give-up with the last number that was published.`

	overrideHelp = `Let waiting replicas continue without members that are permanently lost.

The remaining replicas must be a majority, and you vouch that none of their
disks is an older copy. If one is, acknowledged writes may be lost without
warning. If a lost machine turns up again, empty its data_dir before you start
it.`
)
