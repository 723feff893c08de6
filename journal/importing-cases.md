# What an importer may leave out

## The problem

`import-matpower` dropped three things that MATPOWER's own optimisation uses, and said nothing: the costs of HVDC links, the
limits on angles, and interface limits. A link that cost 35 a MWh was filled to earn 25, and a tie that the case held to 87 MW got 400.
It also repaired contradictions: a minimum above the maximum became the maximum, and a curve that was not convex became the highest of its lines.
Both importers dropped the ties' reactances unless asked, and a line of RTS-GMLC was then loaded to 119%.

The cause was that the reader took the columns that it knew, and nothing said what happened to the rest.

## The rule

We went through MATPOWER's `caseformat`, `makeAang` and its extensions, field by field. Each that bears on a DC dispatch is now imported,
counted in a remark as one of the documented simplifications, or refused with its row. `docs/real-grids.md` has the list.

| Option | Why it lost or won |
|---|---|
| Refuse whatever a study cannot say exactly | Phase shifters would shut out public cases that the manual has always imported. |
| Model a phase shift as a pair of injections | It needs a load that is constant, and a bus's load follows the area's. It becomes possible with load shapes by bus. |
| Refuse every field that we do not know | MATPOWER ignores users' own fields, such as coordinates. We refuse its extensions and those of PowerModels, by name. |
| Always make the user choose `--reactances` | Without a loop among the AC ties, the areas' net exports fix every flow, so there is nothing to choose. We ask only where there is a loop. |

## Measured

We read 279 files: the 198 cases of pglib-opf, MATPOWER's own, and two of its tests. No pglib-opf case is refused by the reader, so the new checks of
convexity (to 0.1% of the range of a curve's costs) and of contradictions cost nothing there. `case8387pegase` is now read. Its generators have no limits, and it ends
with code that a variable of 0 switches off. Of the 31 files that are refused, 25 are distribution feeders with code or
expressions in them, four have no costs, and the two tests have an interface limit and a link with a cost.

Limits on angles now narrow some lines of imported studies, so earlier figures for those studies are not quite comparable.

## A second reader

About 60 edited copies of `case30` and of a case with two buses were imported, and 15 of them were then validated and relaxed. These were wrong, and now have tests:

| Case | What happened |
|---|---|
| A `gen` or `dcline` table that ends before its limits | The missing limits counted as 0, so every generator was dropped, or the link closed, without a remark. |
| A concave cost with a large constant term | It passed, as the tolerance was a share of the largest cost. The study then took its convex hull. |
| One generator, without a limit | It got exactly the peak load, could not hold the reserve, and made the study infeasible. |
| A `PMAX` of 1e9 or 1e20 for "no limit" | The import succeeded, and wrote a study that `validate` refuses. |
| Code after a string with `%` or `#` in it, and code that changes `baseMVA` | It was ignored. |
| Columns of the user's own, or a result that is not called `mpc` | Refused, although MATPOWER reads both. |

The 113 cases of MATPOWER and pglib-opf's typical set that are under 1.5 MB read as before, or are refused as before. Byte order marks, Latin-1 comments, Windows
line ends, negative reactances and costs, solved cases and one-sided limits on a tie's angle were right. The tests that the change replaced are as strict as they were.

The same reading found that a carriage return in a name ended a row of a CSV export, so that the rest of the name became a cell, and could be a formula.
