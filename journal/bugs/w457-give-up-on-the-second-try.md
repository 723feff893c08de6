# W457: `--give-up` was ignored on the second try

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** All parties were restored, and then the coordinator again with `--give-up 4`. Number 2 was used again.

**Cause.** The option held only if no area was intact, and the first restore had made them all seem so.

**Fix.** The option always holds. A needless one now costs void numbers, at most 10,000.

**Test.** `TestNumbersAreGivenUpEvenIfTheAreasSeemIntact` fails without it. `TestAPersonCanGiveUpNumbersThatNoDiskKnows` no longer demands that the option is ignored.
