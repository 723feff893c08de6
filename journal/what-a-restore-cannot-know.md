# What a restore cannot know

Three bugs had proofs that two histories look the same to every machine. Each earlier fix chose one history, and was wrong in the other.
Now a person states the fact, or the service takes the side on which nothing false is said.

| Problem | Earlier attempts | Now | Cost |
|---|---|---|---|
| With every disk of the grid lost, numbers were used again. | [`--give-up` was added, but was optional](bugs/w335-leaving-witness.md), so forgetting it was silent. | The restore waits for it. It is `optional` in the record, so that 0 can be stated. | One more argument when a whole system is restored, or a coordinator none of whose areas has taken part in a version. |
| The only area that was present could hide versions. | [Two areas had to rule a number out](bugs/ks3-a-hidden-vote.md), but only if one had forgotten its votes. That made [96 needless voids](bugs/b462-voids-for-one-standing-vote.md) look like a bug. | Always two. The ceiling is simply the second lowest bound, and the special cases are gone. | If all areas but one have standing votes, each restore of the coordinator passes over up to 97 numbers. |
| An area that was expelled while it was cut off gave an old version as the latest. | [Ten readers narrowed it, and asking before every read was undone](bugs/w13-returned-and-expelled-areas.md), since every area that was cut off lost its answer. | A grid that lacks it needs `--fenced`, which is audited. | A false statement still gives the old answer. |

Fencing without expelling was not allowed. A restore would take such an area's word that it never voted, since it is still trusted and does not say that it is leaving.

## A status that said version 0

It was [seen once in 2,155 reads](bugs/b657-status-names-no-version-after-a-restore.md), and was no race. A status is needed most while the areas are away, so it does not wait for them.
Until they had confirmed the disk, or one had installed the newest version, the coordinator *zeroed* the number, and nothing said so.
Failing the call would hide the status in an outage. Giving the version before could also go backwards, since a gateway may have served the newest.
So the status now has `latest_version_unconfirmed`, as a run does.

## Rebuilt versions

The simulator now reads every version's detail before each restore, and compares it afterwards, value by value. That found 20 kinds of value that had silently gone,
and one that had changed: a tie whose ends were both absent took its *flow* for its limits after a roll. Those limits now read as NaN, and `lost_fields` names all that is gone.

Physical flows could be sealed for the areas to keep, like the shadow prices. At 150 ties and 192 periods that is 230 KB for each area and version, for a figure within 5 MW of the schedule. They are named as lost instead.

## Two smaller untruths

- etcd checks its size limit before a write and again as it applies it. If only the second check fails, it stores the write *and* reports no space. Callers took that for a final refusal.
  That error now means an unknown outcome, and only a check before the write gives "full".
- A day's market document dropped a removed tie's series, for which a receiver rejects the revision. It now keeps them with zeros. The grid of each revision is read once.

## A timetable that never went on

If a restore passed a number over and knew no version, the latest *schedule* was 0 and the latest *number* 2. A slot compared the two to see whether it had been overtaken,
and drafted itself again for ever. A random schedule of the simulator found it. Both are now read from one place.
