# H2872: CGMES 3 with a boundary file for each border was refused

**State:** fixed.

**Found by** importing public files.

**How it showed.** Each operator's model of ENTSO-E's ReliCap grid ended with a duplicate key.

**Cause.** Those files have the plain equipment profile and one authority, so pypowsybl took them for one operator's
models. We also blamed a blank in a file's name for another refusal, which was wrong: that folder had a boundary set of
another version.

**Fix.** A file of that profile without terminals is handed over with the name and the profile of a boundary set.

**Test.** `test_cgmes_3_may_have_a_boundary_file_for_each_border` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
