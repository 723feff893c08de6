# W413: a lone coordinator believed the one area that had gone back with it

**Found by** a second reading of [the limits that were said to have no fix](../limits-without-a-fix.md), which had no argument for this one.

**How it showed.** A coordinator of one and one gateway were put back to older disks. It named the old version as the latest, although another area was up and had the next.

**Cause.** The first area to confirm the disk settled the doubt.

**Fix.** It waits for all areas of its latest version, or for one second after the first reply. A later version with its own signature outweighs any confirmation, and a bare claim does not, so no liar can hold it up.

**Cost.** While an area is away, it names the latest version a second later after its start.

**Limit.** If every area that knows better is away, the replies are those of a plain restart.

**Test.** `TestALoneCoordinatorThatHasGoneBackWithOneAreaHeedsTheOther`, which failed first, and `TestOnlyASignedVersionOutweighsAWitness`.
