# H801: after a lapse, a model that began after the last version was refused

**Found by** the tests of lapses in every format.

**How it showed.** A model file whose `start` lay between the last version's end and the first open period had its runs refused.

**Cause.** A file that begins after a gap is taken to state how the area stands, so the plan was set aside. The model then had no state for its periods that had passed.

**Fix.** A model file leaves to the plan whatever it does not fix, so the gap is always crossed.

**Test.** `test_a_model_files_lake_keeps_its_level_through_those_hours`, and the skipped days of `test_model_lakes.py`.
