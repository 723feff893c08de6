# H216: no report on the version that a restore had repeated

**Found by** an independent test of the administrator's tools.

**How it showed.** After a restore with void numbers, `report` and `explain` said that the latest version's files were not found, and `diff` that the version before it was not.

**Cause.** An area copied the repeated version's plan, but not its files. `diff` took the latest number less one, which is void.

**Fix.** A repeat gets the files too, and `diff` asks which version came before.

**Tests.** `TestARepeatHasTheSourcesOfItsPlan`, and the end of `test_only_a_person_gives_up_a_version_whose_tie_has_two_new_stores`.
The first was later seen to fail on the commit before the fix.
