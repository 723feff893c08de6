# B73: A run could exit 2 without any error

**State:** the missing error is fixed. P30 now states the status, and `test_a_refusal_exits_3_unless_a_file_is_unusable` checks it.

**How it showed.** An independent tester who checked a record against the promises found it. A dispatcher's run was refused because an area's file was unusable. The command exited 2 with nothing on standard error and no `error`, which broke P121.

**Cause.** The error was made only of the details that the command's keys could fetch from the areas, and a dispatcher's fetch none.

**Fix.** Without details, the error is the refusal's reason, which names the area. The tester also asked whether the status should be 3. It stays 2, which scripts rely on to tell a bad file from a missed deadline, and the table of statuses now says so.

**Test.** `test_the_text_of_a_private_error_stays_in_its_area` has three more lines, which failed before the fix.

**Cost.** None.

**A second reader** reran the finder's script. Each of its three runs with an unusable file exited 2, and named the area on standard error and in `error`. The script itself still asks for status 3.
