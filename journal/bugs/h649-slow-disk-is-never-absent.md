# H649: a gateway with a very slow disk is never absent

**State:** [fixed since](../one-partys-trouble.md#an-area-that-cannot-serve). This is the record from before.

**Found by** an independent test of the fixes of [H618](h618-hung-gateway-never-absent.md) and
[H627](h627-slow-link-outlasts-an-effect.md). It is older than both.

**How it shows.** Each sync of a gateway takes 6 or 7 s, on its only replica or on all three. The area has a standing vote, but a run with
`--allow-hold` is refused at its deadline, "waiting for" that area. The dispatcher's `status` exits 0. With syncs of 3 s the run commits
with the area present, and with a disk that hangs for good it commits without the area.

**Cause.** Two limits leave a gap. An effect is given up 5 s after the store's last answer (`machine.EffectTimeout`), so no order is carried
out. Receipts stop only while one use of the disk has lasted 10 s (`hungAfter`). By reading, syncs of 10 to 25 s stop them for too short a time.

**Not fixed, and no fix was tried.** Receipts could stop while no write of an effect has succeeded for 10 s. A mistake there would make a
healthy area absent, so it needs fault tests of its own. Meanwhile, stopping the gateway lets the runs go on without the area.

**Test.** `TestAnAreaWhoseStorageIsTooSlowForAnyOrderIsAbsent`, skipped as a known issue. The simulator has no syncs, so it fails every use
of the store and reports no hang.
