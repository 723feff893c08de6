# S13: what a residual reveals, and one area's word after a restore

**State:** the first part is inherent. The second is fixed by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**(a) At multipliers of zero, a residual is most of an area's cost.** We considered having the gateway withhold a residual at multipliers far from the area's last ones, or above
some share of its cost. That would hide nothing. A multiplier is the slope of the area's cost, and the promise lets multipliers and tie values leave, so a coordinator gets the same
number by adding them up along a path of exports. `test_multipliers_alone_give_away_as_much_as_such_a_residual` does so in six calls. A cap would also leave hard runs without a
`gap_bound`, and its threshold would itself tell the cost. Only [accepted ties](../acceptance.md) limit how much of the curve can be reached.
`test_a_residual_does_not_give_away_the_cost` is expected to fail.

**(b) After a restore, one dishonest area could have a refused run committed.** It needed plans that every area had prepared and validated, and a coordinator that was lost before any honest
area heard of the refusal. The honest areas then remembered exactly what they would if the run had committed and only that one area had been told. Asking for two witnesses would void a version that one honest
area has served, which is lost data. [Signatures](../border-testing.md#1-one-area-could-rewrite-history-after-a-restore) would need the lost coordinator's keys.

**Fix.** A hash commitment needs none. Each `Prepare` has a seal, which is the digest of a secret, and the gateway stores it with the plan. Only the committed version has the secret. A restored coordinator
takes a version that some area has merely prepared only if another shows the secret of that seal, and otherwise waits, as for any contradiction. The seal is not in the `PlanKey`, because an earlier
coordinator drops unknown fields from reports, and keys would then differ.

**Tests.** `TestOneAreaCannotHaveARefusedRunCommitted`, which was an expected failure, `TestAVersionOfWhichOnlyOneAreaHeardIsRecovered`, and `publish/seal_test.go`.

**Cost.** Three new fields on the border, of about 20 bytes each. It holds once the coordinator and at least one honest gateway have been upgraded.

**A second reader** agrees with the argument in (a): for an area that can be relaxed, the multipliers that the promise lets out add up to the same number. That reader made the fix in (b).

**A third reader** cut two of three areas off just after their votes, let the run commit, and restored the coordinator twice from an earlier backup without its archive. That was done with a witness, a voter, the coordinator
or all of them at 5489f1a, with a backup of that build, after a void version, with a held area, with an added area, and with a gateway restored too. The version came back each time. One case waited for ever: a leader of protocol 3 took up a proposal
that one of protocol 4 had stored, and committed it without its secret. A sealed proposal now has a key that the earlier build does not read, so such a leader has the areas prepare again, which costs it a few rounds.
The same case then passed with real processes. `TestAnEarlierBuildFindsNoSealedProposal` failed first. Two tests name the proposal's key, and only that name changed in them.

**A fourth reader** found that the secret counted only if a member showed it. If only an area without a part in the version had heard of it, as one that has left may, the restore waited for ever.
Any area may now show it (`TestAnAreaThatHadNoPartInAVersionCanProveIt`, which failed first).

**A last audit** challenged the argument in (a), since it rested on the multipliers of a relaxation. Whole plans have start-up costs that no multiplier shows, and an area might round or withhold its multipliers. That would not help either.
The least of cost plus multipliers times exports has those exports as its slope, whatever is integral. So tie values alone give the number: `test_exports_alone_give_away_as_much_as_such_a_residual`.
At a real generated area, the exports of 41 whole plans gave 18,900 for a residual that was rounded up to 20,000. Only an area that did not answer prices with its cheapest exports could hide it, and then no schedule would be the cheapest.

**A fifth reader** gave the recovery some 130,000 accounts of a refused run, with every mixture of flags, false secrets and members. One kind got through. The area called its version a *repeat* of another than the last.
A repeat takes no vote, so neither a seal nor a voucher was asked for. That worked if the others were not known to be members, as with a backup from before the first run, and could equally have invented a version.
One area's word for such a repeat is now a contradiction (`TestOneAreaCannotHaveARefusedRunCommittedByCallingItARepeat`, which failed first), and none of the accounts gets through. This was not run with real processes.
An area could still invent a version if nobody could contradict it. That was so if one other area was restored too, and each of the rest was restored, has a new store or was not known to be a member.

**A sixth reader** found that repair sound, and closed most of that remainder with [L19's voucher](l19-one-witness-of-the-first-version.md). It had been asked for only if every other area *denied* the version, and not if one may have forgotten it.
Now, once the last known version has a voucher, an area that alone has the next one must show a voucher for it, and cannot call it a repeat of another version.
`TestOneAreaCannotInventAVersionThatTheOthersMayHaveForgotten` failed first: 16 of its 18 lies got through. A second area's copy or plan still makes up for a voucher (`TestASecondAreaMakesUpForAVoucher`).

**What that cost.** If an earlier release committed the version after a vouched one, and only one area still has it, the restore now waits where it used to go on. Nothing is made void, and the earlier release can finish the restore.
With real processes, the coordinator and both outer gateways of a chain were restored. A version of this build came back at once, also from gateways of 5489f1a, and so did one from a system that only 5489f1a had run.
After a roll-back to 5489f1a or e8838a9 this build waited, and the earlier one then recovered the version. The lies were not told by real processes.

**What is left of (b).** The first version, or one after a version without a voucher, may be an earlier release's. Its only witness then says exactly what an inventor would, so to refuse the one is to refuse the other, and
backups of earlier releases must still be restorable. The same holds if the coordinator has no backup, or if the witness withholds the voucher of the version before, for which another area has only a plan.
`TestOneAreaCannotInventAVersionAfterOneWithoutAVoucher` is expected to fail.

**A seventh reader** looked for an honest restore that this makes wait or lose a version, and found none but the one above. The new conditions only add contradictions, so they make nothing void.
The voucher now also has to match the witness's ties. A run's ties change only with its base version, which is part of a plan's key, so an area stores those that the coordinator vouches for. That was read.
With real processes, the coordinator and one of two gateways were restored twice over, and the other gateway proved an intraday version with a tie's outage, one that went back, and one that held an area
(`test_one_area_can_prove_every_kind_of_version_to_a_restored_coordinator`). With vouchers that leave the ties out, that restore waits. No mixed builds were run.

## Tests that no longer exist

- `test_a_residual_does_not_give_away_the_cost` has given way to `test_a_residual_at_no_price_is_most_of_the_cost`.
- `TestASecondAreaMakesUpForAVoucher`, `TestAnAreaThatHadNoPartInAVersionCanProveIt`, `TestAnEarlierBuildFindsNoSealedProposal`, `TestOneAreaCannotHaveARefusedRunCommittedByCallingItARepeat`, `TestOneAreaCannotInventAVersionAfterOneWithoutAVoucher` and `TestOneAreaCannotInventAVersionThatTheOthersMayHaveForgotten` were removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
