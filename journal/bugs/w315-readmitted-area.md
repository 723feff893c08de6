# W315 and H319: an area guessed from TLS whether it was still in the grid

**Found by** an independent record of clients' requests under faults.

**How it showed.** An area was expelled, removed and admitted again while it was switched off. It then gave its old version as the
latest (W315). One coordinator replica with a wrong clock made every area give up answering alone until the next version (H319).

**Cause.** Any accepted certificate counted as membership, and any refused one as expulsion.

**Fix.** Both now ask a majority of the coordinator for the ledger's word (`ConfirmMembership`): a replica that has started, before it
answers alone, and a leader that is refused. A refusal with no such answer still counts as an expulsion.

**Cost.** One poll at each start. If the coordinator is reachable but has no majority, reads wait for up to 2.5 s after a start, where
they did not wait. The area then counts as cut off, so [W13](w13-returned-and-expelled-areas.md) applies to it.

**Tests.** `TestAnAreaThatWasAdmittedAgainWhileSwitchedOffGivesNoOldVersion`, `TestARefusalCountsOnlyIfNoMajorityAnswersForTheLedger`.
