# H2122: an archive with `./` in its names gave a traceback

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A raw `KeyError`.

**Cause.** A member was read by its normalised name.

**Fix.** It is read by its own entry.

**Test.** `test_each_operator_may_have_a_folder_with_files_of_the_same_names` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
