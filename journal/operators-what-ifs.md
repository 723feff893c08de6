# An operator's own what-ifs, and waiting for versions

## The problem

A trial of the product as a scheduling engineer would use it found three things. `run --what-if` with an area's
credentials was denied, so every study of one's own outage needed the dispatcher. A what-if at 10:53 planned the day anew
from midnight. And nothing told a script of a new version. Nothing here concerns speed, and none was measured. The
options below were weighed by argument, and only the chosen ones were built.

## Whose scenario?

| Option | Verdict |
|---|---|
| Run the scenario as a dispatcher's run would | No. Each area applies its patch of that name, so an operator could call up a neighbour's private patch by guessing its name, and read its effect from the prices. |
| Accept only scenarios that the dispatcher has created | No. The operator would still need the dispatcher for each study. |
| Apply the operator's own patch and any public one, and send the others no name | Chosen. It costs one case: a public scenario that widens a tie is declined, because the neighbour accepted that width only under the name. |

The coordinator cannot know whether a private name is misspelt. So the brief says `needs_patch`, and the area's own
gateway declines without one. The client asks first, so that a slip costs no quota.

## The quota

It is a sliding window, like an area's cap, and both now use `protocol/ration`. The run, its charge and its audit entry
are one conditional write. Counting beforehand, as the limit on open runs does, would let each replica pass the quota by
one. A test pauses a submission after each of its reads, and takes or withdraws the last place meanwhile.

Opening `SubmitRun` to other parties needed three more guards. Keys were global, so an operator could have taken
`monday` and had the dispatcher's publishing run answered with its what-if: its keys now have a prefix. Rejected
submissions are remembered, a thousand at most, so an operator's are not: a late copy can cost it one what-if. And
operators have their own lane.

## Passed hours

A what-if now keeps what has begun. Two exceptions keep studies working. A first version has nothing to keep. And a
what-if whose periods have all begun plans them all, where a publishing run is rejected. The check that refuses an
overtaken run for replanning begun periods had to skip what-ifs, which may wait in the queue for hours.

## Waiting for a version

| Option | Verdict |
|---|---|
| Webhooks | No. The service would dial into an operator's network, and have to store what it had delivered. |
| A stream | No. It needs a cursor after a failover anyway, and curl cannot read Connect's framing. |
| `GetSchedule` with `after` and `wait` | Chosen. The client's last number is the only state, and the read is the same linearizable one. |

A wait for number N + 1 would hang on a number that a restore gave up, so the replica passes over those, and only those.
An `after` beyond the latest version is an error, since waiting would miss the versions in between. A paused replica looks
like one without news, so the client waits 2 s at a time and then asks another as well.

## A second reader

On real processes, followers missed no version through an absence, a restart of the coordinator, the death of two leaders, and an archive
that kept two. Of four simultaneous what-ifs for two places in a quota, two ran, and the count outlived a failover and a restart. With `--allow-hold`, an
operator was told neither an absent area's flows nor who was short. A bare `--follow` that starts while its area is cut off begins after the
version that is the latest once it is back, so a script that must miss none gives `--after`.

Reading every text that a run can carry found three that operators should not see, and these are now cut: the step of a tie that is taken for tripped,
the name of an area that is still solving, and the proof of who is short, which a held area got while the run was open or if it missed its deadline.

| Changed test | Verdict |
|---|---|
| `test_access.py` lets operators reach `SubmitRun` and `CancelRun` | Weaker in one place: no real daemon was shown to deny cancelling another's run. Mended. |
| The fault harness's waiting client | Stricter. A missed version fails *durable* or *linearizable*, and a repeated one *whole*. It does not time the waking. |
| `recording.py` decodes `Locate` as a stream, and overloads a line | As strict: every message is still decoded and searched. |
| The simulator's worker and the hostile worker have two lanes | As strict. The ends of time slices went with the slices. |
| `TestARunIsRefusedWhenTheHorizonRollsPastIt` gives its overtaken run more time | As strict. The assertions are the same, and a more urgent run is now waited for. |
| `test_parties.py` bounds the joint gain, and not each area's | The old bound does not follow from marginal prices. The new one is true, and demands a real gain, but only of the first version. |
