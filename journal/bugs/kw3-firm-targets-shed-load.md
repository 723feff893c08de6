# KW3: an engine shed load to meet its twin's targets

**State:** that cause is fixed. A first agreement can still be dear for other reasons, with or without a twin, and `--improve-for 0s` publishes it.

**Found by** rehearsals of small studies with twins.

**How it showed.** With `--improve-for 0s`, a tiny study cost several times the least.

**Cause.** The first firm targets had a premium of 200 typical prices, which is more than shedding costs. An engine whose units could not meet one shed load, and so showed no wall.

**Fix.** That premium is 15 typical prices. It still grows tenfold with each full call.

The first agreements of the twins' seeds from 5003 in `tests/differential/lumpy.py`, as far as each build came in the same time:

| | Studies | Shed load needlessly | Over 5% too dear |
|---|---|---|---|
| Before | 59 | 12 | 18 |
| Now | 53 | 5 | 9 |

**Test.** `test_the_first_agreement_with_a_twin_is_nearly_the_cheapest`, which was an expected failure.

**Cost.** Four studies of twelve full-size engines with twins were rehearsed. Their costs moved by under 0.02%. Three took the same time, and a solar day took one more full call: 105 s instead of 61.
