# W2115: files of one name in an archive replaced each other

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** An operator vanished. Folders inside a folder were not read at all.

**Cause.** Members were kept by their bare names.

**Fix.** They are kept by their paths, at any depth, and identical ones count once.

**Test.** `test_each_operator_may_have_a_folder_with_files_of_the_same_names` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
