# Limits that have no fix

A review argued that three limits cannot be removed. A second reader checked each argument, by reasoning and against the code.

## A paused leader publishes late

**The argument holds.** `Ledger.Publish` stores the proposal, reads the clocks, and then writes the decision. A process can be paused between any reading and the write that follows it, and so can the
write itself, on its way to a majority's disks. Reading the clocks again afterwards only moves the gap: whichever write makes the version final comes after the last reading. What can be promised is that the agreement was durable before the
deadline, and [the guarantees](../docs/guarantees.md) promise just that. If the pause lasts long enough for an election, the old leader's write fails on its epoch.

## One replica is dead, and another has crashed

**The argument holds.** Call the replicas A, B and C. A is dead, B has restarted, and C has run all along. Compare two histories:

1. A and B acknowledged a write that C never got. B's disk was then replaced by a copy from just before that write.
2. There was no such write, and B merely crashed.

B and C have the same disks and memory in both. To go on is right in the second, and loses an acknowledged write in the first, in which only one disk is bad. So they must wait in both.
`TestBareEtcdLosesAnAcknowledgedWrite` and `TestReplicasWaitInsteadOfLosingIt` show the two choices. The ways out each change the premise. Writes could wait for all three replicas, and then no single failure
would be survived. A counter that cannot be rolled back needs hardware. A group of five goes on, and after an orderly stop C can vouch for B's disk.

**[Network faults](../docs/limits.md#network-faults) promises more:** that a run can commit as long as a majority of every group can reach each other. B and C are such a majority. That sentence is true only of replicas that have
rejoined their group, and it cannot be made true of B without breaking the promise that one bad disk loses nothing. This is [B19](bug-b19-dead-and-crashed.md).

**A third reader** tried two more ways out.

- *B and C could record that A is away, and count on each other alone until both have seen it return.* C would then have every write. But A may only be cut off, and return just as C is cut off in turn. The promise
  has A and B go on then, which brings back history 1. This trades one wait for another.
- *B could keep the end of its log in `/dev/shm`,* which an older copy of a disk does not bring back. The two histories then differ if only B's process died, so the argument is one about machines that crash. The mark would be
  stale once B had run on another machine or under an earlier build, so it needs witnesses too. This [has since been built](bug-b19-dead-and-crashed.md).

## A worker whose gateway has gone

A gateway of one loses its machine, and is set up again at another address ([B15](bug-b15-three-small-gaps.md)). A worker accepts no instructions, and talks to its own gateway alone. So it sees the same, a dead address, whichever the new
address is, and cannot dial the right one in every such history. Something that it already knows must change: its files, or what a host name resolves to. Both work today. To ask the coordinator would need a way through the
firewall from the machines that hold an area's model, and would tell another party where the area's machines are. Both are promised not to be needed. A broadcast does not cross a router.

**A second reader** tried to break this, and could not. A worker can open a port after all, for its metrics. But that is optional, the table of ports lets nobody reach it, and only the lost machine knew where
the workers are. So no way that must work leads from the new machine to a worker, either. Giving a second address in advance works today, by `gateways` in the worker's configuration, but presumes that it is known.

## A backup of an earlier founding

Let an operator lose every disk, run `init` by mistake, and then restore the last backup. Let another run a trial, empty the disks, run `init` on purpose, and then restore the trial's backup by mistake. If neither has changed
an authority or committed a version since, the two have the same files, and give the same command. The first must succeed. If the other groups have versions and the backup has none, the recovery rebuilds those very versions,
and publishes nothing until the files are confirmed. The same goes for a trial
that shared a party's authority with the real system, which looks as if the other parties had been founded again. Every other case of [L4](bug-l4-group-identity.md) has something to compare.

**The argument holds only for a new machine.** The first operator can be asked for one more step, so a replica that has run in the new group now refuses both. A new machine has only its credentials, which are the same
before and after `init`. It sees the same whether the backup is the trial's or the group's own. To refuse both would put the same step into every restore on new machines, where it would be taken for the wrong backup too.
The other groups could be made to remember the founding, but are asked only after the backup has been written. That was not built.

## A majority of wrong clocks, or of old disks

**The argument holds, from inside the group.** Two clocks that are wrong alike and one that is right look the same as two that are right and one that is wrong, which the group must survive. If the disks that had a write
are all replaced by earlier copies, the group is in a state in which it really once was, and from which it had to go on.

It does not hold for the system as a whole, since other groups remember. A gateway tells a coordinator that has gone back that it knows a later epoch or version, and runs are then refused. A group of one asks another
group before it names the latest version. A larger group could ask too, but then could not answer alone after a power cut, so that is a choice and not an impossibility. Nor does the argument cover disks of
*another* group, which [each replica now recognises by itself](bug-l4-group-identity.md).

## An area is expelled while it is cut off

**The argument holds.** Three things are promised. An area with no vote outstanding tells the latest version however long it is cut off. No area gives an old version as the latest. And an area that is gone for good can be
expelled, after which versions commit without it. A gateway that is cut off sees the same whether or not it has been expelled, and the coordinator sees the same whether it is cut off or gone. So one of the three must give way.

A lease gives up the first, for every area and in every long cut, and it makes each expulsion wait for the lease to end. To mark an answer as unconfirmed would mark every answer that is given while cut off, and leave the wrong one
as it is. To wait for the area gives up the third. An operator can avoid the case, since [`tieline leave`](../docs/runbook.md#remove-an-area) comes first whenever the area can be reached. This is [W13](bug-w13-returned-and-expelled-areas.md).

**Another reader** asked whether the reply could be made true, as a coordinator's refusal was. That one is marked only between a start and the first contact. Here the state that would need the mark is just "cut off", and a reply
of "version 7, unless I have been expelled" no longer tells the latest version, which is the first promise. Nor can the area's neighbours or workers warn it, since it talks to the coordinator alone. The argument stands.
