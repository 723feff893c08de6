# KH9: shared limits beside a slow area could miss the deadline

**State:** fixed.

**Cause.** While confirming, the slow area and a neighbour passed 5 MW back and forth, since a full limit kept it from the third area. The pump gives up after 24 rounds or more, and half of those took 40 s.
So the first attempt lasted until the deadline, and [scouting](../scouting.md) never had a turn.

**Fix.** From a lone slow area's fourth call in confirming, one that does not halve the mismatch ends the attempt, if the run has no agreement and can still scout. A proof that none exists is tried first.

| Modelled days | Refused before | After |
|---|---|---|
| 1,000 with shared limits, used for tuning | 4 | 0 |
| 1,000 with shared limits, unseen | 4 | 0 |
| 1,200 without, unseen | 1 | 0 |

**What failed.** To share the mismatch within walls, as among engines, left three or four of the first four refused.

**Test.** `TestWholeUnitsAgreeWithinAFlowBasedDomainBesideASlowArea`, which was an expected failure.

**Cost.** None was measured. Several slow engines keep the pump's patience, since each of their calls may close only a little: see [H19](h19-random-studies-that-are-refused.md).
