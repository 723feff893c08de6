# B42: two options were ignored in silence

**State:** fixed.

**How it showed.** `timetable --takes 5m` and `what-ifs --per 1h` exited 0 and changed nothing.

**Cause.** Each is read only beside another option, and its default hid whether it had been given.

**Fix.** Alone, each is bad input.

**Test.** `test_an_option_that_would_be_ignored_is_rejected`, which failed first.

**Cost.** A script that gave one of them to no effect now gets status 2.

**A second reader** saw `--every 1h --takes 5m` rejected, and `--most` alone still mean a day.
