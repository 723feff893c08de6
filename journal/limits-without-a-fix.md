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
rejoined their group, and it cannot be made true of B without breaking the promise that one bad disk loses nothing. This is [B19](bugs/b19-dead-and-crashed.md).

**A third reader** tried two more ways out.

- *B and C could record that A is away, and count on each other alone until both have seen it return.* C would then have every write. But A may only be cut off, and return just as C is cut off in turn. The promise
  has A and B go on then, which brings back history 1. This trades one wait for another.
- *B could keep the end of its log in `/dev/shm`,* which an older copy of a disk does not bring back. The two histories then differ if only B's process died, so the argument is one about machines that crash. The mark would be
  stale once B had run on another machine or under an earlier build, so it needs witnesses too. This [has since been built](bugs/b19-dead-and-crashed.md).

## A worker whose gateway has gone

A gateway of one loses its machine, and is set up again at another address ([B15](bugs/b15-three-small-gaps.md)). A worker accepts no instructions, and talks to its own gateway alone. So it sees the same, a dead address, whichever the new
address is, and cannot dial the right one in every such history. Something that it already knows must change: its files, or what a host name resolves to. Both work today. To ask the coordinator would need a way through the
firewall from the machines that hold an area's model, and would tell another party where the area's machines are. Both are promised not to be needed. A broadcast does not cross a router.

**A second reader** tried to break this, and could not. A worker can open a port after all, for its metrics. But that is optional, the table of ports lets nobody reach it, and only the lost machine knew where
the workers are. So no way that must work leads from the new machine to a worker, either. Giving a second address in advance works today, by `gateways` in the worker's configuration, but presumes that it is known.

## A backup of an earlier founding

Let an operator lose every disk, run `init` by mistake, and then restore the last backup. Let another run a trial, empty the disks, run `init` on purpose, and then restore the trial's backup by mistake. If neither has changed
an authority or committed a version since, the two have the same files, and give the same command. The first must succeed. If the other groups have versions and the backup has none, the recovery rebuilds those very versions,
and publishes nothing until the files are confirmed. The same goes for a trial
that shared a party's authority with the real system, which looks as if the other parties had been founded again. Every other case of [L4](bugs/l4-group-identity.md) has something to compare.

**The argument holds only for a new machine.** The first operator can be asked for one more step, so a replica that has run in the new group now refuses both. A new machine has only its credentials, which are the same
before and after `init`. It sees the same whether the backup is the trial's or the group's own. To refuse both would put the same step into every restore on new machines, where it would be taken for the wrong backup too.
The other groups could be made to remember the founding, but are asked only after the backup has been written. That was not built.

## A majority of wrong clocks, or of old disks

**The argument holds, from inside the group.** Two clocks that are wrong alike and one that is right look the same as two that are right and one that is wrong, which the group must survive. If the disks that had a write
are all replaced by earlier copies, the group is in a state in which it really once was, and from which it had to go on.

It does not hold for the system as a whole, since other groups remember. A gateway tells a coordinator that has gone back that it knows a later epoch or version, and runs are then refused. A group of one asks another
group before it names the latest version. A larger group could ask too, but then could not answer alone after a power cut, so that is a choice and not an impossibility. Nor does the argument cover disks of
*another* group, which [each replica now recognises by itself](bugs/l4-group-identity.md).

## An area is expelled while it is cut off

**The argument holds.** Three things are promised. An area with no vote outstanding tells the latest version however long it is cut off. No area gives an old version as the latest. And an area that is gone for good can be
expelled, after which versions commit without it. A gateway that is cut off sees the same whether or not it has been expelled, and the coordinator sees the same whether it is cut off or gone. So one of the three must give way.

