# W17: with integer-only engines the stopping test passed too soon

**State:** fixed.

**How it showed.** A schedule shed load beside spare units, and was 1.8 to 6.1% too dear, with most of the run's time unused.

**Cause.** The test passed after three calls, with 300 MW lacking in one hour and its price at 82 where 5,000 was right. It tested the product
of the two residuals, and the dual one alone. Under soft weights both are small whatever the primal residual is.

**Fix.** The primal residual is tested alone too, in each period whose price is still moving one way. There it may be worth 0.05% of the value
traded. The first three calls' prices do not count as a turn. On nine variants of the study, with 30 to 600 MW lacking and calls of 0.1 to 40 s,
the worst schedule is now 0.08% too dear.

**What failed.** To test every period, at 0.2%, gave 0.002% on the first study. But whole units leave a mismatch at any price. On generated
days with all engines at 40 s, five runs took 480 to 720 s and two were refused. Counting turns in the first calls left a lack of 30 MW unseen.

**Test.** `test_engines_go_on_while_the_price_of_a_scarce_hour_is_climbing`. Its case of 30 MW fails on the old code.

**Cost.** On seven generated days with 3 to 6 engines at 40 s, the first agreement took 400 to 560 s where it had taken 280 to 440 s. None was refused, and
they cost up to 0.2% less. The scarce study at 40 s takes 720 s of its 900. Of 26 tiny random studies with engines and a slow area, one more
was refused, with its prices still rising. Of 35 with quick engines, none was.
