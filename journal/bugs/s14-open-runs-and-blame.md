# S14: an open run kept withdrawn limits, and huge multipliers got an honest area blamed

**State:** fixed.

**Withdrawn limits.** A run kept the limits that it began with for as long as the coordinator left it open, so a
dishonest coordinator could go on probing a tie that the operator had narrowed or removed. A run now keeps them only
until it is 15 minutes old. From then on the gateway compares each order with what is accepted at that moment. Declining
at once would have broken the documented rule that narrowing a tie does not disturb a run that is under way.
`TestARunThatIsKeptOpenLosesTheLimitsThatWereWithdrawn` in `internal/testonly/hostile` shows it. It costs one read for
each order of a run that is over 15 minutes old, and such a run is declined if its limits are withdrawn.

**Blame.** One area's multipliers become the others' terms. At prices of 1e16, the built-in solver in a generated area
of about ten units answered with a residual of 5e18, which the coordinator rejects, so the refusal named the honest
area. The run now keeps, for each area, the product of the factors by which its answers outbid its tasks. If an area
fails on a task with prices of 1e10 or more, and another has raised the prices a thousand times more than it has, the
refusal names that other one. `TestHugeMultipliersAreBlamedOnTheAreaThatSentThem` in the same package shows it. A
checkpoint has one more field, which older builds ignore. An operator's own solver that fails at prices below 1e10 is
still taken to be at fault.

**A second reader** found that a run which was kept open also kept `share_offers` and `share_market_flows` after the
operator had withdrawn them, and that an open what-if outlived `tieline what-ifs --refuse`. All three now end with the
limits (`TestARunThatIsKeptOpenLosesTheConsentThatWasWithdrawn`), at the cost of one more read of a consenting area's
file for each order of an old run. The 15 minutes stay: a gateway cannot tell a probe from an honest run that was under
way when a tie was narrowed, and that run is promised its limits. Two attempts to run up an honest neighbour's account
by bidding low came to nothing, since the prices then settled at the honest area's.

**A third reader** found a way round the withdrawal. A worker keeps a run's model under the name of its inputs, which had only the run, the base version and the held areas.
So a coordinator could show a narrowed brief, which is admitted, and go on being answered from the model with the withdrawn limits. The name now has a digest of the whole brief
(`TestAWorkerGetsNewInputsWhenABriefIsNarrowed`, which failed first; the attack was not run against a real worker). It costs two digests of the brief for each task, and a gateway whose leadership
passes between an earlier build and this one solves its open tasks again. `TestABriefThatIsWidenedInMidRunNeverReachesAWorker` now works the name out, and has one more assertion.

**Another reader** finds the changed `TestABriefThatIsWidenedInMidRunNeverReachesAWorker` as strict as before: it still reads the inputs under the accepted name and checks their limits, and now also asks under the widened one.
The worker's other cache of models compares the whole brief too.

**A last audit** kept a run open at a real gateway whose operator narrowed a tie from 350 MW to 5 and withdrew `share_offers`. A new run was declined at once. The gateway was killed and restarted after ten minutes.
After 905 s the wide brief was declined, also after a narrow one had been answered, and there were no more offers.

**A fifth reader** attacked the blame with stand-in areas: a huge multiplier once, always, in one period or just before a lost state, at each of the first 14 calls, among two areas and three. Each refusal named the liar.
But the accounts began at zero in each run, while the prices came from the version before. An area that raised them 20 or 300 times in each run had its honest neighbour named.
The warm start now has the accounts too (`TestPricesThatWereRaisedOverSeveralRunsAreBlamedOnTheAreaThatRaisedThem`, which failed first). A run takes over only as much of them as explains prices above 1e7,
so nothing changes at lower prices. That costs one number for each area in each version. A version that an earlier build made has no accounts.

**A sixth reader** could not break that. A stand-in area raised the prices by 1.5 to a million times in each run, with and without an ordinary price in every third run, from either end or the middle of a chain.
All 36 refusals named it, after up to 62 runs. The new field is one that an earlier build's decoder skips, which was read and not run.
