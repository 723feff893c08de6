# W2728: `Client.run` took a start without a zone for UTC

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** The horizon rolled to it, where the command and every other call reject such a time.

**Cause.** `run` was older than the checks of arguments, and did not use them.

**Fix.** It does.

**Test.** `test_a_run_names_an_argument_of_the_wrong_kind`.
