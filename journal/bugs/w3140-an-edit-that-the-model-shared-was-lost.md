# W3140: an edit was lost once a model had had the same number

**State:** fixed.

**Found by** looking for W2950's mistake elsewhere.

**How it showed.** A tie was capped at 100 MW. The model derated it to 100 and later returned to 150, and the cap went with it.

**Cause.** The merge takes a value that equals the last import's for the model's.

**Fix.** An import that finds an edit equal to the new model marks the field in its record. [The
decision](../whose-number-it-is.md) has the options.

**Test.** `tests/generate/test_refresh_stories.py`, and `test_an_edit_stays_when_a_model_has_had_its_number` in
`tests/generate/test_import_refresh.py`.

**Cost.** An outage that is entered by hand before the model has it now stays when the model ends it, and is named. That is how
any other edit behaves.
