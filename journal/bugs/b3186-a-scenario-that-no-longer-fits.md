# B3186: a revision leaves a scenario that no longer fits

**Found by** an independent test of `revise --back-to`. **State:** open.

**How it shows.** A file went back from 36 periods to 24, under a scenario with 36 numbers. `revise` and `status` said nothing, and the study
that `files` wrote failed `validate` and `load`. A patch that shortens the file does the same.

**Cause.** A revision is not checked against the area's scenarios, and `files` writes them as they are.

**Test.** `test_the_files_can_be_loaded_after_going_back_to_a_shorter_file`.
