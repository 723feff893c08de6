# H36: A second restore waited for ever at a version that the first had made void

**State:** fixed.

**How it showed.** An independent tester of the operator's tools found it, with real processes. The coordinator and both ends of a tie were restored, which made a version void, as documented. The coordinator was later restored
from the same backup again. It answered nothing, and logged that two honest areas `differ on version 2`.

**Cause.** The restored areas had that version as void, and the others had kept their parts of it. A void version was taken to contradict the real one.

**Fix.** An area that has a version as void counts as one that cannot describe its part, like a restored one. So it takes two of them, and flows that do not match their digest, to give the version up again.
If the flows are whole, no restore can have given it up, and that stays a contradiction. A dishonest area thus gains nothing that it could not by saying that it was restored.

**Test.** `TestAVersionThatOneRestoreMadeVoidIsVoidInTheNext`. Its first half failed before the fix, in either order of the areas.

**Cost.** None.

**A second reader** found a wait that this fix, as first made, had left. One end of a tie was restored and the other expelled, which made a version void ([H35](h35-restore-after-areas-left.md)). The expelled area was admitted again with its disk.
In a second restore from the same backup the flows were whole, so the honest areas were said to differ, twice in two tries on real processes. If the area stayed expelled, the restore went on.

**A version that is whole again is now recovered** if its voucher shows that the coordinator committed it, which no area can forge. The areas that have it as void keep it so.
`TestAVoidVersionThatIsWholeAgainIsRecoveredByItsVoucher` failed first, and the reader's script now passes.

**A third reader** restored twice on real processes: with the area admitted again, with and without a run in between, and with it still expelled. Each version that had been served kept its flows, the repeated one too, and the next run committed.
In a unit test only, one dishonest area passed a later version off under a void number, with that version's true voucher, which does not cover the number. That worked only if the version before had no voucher.

**A voucher now counts only for the number after its run's base version,** so a later version cannot be shown in a void one's place. The test above has that case, which failed first.

**A fourth reader** read that change, and found no way past it: a committed version's number is always its base version's plus one. At 442e211a two restores on real processes, with the area admitted again and a run in between,
left each version that had been served with its flows, and the next run committed. No dishonest area was tried on real processes. The test passed 30 times in 30.

## Tests that no longer exist

- `TestAVersionThatOneRestoreMadeVoidIsVoidInTheNext` has given way to `TestAVersionThatOneRestoreMadeVoidIsVoidInTheNextUnlessItIsWholeAgain`.
- `TestAVoidVersionThatIsWholeAgainIsRecoveredByItsVoucher` was removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
