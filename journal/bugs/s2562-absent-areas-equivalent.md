# S2562: An absent area's equivalent was sent in a run to which it had not consented

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** An area consented only in a scenario. Once it was absent, a run without that scenario made its
equivalent.

**Cause.** The coordinator takes a frozen area's consent from the run that made the version. Only the gateway knows
whether that came from the file or from a patch.

**Fix.** The gateway offers no standing vote if only the patch gives the consent. A held area's gateway already compares
the files, and new files end the vote of an area with loop flows. Having the coordinator compare scenarios was rejected:
it would refuse what-ifs during every absence of an area that had consented in its file.

**Test.** `TestNoStandingVoteRestsOnAScenariosConsentToAnEquivalent`.

**Cost.** Such an area cannot be absent after such a version.
