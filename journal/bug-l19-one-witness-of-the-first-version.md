# L19: A restore from before version 1 waited if only one area remembered it

**State:** partly fixed. The case of one witness is, for versions that this release commits. A neighbouring wait is left.

**How it showed.** In a system of two areas, one gateway was given an empty store, and the coordinator was restored from before version 1 before that store had caught up. It waited with `only northmarch knows of version 1`.

**Cause.** A new store says exactly what one says that has yet to be sent its first run. So the coordinator heard the same as when one area invents version 1 of a system that has none.
The version's secret does not help, because its seal was lost with the store.

**Fix.** The first argument overlooked that the coordinator can be its own second witness. Every backup has the group's random identity, which no area is told. Each version now carries a *voucher*: an HMAC under that identity
of its key, which has the digest of its flows, of its origin and of its ties (`publish/voucher.go`). It is made when the version commits, and the areas keep it with the version. One area's word is believed if it has the voucher.

Two neighbouring faults went with it.

- Only version 1 had needed a second witness. So the only witness could invent version 2, or call version 1 void and then invent the next. Once one version has a voucher, the next needs one too.
- If both ends of a tie had new stores, the flows never matched their digest, and the restore waited. That version is now void, as it is if both ends were restored.

**Tests.** `TestTheFirstVersionIsRecoveredThoughItsOtherAreaHasANewStore`, `TestATieThatTwoNewStoresHaveLostDoesNotHoldUpARestore` and `TestTheOnlyWitnessCannotForgeAVersion`, which tells 14 lies, each failed with its part of the fix taken out.
`test_the_first_version_is_recovered_though_its_other_area_has_a_new_store` is the first case, with real processes.

**Cost.** `Version.voucher`, 21 bytes, crosses the border in both directions. It is pseudorandom, and goes back only to the party that made it. No read or write was added.

**Limits.** A version 1 of an earlier release has no voucher, and a backup of 5489f1a or of an earlier founding cannot check one. The coordinator then hears just what an inventor would say, and waits
(`TestAFirstVersionWithoutAVoucherNeedsASecondAreaThatMayHaveForgottenIt`). So it does for a later version that a leader of an earlier release committed during an upgrade. An operator ends the wait by backing up a new store and restoring it
(`test_a_person_can_settle_a_contradiction_that_holds_up_a_restore`). The only witness can still deny a version, or call it void.

**What is left.** A backup from before the first run does not know its areas. If both ends of a tie then have new stores, beside two or more witnesses, the restore waits (`TestTwoNewStoresBesideTwoWitnessesDoNotHoldUpARestore`).
They look like areas that have only been admitted. To count those would let a dishonest area void a version that an honest one holds, by inventing a tie, which is worse than the wait. Backing up and restoring both new stores ends it.
