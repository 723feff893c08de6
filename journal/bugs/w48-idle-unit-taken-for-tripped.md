# W48: the validator excused an idle unit as if it had tripped

**State:** fixed.

**How it showed.** In the second reading of [W46](w46-false-bounds-beside-odd-units.md), every commitment of one unit was put to the validator. In intraday runs it accepted some that were cheaper than the proven bound.
They stopped a unit that had been on at 0 MW, with a minimum and a maximum of 0, although it was must-run or within its minimum up time. The built-in solvers make no such plan, but a program's would have passed.

**Cause.** The validator let any unit with a maximum of 0 trip in the first open period. [The rule](../../docs/formats.md#intraday-runs) and the model exempt one that was producing nothing at a minimum of 0.

**Fix.** So does the validator.

**Test.** All four cases of `test_the_validator_excuses_it_only_if_it_has_tripped` fail without the fix.

**Cost.** In a study with times, builds from before W46 made such plans. The validator now rejects them.

**A second reader** found no fault by reading, and reran the test.
