# H2952: CGMES files of one hour were refused if their zones differed

**State:** fixed.

**Found by** an independent test of imports, which compared them with those of 33868b8a.

**How it showed.** Belgium's steady state was for `00:30:00Z`, and France's for `01:30:00+01:00`. The import stopped with
"is for another hour". The earlier release imported them.

**Cause.** The check for [several hours](w2116-several-hours.md) compared the times as text.

**Fix.** It compares them in UTC.

**Test.** `test_one_hour_may_be_written_in_two_zones` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
