# L19: A restore from before version 1 waited if only one area remembered it

**State:** fixed, but for a tie whose ends have both lost their stores and backups, by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**How it showed.** In a system of two areas, one gateway was given an empty store, and the coordinator was restored from before version 1 before that store had caught up. It waited with `only northmarch knows of version 1`.

**Cause.** A new store says exactly what one says that has yet to be sent its first run. So the coordinator heard the same as when one area invents version 1 of a system that has none.
The version's secret does not help, because its seal was lost with the store.

**Fix.** The first argument overlooked that the coordinator can be its own second witness. Every backup has the group's random identity, which no area is told. Each version now carries a *voucher*: an HMAC under that identity
of its key, which has the digest of its flows, of its origin and of its ties (`publish/voucher.go`). It is made when the version commits, and the areas keep it with the version. One area's word is believed if it has the voucher.

A neighbouring fault went with it. Only version 1 had needed a second witness. So the only witness could invent version 2, or call version 1 void and then invent the next. Once one version has a voucher, the next needs one too.

**Tests.** `TestTheFirstVersionIsRecoveredThoughItsOtherAreaHasANewStore` and `TestTheOnlyWitnessCannotForgeAVersion`, which tells 14 lies, each failed with its part of the fix taken out.
`test_the_first_version_is_recovered_though_its_other_area_has_a_new_store` is the first case, with real processes.

**Cost.** `Version.voucher`, 21 bytes, crosses the border in both directions. It is pseudorandom, and goes back only to the party that made it. No read or write was added.

**Limits.** A version 1 of an earlier release has no voucher, and a backup of 5489f1a or of an earlier founding cannot check one. The coordinator then hears just what an inventor would say, and waits
(`TestAFirstVersionWithoutAVoucherNeedsASecondAreaThatMayHaveForgottenIt`). An operator ends the wait by backing up a new store and restoring it
(`test_a_person_can_settle_a_contradiction_that_holds_up_a_restore`). It also waits for a later version that a leader of an earlier release committed during an upgrade, and [that release must then finish the restore](s13-residuals-and-restores.md). The only witness can still deny a version, or call it void.

**What is left.** If both ends of a tie have new stores, the flows do not match their digest, and the restore waits (`TestTwoNewStoresBesideTwoWitnessesDoNotHoldUpARestore`).
An attempt made that version void, as it is if both ends were restored. **A second reader undid that, because it lost data.** A new store does not show that the earlier one is gone, and a void version stays void.
With the wait, a disk that comes back gives every version (`TestATieThatTwoNewStoresHaveLostIsRecoveredOnceADiskIsBack`), and only the operators can give one up (`TestOnlyItsOperatorsGiveUpATieThatTwoNewStoresHaveLost`).
Both failed with the attempt in place, and they replace its test. The error now names the areas and both ways out. No fix is possible that loses nothing, since the coordinator cannot know what is on a disk that is switched off.

That reader also ran two areas with real processes, gave one a new store, and restored the coordinator without its note, as on a new machine. Every version came back after a tie's outage, an intraday run and a hold of the witness,
and also when the witness was a gateway of 5489f1a. A version that a coordinator of 5489f1a had committed between two lives of this build made the restore wait, as described above, where that build would have believed the witness.
By the code, the voucher depends on no certificate or replica, so rotations and replacements do not affect it. The changed test of a person's two ways out is as strict as before.

**A third reader** found the tests that replaced the attempt's stricter than it: they demand every version, and still demand the void once both stores are restored. The wait after a roll-back is new since e8838a95, which believed a lone witness's
invented version too. Nothing in the backup tells the two apart, so it stays, and `TestAVersionOfARollBackIsRecoveredFromItsOnlyWitness` shows it.
With real processes, a backup from before version 1 was restored after the coordinator's authority had been rotated and retired, and one of two areas had a new store. All three versions came back unchanged, without a person.
So they did in a group of three, when the backup was restored on a machine that had replaced a replica.

## Is a fix left to try?

No. Neither wait loses anything, and each way of ending one without a person has been tried. To make the version void lost data, and was undone. To believe a lone witness without a voucher is what e8838a95 did after a roll-back, and it let one area invent a version.
In both cases the coordinator hears the same in a history in which going on is right, and in one in which it loses or forges a version.

## Tests that no longer exist

- `TestAFirstVersionWithoutAVoucherNeedsASecondAreaThatMayHaveForgottenIt`, `TestATieThatTwoNewStoresHaveLostIsRecoveredOnceADiskIsBack`, `TestAVersionOfARollBackIsRecoveredFromItsOnlyWitness`, `TestOnlyItsOperatorsGiveUpATieThatTwoNewStoresHaveLost`, `TestTheFirstVersionIsRecoveredThoughItsOtherAreaHasANewStore` and `TestTwoNewStoresBesideTwoWitnessesDoNotHoldUpARestore` were removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
- `test_a_person_can_settle_a_contradiction_that_holds_up_a_restore` was removed in af0907a2.
