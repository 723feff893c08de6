# W7: a command exited 2 after it had changed something

**State:** fixed.

**How it showed.** A refused `load` had replaced every area's file, or the accepted ties. The next `load` said that all
was up to date.

**Cause.** Any error about input gave status 2, whenever it came. `load` wrote before the coordinator had seen the grid,
and its digest still vouched for the earlier study.

**Fix.** Whatever changes a store, a file or the running nodes notes that in `common/changed.py`, and bad input after
that gives status 4 and says so. That holds for every command. The foreseeable errors are found first: `load`, `up` and
`run --scenario` ask the new call `CheckInput`, which runs the real handler on a store that does not write; an
operator's `load` compares its periods with the latest version's; and `party enrol` and `party sign` check their
folders. A load voids its digest before it writes, so the next one repairs it. `run` no longer deletes a scenario whose
folder has gone, and leaves that to `load` and `up`.

**Test.** `test_a_refused_command_has_changed_nothing` and
`test_a_load_that_fails_midway_says_so_and_the_next_repairs_it` in `tests/cluster/test_loading.py`, and
`test_an_enrolment_that_must_fail_issues_nothing`.

**Cost.** One more call for each load. A coordinator of protocol 3 has no `CheckInput`, so there a refused grid gives
status 4. So does one that `up` can check only after starting the coordinator. A run that an area refuses for its files
still exits 2, and leaves its record of that refusal.

**A second reader** gave about 30 commands bad input, and compared the audit logs, the runs and the files before and after.
Status 2 left nothing but an empty lock file, or the record of a refused run. A file that is too large for its gateway
is found only when it is sent, so that `load` exits 4, and the next repairs it. The changes to `tests/cluster/test_runs.py`
keep every earlier assertion, and add two.

**A third reader** mended that. `load`, `up` and `run --scenario` now check each file's and patch's size with the rest of the
study (`client/sizes.py`, `test_a_file_that_is_too_large_changes_nothing`). Python's compressor is not Go's: on seven kinds of
file Go's gave from 3% less to 5% more. So the command's limit is 6% below the gateway's, and a gateway tries a tighter level
before it refuses (`TestAFileThatIsOnlyJustTooLargeForTheFastestLevelIsTaken`). The cost is that `load` rejects a file of
between 5 and 5.33 MiB when compressed, which it took before.

**A fourth reader** found a status 2 that hid a commit. On a local cluster, a `run --scenario` that was repeated with its key, as one does
after status 4, first loaded the scenario. If that had been removed or spoilt meanwhile it exited 2, although the key's run had committed.
The command now asks for the key first, which takes one more call (`test_the_same_key_follows_its_run_whatever_has_become_of_the_scenario`, which failed first).

**Another reader** gave 48 more command lines to a cluster, and compared the audit logs, the groups' files and the folders after each. Every one that ended with status 2 had left those as they were.
