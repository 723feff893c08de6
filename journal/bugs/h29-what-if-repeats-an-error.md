# H29: a worker gave a what-if's call the same error for ever

**State:** fixed.

**How it showed.** In a trial of [H28](h28-solver-hangs-while-loading.md), a real worker killed its solver for what-ifs, which hung in an import. It never started another. Each time that the scripted gateway gave it the job again,
it logged the old error, until the trial ended. In a real cluster, killing such a solver while it loaded gave that error about 60 times in 6 s, in both of two trials, before the what-if went on. We did not establish what ended it there.

**The cause.** A worker keeps a what-if's call, so that one which is pre-empted loses nothing. It also kept a call that had ended with an error. A failure to read the inputs takes the same way. The code was the same at 5489f1a.

**The fix** (`Worker._do`). Such a call is forgotten, as one for a publishing run always was. The cluster's log then had the error once. The first trial then had its answer after 68 s.

**The test.** `test_a_what_if_is_tried_anew_if_its_solver_died_while_loading` fails without the fix.

**The cost.** A solver for what-ifs that can never load is started again and again, as the foreground's is.

**A second reader** found no fault in the fix. Its test had a second in which to find the solver before that was replaced as starved. It now has no such limit, and was again seen to fail without the fix.
