"""Prints a lower bound on what a study costs if no tie carries anything. See README.md."""

import argparse
import json
from dataclasses import replace
from pathlib import Path

import numpy as np
from tieline.area.build import study_problem
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import FREE, prices_only
from tieline.study import load_study

SHORTFALL_IN_TYPICAL_PRICES = 1000
NO_SHORTFALL_MW = 0.01


def cost_alone(problem: AreaProblem) -> float | None:
    """Return the relaxation's cost with no ties, or None if the area cannot go alone."""
    shortfall_price = SHORTFALL_IN_TYPICAL_PRICES * (typical_price(problem.units) or 1)
    solution = ColumnRelaxation(replace(problem, ties=())).solve(
        prices_only(np.zeros((0, problem.periods)), shortfall_price),
        np.full((len(problem.units), problem.periods), FREE, np.int8),
    )
    return solution.cost if solution.shortfall_mw.max() < NO_SHORTFALL_MW else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    study = load_study(parser.parse_args().study)
    costs = {area: cost_alone(study_problem(study, area)) for area in study.areas}
    dependent = [area for area, cost in costs.items() if cost is None]
    # Any price for unserved load would swell the gain from trade, and so flatter every method.
    total = None if dependent else sum(cost or 0 for cost in costs.values())
    print(json.dumps({"cost_alone": total, "cannot_go_alone": dependent}))


if __name__ == "__main__":
    main()
