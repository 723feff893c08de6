# W65: An area that was expelled while it was switched off gave an old version as the latest as it started

**State:** fixed. An area that is cut off as it starts still cannot know, which is [W13](w13-returned-and-expelled-areas.md).

**How it showed.** An independent tester of the operator's tools stopped a gateway of three, expelled its area and committed another version. When the replicas started with their links up,
they gave the old version as the latest for up to about a second, in four runs of four.

**Cause.** A member answers alone from the moment that its store serves. It ceased to be one only after its leader's stream had been refused, and the leader had stored that.

**Fix.** Every replica already probes the coordinator. After its start, a replica now answers alone only once a probe has been answered, or after a second with neither an answer nor a refusal of its certificate.
After a refusal it asks the coordinator, until a probe is answered. This is kept in memory, so a replica whose own certificate is at fault changes nothing for the others.

**Test.** `TestAMemberThatHasJustStartedAnswersAloneUnlessTheCoordinatorRefusesIt`, on a simulated clock, fails if the area does not heed the probes. The tester's case gave no old answer in three runs.

**Cost.** A replica that starts while the coordinator is out of reach gives its first answer about the latest version up to a second later. A refusal that takes longer than that to arrive is treated as a cut until it does.

**A second reader** restarted a gateway of three, at once and replica by replica, while the coordinator was paused, and at once while it was dead. Each replica gave the right version within 2 s of its start. An expelled area gave no old answer as it started,
even beside a replica of the coordinator that had missed the expulsion. A short fault run with cuts, blackouts and a restore kept every promise, and the new test passed 6,000 times. But the fix covers only a start: **a gateway that was paused**
while its area was expelled gave the old version for up to 0.2 s after it resumed, in four runs of four. That is left as a part of W13.
