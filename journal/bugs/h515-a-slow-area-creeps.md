# H515: a linear study beside a slow area crept until its deadline

**State:** fixed.

**Found by** the differential check, in seeds 25 and 97 of its first 155.

**How it showed.** The slow area moved 0.1 MW in each of 17 calls, with 12 MW to go.

**Cause.** Its terms have the other areas' weights, which had grown while they were short. A failed stopping test softens those, but not one that sends for another plan, and here every test did.

**Fix.** After four slow calls, those soften the weights too. Seed 25 then reaches the optimum after 496 s.
In 2,200 modelled days on unseen seeds, this and [KH9's fix](kh9-shared-limits-beside-a-slow-area.md) made three first agreements over 0.2% dearer, and two cheaper.

**Test.** A case of `test_the_first_attempt_reaches_the_optimum`, which was refused before.
