# H393 and H394: a colleague's new grid was taken for an old file

**Found by** an independent test of [the rule of descent](../what-a-folder-descends-from.md), before any release had it.

**How it showed.** A load was refused when a tie's highest limit returned to its usual value. Another was refused because an untouched scenario had "been deleted".

**Cause.** The accepted ties are worked out from the grid and its patches, but their history was read as a file's.

**Fix.** Such a part goes back only if the files behind it have been loaded before too.

**Test.** `test_a_new_grid_may_bring_the_usual_limits_back_but_an_old_one_may_not`.
