# W245, W237, W238 and KB1: reads that changed with the coordinator's restore

**Found by** independent tests of backups and of the administrator's tools, and KB1 by a check of the promises.

**Cause.** A restore wrote a version's records by other code than a commit does, and left parts out.

| Bug | How it showed | Fix |
|---|---|---|
| W245 | `export --day` had 10 MW from a version that had been undone, in place of 100 MW, under the same revision. | The rebuilt run takes `back_to_version` from the signed key. |
| Part of KL2 | A rebuilt run lacked `allow_hold`. | The signed origin has it. For older versions it follows from any held or absent area. |
| W237 | An archived version had no shadow prices if the backup was older than the first limit. | Whatever appends a version with shadow prices also sets the mark by which readers look for them. |
| W238 | Slots that had committed were listed as missed. | A rebuilt run gives its slot its outcome, as an archived one did. |
| KB1 | A rebuilt version had no shadow prices, as if no limit had bound. | Its run and its detail say that they are lost. So does `report`, and the export of limits fails. |

They are [no longer lost](kb1-sealed-shadow-prices.md).

**Tests.** `test_every_read_is_the_same_after_a_restore_or_says_that_it_is_lost` compares schedules, details, exports and reports around the restore of the coordinator and of a gateway,
with and without an archive. `TestARestoredCoordinatorDoesNotStartASlotAgain` had expected the missed slot.
The second was later seen to fail on the commit before the fix. The first cannot run at a60cfe41, which lacks `limits_lost`.
