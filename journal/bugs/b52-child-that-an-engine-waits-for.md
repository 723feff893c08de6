# B52: under `--json`, an engine that waited for all its children hung

**State:** fixed.

**How it showed.** It came with the fix of [B39](b39-no-json-from-a-hung-command.md). An engine started a helper, and called `wait` until no child was left. `tieline validate` accepted its study. With `--json`, it said after 20 s that the engine gave no answer, and exited with status 2.

**The cause.** The process that prints a hung command's error was a child of the command, and lives as long as that does.

**The fix** (`common/last_words.py`). It forks once, so that it is no longer the command's child.

**The test.** `test_an_engine_finds_no_child_of_ours_to_wait_for` fails without the fix.

**The cost.** Such a command waits once for a bare interpreter to start. In a container whose first process reaps no orphans, it leaves a zombie.

**A second reader** found no fault, and saw the test fail without the fix. The group that is killed at the end keeps its number for as long as the second process lives. The tests of hung commands passed beside two busy programs.