A lease gives up the first, for every area and in every long cut, and it makes each expulsion wait for the lease to end. To mark an answer as unconfirmed would mark every answer that is given while cut off, and leave the wrong one
as it is. To wait for the area gives up the third. An operator can avoid the case, since [`tieline leave`](../docs/runbook.md#remove-an-area) comes first whenever the area can be reached. This is [W13](bugs/w13-returned-and-expelled-areas.md).

**Another reader** asked whether the reply could be made true, as a coordinator's refusal was. That one is marked only between a start and the first contact. Here the state that would need the mark is just "cut off", and a reply
of "version 7, unless I have been expelled" no longer tells the latest version, which is the first promise. Nor can the area's neighbours or workers warn it, since it talks to the coordinator alone. The argument stands.

## The other recorded limits

A later review went through the recorded limits of security, and those that the manual only stated. A second reader has checked, by reasoning, those on lost disks and the first four on schedules. One case had no argument, and could be partly fixed: [W413](bugs/w413-a-witness-that-went-back-too.md). Where a part of a limit could be fixed,
that part is [an open bug](#limits-that-could-be-fixed).

### Privacy and trust

- **A residual shows an area's cost (S13), and multipliers show its units' prices (KS1).** The fifth promise lets tie values, multipliers and residuals leave. An area that answers prices with its cheapest exports gives points of
  its supply curve, whose steps are its units' prices and whose integral is its cost. An outage moves that curve, and its ends are the area's room. Answers that did not depend on the curve could not lead to the cheapest schedule.
  [S13's entry](bugs/s13-residuals-and-restores.md) has the tests that get the same number from tie values alone.
- **A quota shows the neighbours' curves (part of KS2).** A what-if's result is the flow that the neighbours give at the operator's changed costs. That is a point of their curve, and it is what was asked for. Quotas are zero by default.
- **If only one other area shares offers, the merged curve is its own (part of KS6).** A sum of one curve is that curve. To withhold it would undo the option for two areas that have both chosen it.
- **Two areas that agree are believed after a backup from before protocol 5 (part of KS3).** That backup has no key to verify with. If no intact area denies the version, two honest witnesses and two liars say the same.
  To refuse loses a confirmed version in the first case, and a person who was asked would have no more evidence in the system.
- **A coordinator's replica can make an area leave a run (part of KS4).** The promises are about replicas that crash. A leader that lies can as well send no orders, which nobody can tell from a run that is slow.
- **A cut-off replica learns of no revocation (part of KS5).** No message reaches it. It serves clients nothing meanwhile.
- **A login that a tab forgets stays valid (part of KS5).** The link is the credential, and is meant to be opened again, or on several screens. To end it when one tab leaves would log out the others.
  A token for each tab would leave the link as valid as before. Logging out ends it.

### Lost disks

- **A majority of old disks, a reverted machine or a mistaken `override` loses versions.** The first promise covers a minority. A write whose every copy is gone cannot be read, and a process whose memory is reverted
  does not know that it should ask anybody. `override` is a person's word in place of that evidence. A gateway of three that asked at each start could not name the latest version while it is cut off, which is promised.
- **A restore loses what is newer than its backup.** Files, plans, outages and audit entries are on their group's disks, and an area's may not leave it. To survive the loss of those disks, each write would wait for
  a copy elsewhere. That is one more replica, and the limit returns when it is lost too.
- **A version is void if both ends of a tie have lost it too (L19, H35).** Only they and the coordinator may know that flow. Whether a disk will come back is known only to a person, hence `--give-up`.
  Standing votes consent to 96 versions without the area. If those who took part have lost their disks, any of those numbers may have been shown to a reader, so none can be used again.
- **A restore waits for an area that may alone know the latest version (part of KS3).** A silent liar looks like an honest area that is cut off. To go on could use a number twice.
- **Two replicas restart while the third is down (B19).** This is [the argument above](#one-replica-is-dead-and-another-has-crashed): either may have an older disk, and the third the only other copy of a write.

### Schedules and runs

- **An absent area's plan is committed after its unit has tripped.** The coordinator hears the same, nothing, with or without the trip. An area that cannot accept this gives no standing vote, which is the default.
- **The trip of an absent area's loaded tie refuses runs.** The second promise needs that area's confirmation of the new flows. It cannot be asked, and it may have no feasible plan without the tie.
- **An outage within kept periods has no effect (W64).** A run must keep those periods as committed, and every ramp must hold across their end. [Its entry](bugs/w64-outage-within-kept-periods.md) shows that a start from zero breaks the second.
- **An AC tie without a reactance can be overloaded physically.** The format defines such a tie as a scheduled exchange. Networks with different physical flows have the same files, so no schedule is right for all of them.
- **A run with an unusable file exits 2 (B73).** The command line's contract says so: status 2 is bad input, and such a run is also listed as refused.
- **An infeasible run uses a later run's time.** Until there is a proof, it answers like a hard run that is about to agree. With one worker, any division of the time refuses a run that another division would have committed.
- **An overtaken run can be late.** No version may rest on older files than the one before it, so the run must negotiate again. If that does not fit, the fourth promise demands its refusal.
- **A flood delays new connections.** Before its handshake, an honest caller differs from the flood only by its address, and handshakes cost processor time. Capacity is already shared by address.

## Limits that could be fixed

These are [open bugs](../README.md#known-issues). None of the ways out has been tried.

| Bug | Limit | A way out |
|---|---|---|
| KS2 | Cancelled runs get round a cap on what-ifs. | Let an area cap the runs that end without a version. |
| KS5 | Stores and backups are not encrypted. | Encrypt them to a key of the party's. |
| KS6 | Offers go to an area that shares none. | Give a turn only after an offer. |
| KS7 | Other parties trust a revoked holder. | Pass signed revocations over the border. |
| KS8 | A withdrawn consent lasts up to 15 minutes. | Check the files' revision before each answer. |
| KH20 | An area with loop flows cannot be held or absent. | Freeze all ties of its loops. |
| KH21 | A standing vote covers one roll. | Confirm a tail for each day that the files reach. |
| KH22 | A wrong clock and a dead replica stop runs. | Commit if both clocks are in time, or let the gateways' clocks decide. |
| KH23 | Sixty areas fill the default store in weeks. | Archive by default. |
| KH24 | A looping built-in solver keeps its worker. | Have it report its progress. |
| KH25 | One dispatcher fills the queue. | Keep a share for the others. |
| KH26 | An endless calculation pauses other runs. | Calculate in a process that can be killed. |
| KH27 | One replica reaches the coordinator, and only another the workers. | Relay, as the coordinator's replicas do. |
| KH28 | A restore waits for an area that can know no later version. | Go on without it, and settle later whether it has left. [A first attempt](bugs/kh28-a-restore-and-a-silent-area.md) was undone. |
| H33 | Many archived files that hang block the others. | Read in a process that can be killed. |
| KB6 | `enrol join` reports calls for its replica as failures. | Say nothing of a TLS handshake. |
| KB8 | No tie can be a contingency. | Limit the flows after its loss, from the reactances that areas already share. |
| KB9 | No receiver has taken the IEC document. | Check it against the standard's text, and with an operator's system. |

## Limits that have been fixed

- **A restore refilled a quota (part of KS2).** See [S203](bugs/s203-consents-after-a-restore.md).
- **`renew` and `retire` missed a worker whose authority expired first (KH16).** Both now go by the certificates in use, and not by their expiries.
  `test_a_worker_is_renewed_though_its_authority_expires_first` fails at a60cfe41 and passes now. `retire` was only read.
- **`revoke` took 10 s beside a silent replica (part of KB6).** With each of three replicas paused in turn, from 3 s before the command, it took 0.7 s.
