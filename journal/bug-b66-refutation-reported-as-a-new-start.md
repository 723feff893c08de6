# B66: A run that refuted its prices was reported to have started over

**State:** fixed.

**How it showed.** `make faults-slow` at c44aef1c broke *resumes* ([P66](../tests/faults/PROMISE-LIST.md)). One run of 456 went from the confirm stage in round 62 back to the price stage, and kept its warm start. It committed 23 s later.

**Cause.** Since [W17's fix](bug-w17-engines-stop-too-soon.md), a run whose first agreement is far too dear takes up its prices again. It did so through the code for a lost state, which forgets that there has been an attempt.
So its progress showed the price stage, which the API keeps for a run that has lost its work or given up its warm start. Every other return to the prices after an attempt is reported as the fix stage.

That this is what happened in that run is inferred, since its trace was not read. It had an area with a stand-in, and went back at the moment when confirming ended. No area had been asked for a state that was old enough to have expired.
A gateway's leader had handed over two seconds earlier, but its successor had since served the run three times.

**Fix.** A run that goes back to pricing by its own choice is reported as in the fix stage. That holds for a change of the money scale too. A run that then loses a state is still reported as pricing, so the check sees as much as before.
The trace still shows these rounds as pricing. The check was not changed.

**Test.** Both cases of `test_a_run_that_refutes_its_prices_is_not_reported_to_have_started_over` fail without the fix.

**Cost.** One more field in a checkpoint, which an earlier build ignores.
