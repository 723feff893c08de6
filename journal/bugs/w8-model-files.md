# W8: a model file was read as another model

**State:** fixed, as far as a file shows what its author meant.

**How it showed.** `gas - link - 90 = 0` lost its 90. An MPS file that maximised was minimised. One series served two ties, so the area exported
twice what it made. The check of a plan uses the same matrix, and passed all three.

**Cause.** HiGHS read the files, and we looked only for its errors. Heeding its warnings would not have been enough, since it passes over
`OBJSENSE MAXIMIZE` and PuLP's comment in silence.

**Fix.** `adapter/model_file` has small, strict readers of both formats. They move a constant to the right, add up repeated terms in an LP file,
and let a later bound narrow an earlier one, so `FX` after `BV` fixes the binary. They reject anything that they do not understand or that readers
differ on, and name the line. Two ties cannot share a series, nor two variables a period of one.

**Tests.** `tests/adapter/test_model_reading.py`, and `test_a_bad_file_names_its_field`.

**Cost.** Some files that were accepted are now rejected: names with spaces, comments in the style of C, and integers without a bound in an MPS file.

**A second reader** wrote 70 random models with each of Gurobi, CPLEX, DOcplex, Pyomo and two releases of PuLP, and five with linopy, in both formats, and compared our readers with HiGHS's, and with Gurobi's where they differed.
Some 160 variations were also written by hand. These were misread: a misspelt heading after `General`, which became a variable; names in CPLEX's Latin-1, which could merge in an MPS file; a constraint without
variables before one without a name; and terms after a comment that seemed closed. These were rejected without need: names with `/` or `;`, lazy constraints and user cuts, the heading `Int`, an empty `SOS` section, `$` comments,
and an ordinary comment that began with "sense:". All are mended, with tests that failed first. A misspelt name under `Bounds` is still a new variable, as for HiGHS, since writers list unused variables there.
An LP file of 24 MB takes 12 s to read, once in each process. The changed message in `test_model_file.py` is as strict.

**A third reader** gave the LP reader 34 more odd sections, names and constraints, and found nothing to mend. A misspelt heading that has a digit in it, after `General`, still passes for an unused variable.

**A fourth reader** found that a series whose period was misread, such as `coal_3_1` for unit 1 in period 3, passed if most of the balance was named otherwise.
An intraday run then fixed its future at the published values: 5,400 was given for an optimum of 1,600, and a lower demand had no plan at all. Such a file is now rejected
if another number in the series' names follows the periods of its balances (two cases of `test_a_bad_file_names_its_field`, which failed first).
The cost is that a file which only day-ahead runs used must now be named rightly too. A misnamed series that is in no row with the exports cannot be told from
variables of the initial state with any certainty, so there the documented rule for names is all that holds.

**A fifth reader** found that this check rejected three valid models, in which a unit's number happened to be a period's: a start's output in later periods, a cascade of dams, and two contracts without a period
(`test_a_units_number_may_happen_to_be_a_periods`). It is replaced by `misnumbered.py`, which dates the variables outwards from the exports, row by row, and rejects a family of names only if another of its numbers follows those dates in over
three quarters of its members. That also finds a misnamed commitment, store or start, which are in no row with the exports (four more cases of `test_a_bad_file_names_its_field`). All seven failed first.
Of 400 random, rightly named models of unit commitment with lags, the new check rejected none. Of 200 with one misnamed series, it missed three. It takes 0.4 s for 87,000 variables.

**A series that is only in a budget** has no date from its rows. It is now rejected if its names run through the periods at another place than the one that was read, and one row adds up three or more of them.
If a period was read from the names, the other place must match over three quarters of the periods, and the place that was read must not. If none was read, as in `delivery_t3`, it must match all of them, and there must be six or more.
The seven cases of `test_a_misnamed_series_that_is_only_in_a_budget_is_rejected` failed first. `test_a_budget_may_have_as_many_contracts_as_there_are_periods` has six honest neighbours.
Files that PyPSA and 13 of Egret's formulations wrote, with as many units as periods, all pass under a pattern that fits their names. The cost is that eight contracts which are only in a budget, in a model of eight periods, must not be numbered just as the periods are.
The error says so. What is left has the same text as an honest file: `delivery_3_1` with as many contracts as periods, or in only a few of the periods. There the documented rule for names decides.

**A sixth reader** found that a model with a `start` was rejected for a horizon shorter than itself, if it pairs each stop with later starts, as Egret's default formulation does. The check saw only the horizon's periods,
so a start beyond them had no date. It now judges the whole model, and gives the same verdict for every horizon (`test_a_longer_model_serves_every_horizon_though_it_pairs_stops_with_starts`, of which four cases failed first).
Over whole models it wrongly rejected none of the files that Egret's formulations and PyPSA wrote, nor of 2,500 random ones with lags, cascades, cyclic stores and as many units as periods.

**A seventh reader** gave ten models of eight periods a `start`, and every horizon from one period to eight. The six that were rightly named always passed, and the four that were not were always rejected. The review's three scripts pass.

**An eighth reader** tried twelve budgets. Five that keep the rule for names were rejected, such as seven contracts with deliveries in six of eight periods, and only renaming the variables helped. Each has the text of a misnamed series too,
so the error stays, but now the author can answer it: a family whose first word is in `period_pattern`, if only as a comment, is taken as read (`test_a_pattern_that_names_a_family_settles_where_its_period_is`, which failed first).

**Why the rest has no fix.** Take eight contracts in eight periods, which are only in a budget. One author writes `delivery_{contract}_{period}`, as documented, and another `delivery_{period}_{contract}`. Their files are the same, byte for byte, and so are their area files.
Any check gives both the same verdict, and no reading can suit both. The plan is right for the model that the file states under the documented rule, so no promise is broken. To reject it would refuse every rightly named model in which two dimensions have the same size.

**A ninth reader** found that any letters in the pattern settled a family. So `[a-z]`, `(?P<t>` and `(?x)` let misnamed series called `z`, `P` and `x` through, and `(?#fuel)` settled every family whose name began so.
Now only a comment with all of the family's words does (`test_a_misnamed_series_is_not_settled_by_chance`). The error gives the whole pattern, since a file that relies on the default had none to add the comment to
(`test_the_error_gives_the_whole_pattern_to_a_file_that_has_none`). Both failed first. One case of the earlier test now writes `(?#excess_unit)` for `(?#excess)`.

**A tenth reader** judged that changed case to be as strict: its model and both assertions are the same, and only the comment has the form that is now documented.
That a part of a family's name no longer settles it has its own case in `test_a_misnamed_series_is_not_settled_by_chance`.
