# S4: one message could crash, shut or exhaust a gateway

**State:** fixed.

**How it showed.** An order without a brief, or a `Prepare` without a key, crashed each replica of a gateway in turn
(a). The epoch 2^64 − 1 shut it for good (b). An order of 8 kB, compressed, took 560 MB (c).

**Cause.** The coordinator checked and bounded what areas send, but a gateway did neither for the coordinator.

**Fix.** A gateway declines a malformed order before it keeps anything, and a panic in a run's effect declines that run
alone. It decodes with the coordinator's bounded codec, takes 16 MB, and has budgets for the orders that it holds and
for the news and recalls that it works on. It ignores an epoch over 2^24 ahead, unless that leader is the only one heard
for 30 s: a dishonest area can cause a true jump of that size during a restore, so a flat limit would have opened
another way to shut a gateway. `tieline forget-epoch` undoes a false epoch that was believed. It is not automatic,
because a lower epoch is also the sign of a coordinator on an old disk.

Three more messages had lasting effects, and no longer do. A sequence number of 2^64 − 1 outranked every later agenda.
Runs with long names made each inquiry larger than the coordinator takes. And unasked news installed any version, where
now it must be one that the area has voted for.

**Tests.** In `internal/testonly/hostile`: `FuzzInstructions`, `FuzzDecisions` and the other tests in
`instructions_test.go`. In `internal/serve/gatewayserver`: `TestASmallMessageThatWouldSwellInMemoryIsNotDecoded`.

**Cost.** One more read of the gateway's store for each version. The limits are in
[limits.md](../../docs/limits.md#what-a-gateway-takes-from-the-coordinator). The call `ForgetEpoch` is new, and the
border's messages are unchanged.

**A second reader** broke it in five ways, and fixed each with a test:

- One replica's reply to an inquiry installed any version for good, and news could drop a prepared plan. Now a majority
  of the coordinator's replicas must confirm a version for which the area has not voted, and the refusal of a run for
  which it has (`TestOneReplicasWord...` in `internal/serve/gatewayserver`). This costs a second inquiry in those cases.
  A gateway that reaches only a minority cannot catch up after joining or a restore, and after a refusal it cannot
  answer alone until it reaches a majority or installs the next version. A coordinator of one replica, or a majority
  that lies, is still trusted to decide truthfully.
- A reply that named a later version without giving it made the gateway ask again without a pause.
- A forged agenda made the gateway's receipts claim versions that it did not have
  (`TestAReceiptClaimsNoVersionOnAnAgendasWord`).
- The budget for orders could stop honest runs for good: sixteen what-ifs that each held 4 MB all waited for more. An
  older run now takes the room of younger ones (`TestRunsThatOutgrowAGatewaysMemoryTakeTurns`). At full size the budget
  is not reached: with obliging areas, the method's largest order for an area with all 30 ties and 48 periods counted 86
  kB, which makes 55 MB for 40 what-ifs with all 16 branches each.
- The new limit of 16 MB kept an area with 8 ties and 8,760 periods from ever catching up with 32 versions. The
  coordinator now ends such a reply after 4 MB (`TestAnAreaCanCatchUpWithLongVersions`), which holds once it has been
  upgraded.

`tieline forget-epoch` now has a test in `tests/cluster/test_acceptance.py`. The simulator no longer noticed a panic in
a gateway's effect, and does again. A minute of `FuzzInstructions` found nothing, and the review's scripts still pass.
The moved test of the codec is as strict as before.

**A third reader** broke the rule of the majority in six ways, and fixed each with a test in
`internal/serve/gatewayserver/uplink_test.go`:

- A coordinator that was restored with fewer replicas could never make a majority of its former number, so no gateway
  installed the recovery's version until it was restarted. The majority is now counted from the card in force.
- A gateway's leader that reached one replica could not catch up, and stayed although its followers reached them all.
  It now counts as cut off for a minute after such a failure, and so hands over.
- An unread version confirmed any other, and any other confirmed it. So one replica could have a committed version
  installed as unread, which deleted the area's plan for it. And it could forge the flows of every archived version. A
  majority must now give exactly the same. If too few can read the archive, the versions are installed unread.
- False news of a run's end still dropped a plan that was prepared while the news was being applied. The write now
  depends on the run's last vote, which costs one small key for each run.
- A follower could install a version for which the area had voted, although the run might yet be refused. Without the
  secret of the plan's seal, that now takes a majority too. This holds once the coordinator has been upgraded.

A fault run of the partial partitions kept every promise before these changes. After them, a restored gateway caught up
with a coordinator of 5489f1a of which one replica was paused, and the next run committed.

**A fourth reader** showed that one replica was still believed in three things, and fixed them in `publish/latest.go`. Each test failed first.

- It could keep back a version, so that a gateway that had to ask gave an old one as the latest, or denied the new one
  (`TestOneReplicaCannotPassOffAnOldVersionAsTheLatest`). Such a gateway now takes the latest version that any of a
  majority has. One replica is still enough if it proves the version for which the area has voted, and for taking part in runs.
- It could keep back an open run from a gateway that had been restored, or from a gateway of one after its start. That
  gateway then answered alone although it might have forgotten a vote (`TestOneReplicaCannotHideAnOpenRunFromAGatewayThatHasGoneBack`).
- It could forge the flows of a version that was installed unread (`TestOneReplicaCannotForgeTheFlowsOfAVersionThatIsInstalledUnread`).

This costs a second inquiry for each read that has to ask. A gateway that reaches only a minority of the coordinator's
replicas says that it does not know in those cases, and cannot end its own restore. An unread version needs a majority
that can read the archive. A lying replica can still make such a read fail.

**A last audit** sent two real gateways over 1,100 tasks of ten kinds in one run, whose brief kept changing its first period, its held areas, its ramps and its starting flows. Each was answered, and both gateways lived.
