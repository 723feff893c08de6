# H1701 and W1700: a tiny engine's plans swung until the time was gone

**Found by** the differential check, on seeds 820014 and 820222. **State:** fixed.

**How it showed.** Beside an engine at 40 s a call, a study of twelve periods was refused. Beside one at 4 s, another priced for 320 s, and was published about 6% too dear.

**Cause.** From the sixth call, the first engine's plans swung by a whole unit in two periods, and no price could end that. Pricing took them for swinging only after 40 calls.
Up to ten periods a proof takes its place, and beyond them nothing did.

**Fix.** In a study that can be swept, eight calls show swinging. A lack that lasts still holds pricing up. With thirteen calls, the first study was still refused.
It is now 1.4% too dear. With [the changes to windows](../what-a-window-spends.md), the second is 0.08% too dear.

**Test.** `test_a_slow_engine_whose_plans_swing_is_priced_in_time`, and the long `test_so_is_one_whose_windows_are_hard`.

**Cost.** Such an agreement needs an attempt to better it before it is published. In five unseen studies beside an engine at 40 s, that refused none.
