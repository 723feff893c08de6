# W2413 and W2421: `revise --back-to` stated what nobody had said

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** Undoing tomorrow's file recorded its initial state as a measurement for today (W2413). And a later
patch that had a unit off was ignored (W2421).

**Cause.** To pass the check of initial states, the client wrote `"initial_state": "planned"` into the file, where it
stayed. For that word the gateway kept the state of the file in force, whatever its start.

**Fix.** The request says `states_nothing`, and the file's `initial_state` is loaded as it was.

**Test.** `test_going_back_to_a_revision_states_nothing_and_answers_for_no_later_one`.
