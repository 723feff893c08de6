# W2872: a CGMES file with a blank in its name was not read

**State:** fixed.

**Found by** the import's own check, on public files.

**How it showed.** ENTSO-E's Svedala grid had no bus. Beside a neighbour's files, such an operator vanishes without a
word.

**Cause.** pypowsybl reads nothing from such a file.

**Fix.** The files are handed over under plain names. CGMES 3's boundary files, one for each border, now get the names
and the profile by which the library knows a boundary set. It used to refuse them.

**Test.** `test_a_cgmes_file_may_have_a_blank_in_its_name` in `tests/generate/test_import_accounts.py`. The boundary
files were tried only on ENTSO-E's ReliCap grid.

**Cost.** None.
