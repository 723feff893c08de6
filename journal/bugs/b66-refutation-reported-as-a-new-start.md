# B66: A run that refuted its prices was reported to have started over

**State:** fixed.

**How it showed.** `make faults-slow` at c44aef1c broke *resumes* ([P66](../../tests/faults/PROMISE-LIST.md)). One run of 456 went from the confirm stage in round 62 back to the price stage, and kept its warm start. It committed 23 s later.

**Cause.** Since [W17's fix](w17-engines-stop-too-soon.md), a run whose first agreement is far too dear takes up its prices again. It did so through the code for a lost state, which forgets that there has been an attempt.
So its progress showed the price stage, which the API keeps for a run that has lost its work or given up its warm start. Every other return to the prices after an attempt is reported as the fix stage.

That run's trace, read from a copy of a coordinator's database, shows that it refuted its prices and lost no state, although a gateway's leader had handed over two seconds earlier.

- The gap of 26,100 that the base version's flows had in round 9 is still shown in rounds 63 to 67, after the return to pricing. Starting over discards the best agreement, and of its causes only a refutation puts the base version's flows back.
- Round 62 ended on a confirmation by northmarch, which its worker's log shows as done and which was counted as a solve. A lost state is not counted. The area whose gateway changed its leader, corran-coast, ran no job in rounds 61 and 62.

**Fix.** A run that goes back to pricing by its own choice is reported as in the fix stage. That holds for a change of the money scale too. A run that then loses a state is still reported as pricing, so the check sees as much as before.
The trace still shows these rounds as pricing. The check was not changed.

**Test.** Both cases of `test_a_run_that_refutes_its_prices_is_not_reported_to_have_started_over` fail without the fix.

**Cost.** One more field in a checkpoint, which an earlier build ignores.

**Second reading.** No fault was found. Both cases of the test were seen to fail with the change to the method undone, and to pass with it. The rest comes from reading the code.

- `reprice` needs a main branch that has a stage. Whatever stops the main branch stops the side branches before they take another step, so none of them can refute the prices after that.
- The mark is saved with the rest of the state. An earlier build's checkpoint lacks it, so such a run is reported as before.
- Every start-over for a lost state clears the mark, and a run that begins again without its checkpoint has none. So *resumes* still sees both. It now also sees a state that is lost during the repeated pricing, which it could not before.
- A run that gives up its warm start while it has the mark stays in the fix stage, although the API's comment on `warm` says that it returns to the price stage. The check allows either.

The fault run itself was not repeated for this reading.

## Tests that no longer exist

- `test_a_run_that_refutes_its_prices_is_not_reported_to_have_started_over` was removed in e5ebefe1.
