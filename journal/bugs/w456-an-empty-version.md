# W456: a restore published an empty version

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** With backups from before the first run and `--give-up 3`, every party served a version 5 without flows.

**Cause.** The latest number is never void, so a restore repeats the last known version. With none, it repeated nothing, and readers took that for a schedule.

**Fix.** The record stays, since the next run and the areas' votes count from it. Read by number it is void, and while it is the latest, readers are told that there is no version.
To let the latest be void would have changed the rule by which areas answer alone. It costs one more key in some reads, and one more read when a run is refused on arrival.
The metrics still show the number.

**Test.** `TestARestoreThatKnowsNoVersionPublishesNone` fails without it. The simulator's audit had an exception for such a version, which is gone. Its readers can see a version that no area has, unlike real ones, so it now accepts
"no version" where every number that was seen is void. `TestAnAreaOutsideTheGridDoesNotHideAVersionInDoubt` expected the empty version, and now checks the void and the next number. The original case needed a `--timeout`, since its follower now waits.
