# S498: the coordinator can tell when an area's page is open

**State:** open. A fixed pace was tried for its cost, and not kept.

**Found by** the authors of [KW12's fix](kw12-what-an-areas-page-missed.md), which caused it.

**How it showed.** The coordinator counts no call of `Review` until a page asks the gateway. That call and `ListReached` carry the number of the version on show, and nothing else.

**Cause.** A gateway fetches [the news](../news-for-an-areas-page.md) on demand.

**A way out.** Every replica of every gateway could ask for the news at a fixed pace, for ever. That alone hides nothing, since a page also asks which limits its version has reached.
Those would have to come with each version, and be stored and archived with it. That is a new format, and the versions that exist would still show.

There is a third path. With a standing vote, each read of the latest version asks a majority of the coordinator, and a page reads it all the time. Nothing is hidden until all three have a fixed pace.

**Tried.** Each replica made the calls on a timer and threw the answers away. Six areas, 15 ties, 96 periods (seed 155001), three replicas in each group, one version and no run, on two cores. Each figure is the daemons' processor time over 12 s, in two alternating passes.

| Cores while idle | Coordinator | Gateways |
|---|---|---|
| Today | 0.047, 0.048 | 0.163, 0.157 |
| The news every 2 s | 0.097, 0.104 | 0.162, 0.164 |
| And a majority's latest version twice a second | 0.209, 0.222 | 0.192, 0.203 |

That doubles the idle cost, after [much work](../the-cost-of-a-call.md) had cut it by 15%. It would also add up to half a second to those reads. The reached limits were not tried.

**What might work.** The probes already cross at a fixed pace, on lasting streams. Each reply could carry the coordinator's latest version and a stamp of its public state, from one read that all areas share.
A replica would fetch the news only when the stamp changes, which the coordinator knows anyway. A read of the latest version would wait for the next replies of a majority. The reached limits would still have to be stored with each version.

**Test.** `TestTheCoordinatorCannotTellThatAnAreasPageIsOpen` is expected to fail.
