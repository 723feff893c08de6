"""An area whose model is an MPS or LP file. docs/solvers.md is the guide.

The file. An LP file is in CPLEX's format. An MPS file is fixed or free, with no spaces in its
names, and maximises if `OBJSENSE` or PuLP's `*SENSE:Maximize` says so. A constant in the objective
is ignored, and lazy constraints and user cuts count as ordinary ones. To get the real names, use
`symbolic_solver_labels` in Pyomo, or `explicit_coordinate_names` in linopy. The model is embedded
in the area's file, and counts towards its size. A scenario's own model goes beside its patch, which
names it as `model_file`. A model whose integers are all binary is relaxed like any `Solver`. Any
other is given bids.

The check. A plan must keep each bound and row to within 0.005, or proportionally less in a row
whose coefficients are all below 1. A big M is tightened to what the other variables' bounds allow.
Its row is rejected if it is then still a million times their coefficients for a MW.

An objective that is only a total, as GAMS writes it, counts as the costs that its equation adds up.

Periods. Their numbers can start anywhere. `period_pattern` is a regular expression whose first
group finds the number in a name. The file is rejected if the constraints on the exports, or those
that they lead to, contradict that numbering. It is also rejected if a budget adds up variables that
run through the periods at another place in their names. If those numbers are not periods, end the
pattern with a comment that has the names' words, such as `(?#fuel_delivery)`. A variable that
spans several periods, such as an hour's status, needs the number of its last.

Intraday runs. Constraints on past variables alone are dropped, and a variable without a period is
optimised again. A variable that the model lacked when a period was planned counts as zero there.
That would empty a store that is added, comes back or is renamed, so a run that needs such a level
is refused. Give the level as a number in the first open period's constraint. Without `stores`,
every series that could be a level counts as one, so list them even as `[]`. To take a store out for
a while, bound its flows and keep its variables.

Final levels. In a run that continues a version, a limit of one of the `stores` gives way as
docs/formats.md says, if it is tighter than those of the periods on either side. That needs one row
from each level to the next, and equations that convert its flows to MW.

New days. A model without a `start` begins again at midnight. Each variable before its first period,
such as `lake_0` before periods 1 to 24, then takes the published value of its series at that time.
So does one without a number, such as `coal_init`, if it stands where the next period's row has that
series. If no row shows what it stands for, the run is refused. Write a unit's initial state as such
variables, since a number is the same on every day, and Pyomo writes a fixed variable as a number.
Give an opening its number if later periods' limits use it too, other than as a capacity. An output
that the model opens at 0, and whose maximum is 0 in every period, has tripped: no ramp leads down
to that. For a shorter trip, leave out the first period's ramp.
With a `start` only a level is taken over, unless the model fixes it. Before a series that begins at
0, `coal(_1)` or `coal__1` counts as number -1, as Pyomo and PuLP write it. So it does wherever its
rows count down as the periods go on. A roll is refused if a row reaches back more than a horizon.

If a store opens at a constant, that includes the first period's inflow. Say how much that is, as in
`"first_inflows": {"lake_{t}": 20}`, and the store goes on from its published level. Otherwise the
run is refused, unless the constant is that level, or that and an inflow which all periods share.

Longer models. With a `start`, a model must reach the end of the horizon, and may go beyond it.
Those later periods cost nothing and trade freely, but their constraints hold, so today's plan never
makes them impossible. Each of their variables is a series of its own in the plan. So, under
`history/`, is each past variable in a constraint that still binds, such as a budget for the week.
"""
