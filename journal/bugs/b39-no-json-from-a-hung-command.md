# B39: a command whose engine hung printed no JSON

**State:** fixed.

**How it showed.** `tieline conform --json` with an engine that hangs in compiled code ended with nothing on standard output. Its status was 1 if the code held the interpreter's lock, and otherwise 124, which no document named.

**The cause.** Both exits of [H8](h8-dead-or-hung-solver.md) bypass the command's handler of errors. In the first no Python can run at all.

**The fix** (`common/last_words.py`). Under `--json`, the trace of where the engine hangs goes through a small second process, which first prints the error. The pipe between them holds one write, so the command cannot end before that is printed.
The second exit now takes the same way, and so has the same trace and status.

**The test.** Both cases of `test_a_command_whose_engine_hangs_has_printed_its_error_as_json_when_it_ends` fail without the fix.

**The cost.** A command that calls an engine under `--json` has one more process. The trace's last line can appear a moment after the command has ended.

**A second reader** read the fix for forks, for a command that is killed, and for a redirected standard output, and found no fault. No new case was run.

**A third reader** ran `conform` and `validate` with their real limits, on engines that hang with and without the lock, and after forking a daemon. Each printed one object and exited with status 1. A command that was killed printed nothing, and left its pipes closed.
But the second process made a sound engine hang, which is [B52](b52-child-that-an-engine-waits-for.md).
