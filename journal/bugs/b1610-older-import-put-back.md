# B1610: an older import that was put back stayed

**State:** fixed.

**Found by** following the pilot's guide.

**How it showed.** After `files --overwrite` had replaced an import that was never loaded, importing again kept the
older network.

**Cause.** By their values, an older import and an operator's edit are the same.

**Fix.** An area's file has a digest of its import in `x-import`, which the service keeps. The folder keeps five earlier
records for each area, and merges from the one that the file names. Dropping the record instead
would have lost a derating that was loaded as a patch.

**Test.** `test_an_older_network_that_is_put_back_follows_the_model_again` and
`test_an_edit_back_to_an_older_imports_value_stays_and_is_named` in `tests/generate/test_import_network.py`.

**Cost.** Up to five more copies of each area's network in `.imported`. At first an older grid was known only by the areas' files, which left
[W2867](w2867-dead-ends-and-an-older-grid.md).
