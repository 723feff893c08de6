# W2899: beside a slow area, the caps allow needless shedding

**Found by** an independent test of updates. **State:** open.

**How it showed.** `python -m bench.shedding_rehearsed 29402 1 congested --slow 40` sheds 12 MWh more than a central solve with free levels.

**Cause.** The step with free levels first agrees after 199 s, on a schedule that sheds too much. Branch and price then needs more calls of 40 s than the
deadline has, as in W920, and the last step may shed what that schedule did.

**Tried.** Giving that search 60% of the time in place of 40% gave it four more slow calls. It found nothing cheaper, and the run took 760 s for 598.
