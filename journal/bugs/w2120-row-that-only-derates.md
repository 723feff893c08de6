# W2120: a row that only lowered `max_mw` was skipped

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** The unit kept 500 MW for 200, without a word.

**Cause.** Any row with only the three prefilled columns counted as untouched, whatever their values.

**Fix.** Such a row is skipped only if its numbers are the model's, or those that a template gave it, which
`.imported/templates.json` records. Otherwise it is refused for the columns that it lacks, since a row is a unit's whole
data.

**Test.** A case of `test_a_bad_table_is_named_and_changes_nothing`, and
`test_an_untouched_row_of_an_older_models_template_is_skipped`, in `tests/generate/test_import_network.py`.

**Cost.** An untouched row of an earlier release's template is refused if the model has since changed that unit's size.
