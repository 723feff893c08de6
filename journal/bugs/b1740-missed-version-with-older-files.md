# B1740: a missed version can rest on older files than the one before

**State:** open.

**Found by** a second reader of the fault checks, whose exception had excused it.

**How it shows.** An area that is cut off adopts a plan for new files from period 2. One run from period 2 goes on without it, and then one from period 1.
The first version has the new plan, and the second the plan of the vote.

**Cause.** The area has confirmed no plan for the new files from period 1, and the second version needs one.

| Option | Why not |
|---|---|
| Give both versions the older plan | The area may have served the first before the second commits. |
| Refuse the second run | The vote covers it, and the coordinator has not heard of the adoption. |
| Give every missed version the vote's plan | That sends an operator back to a replaced plan after every absence. |
| Join period 1 of the old plan to the new one | Nothing has confirmed that on the new files, by which period 1 may be impossible. |
| Plan again on the area's return | It catches up without a worker, and such a plan need not exist either. |

**Test.** `TestNoMissedVersionGoesBackToOlderFiles` is expected to fail.
