# W8: a model file was read as another model

**State:** fixed.

**How it showed.** `gas - link - 90 = 0` lost its 90. An MPS file that maximised was minimised. One series served two ties, so the area exported
twice what it made. The check of a plan uses the same matrix, and passed all three.

**Cause.** HiGHS read the files, and we looked only for its errors. Heeding its warnings would not have been enough, since it passes over
`OBJSENSE MAXIMIZE` and PuLP's comment in silence.

**Fix.** `adapter/model_file` has small, strict readers of both formats. They move a constant to the right, add up repeated terms in an LP file,
and let a later bound narrow an earlier one, so `FX` after `BV` fixes the binary. They reject anything that they do not understand or that readers
differ on, and name the line. Two ties cannot share a series, nor two variables a period of one.

**Tests.** `tests/adapter/test_model_reading.py`, and `test_a_bad_file_names_its_field`.

**Cost.** Some files that were accepted are now rejected: names with spaces, comments in the style of C, and integers without a bound in an MPS file.
