# L207: a saved patch was overwritten by the next

- **Found by** an independent test of the clients, and a review.
- **How it showed.** Two patches that `load --replace` replaced were both saved as `revision-1-cold.json`.
- **Cause.** The name had the file's revision, which a patch does not raise, and which repeats after a restore.
- **Fix.** The name has the time and 32 random bits. A colleague's load is now saved too, as are grids and accepted ties.
- **Test.** `test_each_replaced_patch_stays_saved` and `test_safe_habits_need_no_option_and_a_colleagues_files_are_saved` in `tests/cluster/test_load_descent.py`.
