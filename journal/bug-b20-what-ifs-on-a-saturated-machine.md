# B20: What-ifs starve on a saturated machine

**State:** open. No fix has been tried.

**How it showed.** In three [fault runs](promise-checks.md) on three or four cores, what-ifs missed long deadlines while versions went on being committed.
In one, six what-ifs made 10 to 17 rounds in ten minutes. The same kinds of run kept every promise on six cores.

**The likely cause.** A what-if's solver has Linux's lowest priority. So its share of a worker ([B6](bug-b6-what-ifs-without-a-seat.md)) gives it a turn, but no processor
while other solvers on the machine want one. The test below shows that mechanism. No witness showed it in those runs.

**A fix to try.** A process cannot raise its priority again, so during the what-ifs' second the worker would have to use a solver at the ordinary priority.

**The test.** `test_a_what_if_gets_its_share_of_a_processor_that_another_solver_keeps_busy` is expected to fail.
