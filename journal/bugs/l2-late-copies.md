# L2: a delayed copy of a request undid a later change

**State:** fixed.

**How it showed.** The client asks a second replica after 0.5 s. Its first attempt, held up in the network, arrived after
a later change had been confirmed. A tie's new outage vanished, and a limit of 200 MW went back to 400.

**Cause.** The changing calls were safe to repeat at once, but not after another change. Most had no condition at all.

**Fix.** One rule, in `host/once`, through which every changing call of the coordinator and the gateways goes. A group
numbers its answers to such calls, in the same transaction as the change. A request's ticket has the number that its
caller read first, and a random id. The answers since that number show whether a copy was answered, in which case this
one gets the same answer, and whether another request for the same thing came in between, in which case it changes
nothing. Requests that changed nothing, were rejected or had no ticket are numbered too. A restore draws a new era,
which voids the earlier marks. [The API](../../docs/programming.md#repeating-a-request) has the rule as a caller sees it.

A revision for each thing would not have been enough: it does not move for a request that changes nothing, it needs a
tombstone for every deleted scenario, and it repeats after a restore.

Four neighbours were mended too. A copy of a rejected submission could start its run later, so a submission has an `id`
beside its key, under which a rejection is stored. A `DeleteScenario` that was held up after its write refused the runs of a scenario that
had been loaded again. Each copy of a `CreateLogin` made a login, and could push out somebody else's, so the client now
draws the secret. And `tieline outage TIE` sent an empty request if the outage was already recorded.

**Tests.** `TestEveryChangeTakesEffectAtMostOnceAndNeverAfterALaterOne` takes each call through four stories, and fails
for any call in `proto/` that is neither a read, nor tried, nor listed with a reason. `host/once` has the races and the
restores. `tests/cluster/test_late_copies.py` delivers the Python client's own requests late.

**Cost.** Each change takes one more read. A request that changes nothing, or is rejected, now takes a write. A store
holds up to 10,000 answers, and 1,000 digests of logins for each party. Of two simultaneous requests for one thing, the
second now fails and says why. The fields `ticket`, `mark`, `id` and `secret` are new.

**Limits.** The rule holds once the client and every replica of the group have been upgraded. A copy of a rejected
submission is recognised for the next 1,000 rejections, and one of a `CreateLogin` for that party's next 1,000 logins.

**A second reader** had eight writers, each with a thing of its own, send the Python client's requests to three replicas
whose leaders were killed and paused, while copies were repeated, held back and reordered. None of 2,693 confirmed
changes was undone, and no copy of one was rejected. That run and a reading found four gaps, each now fixed with a test:

- Five honest requests were refused, because an overtaken copy that found nothing to change counted as a change in
  between. It no longer does (`TestALateCopyThatFindsNothingToChangeStopsNoLaterRequest`).
- A submission that a full store had turned away could be started by its late copy
  (`TestALateCopyOfASubmissionThatAFullStoreTurnedAwayStartsNoRun`).
- The page drew a new `id` for each try, so a rejection did not hold for an earlier try whose outcome was unknown
  (`test_a_run_that_is_rejected_is_not_started_by_an_earlier_try`).
- A late `ForgetEpoch` could act again if the area came to hold the same epoch once more. It now has a ticket, whose mark
  comes from a gateway's `ListAudit`, and a case in the test of every call.

The same run then refused no honest request in 3,328. Late copies were also tried after a restore of each kind of group, on a
full store, and 9,900 answers after their mark. The planted bug `deleted-scenario-runs`, which was rewritten for this fix,
plants the same fault as before, and the harness caught it.

**A third reader** held back each request of `load`, `revise` and `outage` in turn, ran the command that undoes it, and then delivered the request. That found [L20](l20-late-scenario.md).
If the second command is itself rejected, as `--over` is while no outage has arrived, the held request still takes effect afterwards: nothing was confirmed, and its own outcome was unknown.
