# KW1: an absent area's private plan changed kept periods

**Found by** an independent record of clients' requests, whose check was then loosened.

**How it showed.** A missed version got the whole private plan, even in the periods that its run kept. Two clocks decided which plan that was.

**Cause.** A plan had room for one past only, and the change was dated by the gateway's clock.

**Fix.** The plan keeps the published past, and states the true one under `followed`. Changes are dated in the coordinator's time. See [the design](../frozen-plans.md).

**Tests.** `TestAMissedVersionKeepsThePublishedPastAndStatesTheTrueOne`, `TestWhichPlanAMissedVersionGetsDoesNotDependOnTheAreasClocks` and `test_an_absent_area_keeps_the_past_and_is_judged_from_what_it_followed`.
