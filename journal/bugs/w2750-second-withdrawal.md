# W2750: a second withdrawal was confirmed, and changed nothing

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Two wrong levels were stated, and `null` was given twice. `revise` said "Withdrew" both times, and
the first level still counted.

**Cause.** The second file equalled the first, so it made no revision, and `revise` read the first one's entry in the
log again.

**Fix.** `revise` tells only of a revision that it has made, and warns of a `null` that took nothing. A repeat must take
nothing, since the first may only have lost its reply (W482). To state the earlier measurement again lets the next
`null` take it, and the warning says so. The script that showed the bug expects two nulls to take both, so it still ends
with 1.

**Test.** `test_a_repeated_withdrawal_says_that_it_takes_nothing_and_how_to_go_on`.
