# H541: pricing can still stall where shared limits meet slow ramps

**State:** open.

**Found by** an independent test of [H535's fix](bug-h535-a-limit-keeps-its-price.md).

**How it showed.** Of 21 feasible studies with flat costs, three were refused at 15 s. One of them had taken 47 rounds at 2311b5bf. Now its mismatch swung between 0.4 and 1.3 MW for 1,500 rounds.

**Cause.** It has not been traced, nor has H535's fix been isolated as the cause of that one.

**Fix.** None has been tried. H535's fix stays, since seven of the same studies were refused without it.

**Test.** `test_pricing_ends_where_shared_limits_meet_slow_ramps`.
