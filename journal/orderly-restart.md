# An orderly restart while another replica is dead

## The problem

[The rule on rejoining](rejoining.md) trusts no disk. With A dead, a restarted B and a running C cannot rule out that A and
B committed a write which B has since lost, so they waited until a person acted. That is right after a crash. But an
upgrade or a change of settings restarts replicas too, and stopped all publishing in the same way.

## Options

| Option | For | Against |
|---|---|---|
| Keep waiting, warn in `status`, and advise five replicas | No new protocol | Thirteen groups of five, for a case that has a safe answer. |
| A mark on B's disk that says "stopped in order" | Trivial | A copy taken at an earlier stop has the mark too. |
| Record the stop in the group's store before B leaves | Durable | B goes on acknowledging entries after that write. And an old copy of the store has an old record. |
| **C remembers B's stop in memory, and confirms it for B's next start only** | Memory cannot be swapped for an older copy | It is lost if C restarts meanwhile. |

## The rule (`internal/platform/replica/rejoin/orderly.go`)

After etcd has stopped, B tells the others which life of it has ended. From those that answer it chooses its
*witnesses*, as many as make a majority with it, and writes them to its disk with its term and last entry. At its next
start it may use that disk if every witness confirms that life, and no witness shows a later entry that is not accounted for.

The danger is a confirmation that outlives the state it describes: B comes back, acknowledges more, and then gets the disk of
that stop. So every way of rejoining must void the record.

- A witness confirms a stop only to the first life of B that asks it. That covers rejoining through the witnesses, and through everybody.
- Rejoining through a leader need not reach any witness. But that leader commits a new entry without B, so some witness has the entry, and
  its log then ends beyond B's record.
- A leader that has lost its majority goes on appending for a second or two, which would void nearly every record. Those entries are
  accepted if that leader is itself a witness, because it would know if B had asked it. If B stopped before it heard who had won, [the votes show it](bugs/b25-stop-in-an-election.md).

Our first sketch let any member that had noted the stop confirm it. Then C can confirm one start of B while A is cut off, and
A another, on a copy, while C is. So the disk names the witnesses.

A leader that stops no longer hands over if no majority would remain. The election would be useless, and a stop in the middle
of it would leave the successor with an entry that the record does not account for.

## Checking it

The simulation has orderly stops, notes that arrive late, and disks swapped for the copy of an earlier stop. In 100,000
schedules (`-run OrderlyRestartsKeep -schedules 100000`) there were 2.2 million commits, 480,000 bad disks and 83,329 restarts
on the word of witnesses, with no committed entry replaced and no term with two leaders. The earlier schedules are unchanged.

Our wrong guess was that the existing simulator, with three more kinds of step, would do. It caught only one of eight
shortcuts in 2,000 schedules, since a loss needs a long sequence of stops, cuts and elections. Three quarters of the schedules now take
whole moves, such as "rejoin" or "commit", between changes of the network.

| Shortcut | First caught |
|---|---|
| Believe the disk's record | seed 53 |
| Confirm to every life | seed 162 |
| Accept any member that noted the stop | seed 274 |
| Record the stop before it has been noted | seed 498 |
| Accept the confirmation of another stop | a scripted story, and seed 1,964 |
| Ignore a witness's later entries; accept those of a leader that is no witness; have one witness among five | not in 10,000 schedules; scripted stories show each loss |

On real processes under load, with the coordinator's first leader dead, the fault harness restarted a survivor four times. Each had
caught up 1.0 to 1.9 s after it was started, and a new run committed without the dead replica.

## What still waits

A crash or a kill of the second replica, a changed disk, both survivors restarted at once, and a second stop before the first start has
rejoined. `status` says so whenever a group has no replica to spare, and [docs/nodes.md](../docs/runbook.md#which-restarts-are-safe) says when to run five.
