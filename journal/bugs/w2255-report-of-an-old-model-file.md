# W2255: the upgrade turned a model file's gain into a loss

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** For a version after a roll, 01ec76e4 reported a gain of 3. After the upgrade it was -3,846.

**Cause.** The stored file has no `stores` or `carried`, so the solve without ties opened the lake at the model's own
first level.

**Fix.** If a stored plan does not fit its file, the solve without ties takes the rows and bounds as that plan had them,
as explanations already did.

**Test.** `test_a_stored_version_would_have_gone_alone_from_the_level_that_it_took_over`.

**Cost.** `check` still asks for those statements in the files that `files --version` writes for such a version, which is known issue B2781.
