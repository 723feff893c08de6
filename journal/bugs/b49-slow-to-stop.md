# B49: on a busy machine, a worker was slow to stop

**State:** fixed.

**How it showed.** Once every worker loaded its solver for what-ifs at its start ([B23](b23-restarts-under-overload.md)), stopping one took 4 s with two busy programs for each core, and 18 s with eight.
`tieline down` had been made to wait five minutes longer. A worker that had solved a what-if had always had such a solver.

**The cause.** A process that is killed frees its own memory, at its own priority. That is 200 MB, at idle priority. On one processor with four busy programs, such a solver took 5.8 and 7.3 s to end.

**The fix** has two parts.

- The early loading is undone, and so is the longer wait. It saved a first what-if a second or a few, and did not change the verdict of the run that it was meant for. It cost each worker 92 MB, and it delayed each restart by a service manager,
  which waits for all of a worker's processes. And a worker that was interrupted before its foreground solver had loaded did not exit, because a thread waited for that for ever: a lane on its own showed this.
- Whoever stops a worker now frees the memory of a solver at idle priority for it, with `process_mrelease`. The same solver then ended in 0.8 s, in both of two trials.

**The test.** `test_whoever_stops_a_worker_frees_the_memory_of_its_background_solver` fails without the second part. The three tests of the early loading went with it, and the two that it had changed are as they were before.

**The cost.** The first what-if of a worker waits for its solver to load, as it always did. Before Linux 5.15, and under systemd, a worker that has solved a what-if is as slow to stop as it always was. The 18 s are within systemd's default limit of 90 s. This was not run under systemd.

**A second reader** stopped real workers whose solvers for what-ifs were at idle priority or rationed, and busy. No process was left. The test failed beside two busy programs on its processor, because its solver took over two minutes to load at idle priority.
It now makes a loaded solver idle, and passes there. So does B40's test of the pause at idle priority, which took 30 s under load for the same reason. Both were again seen to fail without their fixes. For that to happen every time, the first now holds back the signal with which the solver might end by itself.

**A third reader** finds both changed tests as strict. Each passed beside two busy programs, and failed with its fix taken out.
