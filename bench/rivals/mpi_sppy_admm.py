"""Schedules a study with the ADMM of mpi-sppy, alone or under mpiexec. See README.md."""

import argparse
import json
import os
import resource
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import pyomo.environ as pyo
from mpi4py.MPI import COMM_WORLD
from mpisppy.extensions.extension import Extension, MultiExtension
from mpisppy.extensions.integer_relax_then_enforce import IntegerRelaxThenEnforce
from mpisppy.extensions.norm_rho_updater import NormRhoUpdater
from mpisppy.extensions.primal_dual_rho import PrimalDualRho
from mpisppy.opt.ph import PH
from mpisppy.utils.admmWrapper import AdmmWrapper
from tieline.area.audit import AGREEMENT_MW, audit
from tieline.area.plan import Plan
from tieline.study import Result, Study, load_study, write_result

from bench.rivals.area_model import AreaModel, flow_names

RHO_UPDATERS = {"fixed": [], "primal-dual": [PrimalDualRho], "norm": [NormRhoUpdater]}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("study", type=Path)
    add("--rho", type=float, default=0.01, help="in currency for a MW squared")
    add("--updater", choices=RHO_UPDATERS, default="fixed", help="one of mpi-sppy's rules for rho")
    add("--growth", type=float, default=1, help="multiply rho by this in every round")
    add("--rounds", type=int, default=40)
    add("--relaxed", type=float, default=1, help="the share of rounds that have no integers")
    add("--seconds", type=float, default=600, help="start no round after this")
    add("--gap", type=float, default=5e-4, help="of an area's search, as a share of its cost")
    add("--search-seconds", type=float, default=120, help="the limit on one area's search")
    add("--out", type=Path, help="write the result here, for `tieline check`")
    return parser.parse_args()


def gathered(local: dict[str, Any]) -> dict[str, Any]:
    return {key: value for part in COMM_WORLD.allgather(local) for key, value in part.items()}


class Steering(Extension):  # type: ignore[misc]
    """What a user has to add: HiGHS's options, a growing rho, and a test for agreement.

    mpi-sppy's own test does not serve, because it takes the ties of other areas to be at zero.
    """

    def __init__(self, ph: Any) -> None:
        super().__init__(ph)
        self.areas, self.arguments = ph.options["areas"], ph.options["arguments"]
        self.flow_names = ph.options["flow_names"]
        self.solve_s: dict[str, float] = {}
        self.rounds, self.critical_s, self.mismatch_mw = 0, 0.0, np.inf

    def pre_solve(self, model: Any) -> None:
        solver, cost = model._solver_plugin, pyo.value(self.areas[model.name].cost, exception=False)
        is_whole = not hasattr(model, "_relaxed_integer_vars")
        # Spare Pyomo the search for changes that cannot have happened.
        checks = solver.update_config
        checks.update_constraints = checks.update_named_expressions = False
        checks.update_vars = is_whole
        # A search starts from the last solution, a linear programme from the last basis.
        self.opt.options["warmstart_subproblems"] = is_whole
        # The penalty inflates the objective, so the gap is a share of the area's last cost.
        solver.options |= {
            "threads": 1,
            "time_limit": self.arguments.search_seconds if is_whole else np.inf,
            "mip_rel_gap": 0.0 if cost else self.arguments.gap,
            "mip_abs_gap": self.arguments.gap * abs(cost or 0) * len(self.flow_names),
        }
        self.solve_s[model.name] = -time.process_time()

    def post_solve(self, model: Any, results: Any) -> Any:
        self.solve_s[model.name] += time.process_time()
        return results

    def post_solve_loop(self) -> None:
        self.critical_s += max(gathered(self.solve_s).values())

    def enditer(self) -> None:
        ends = defaultdict(list)
        for flows_mw in gathered({area: self._flows_mw(area) for area in self.areas}).values():
            for name, flow_mw in flows_mw.items():
                ends[name].append(flow_mw)
        self.mismatch_mw = max(abs(one - other) for one, other in ends.values())
        self.rounds += 1
        cost = COMM_WORLD.allreduce(sum(pyo.value(area.cost) for area in self.areas.values()))
        if COMM_WORLD.rank == 0:
            print(f"round {self.rounds}: {self.mismatch_mw:.2f} MW apart, cost {cost:.0f}")
        for model in self.opt.local_scenarios.values():
            for rho in model._mpisppy_model.rho.values():
                rho.value *= self.arguments.growth
        if self.mismatch_mw < AGREEMENT_MW:
            self.opt.options["time_limit"] = 0

    def _flows_mw(self, area: str) -> dict[str, float]:
        model = self.areas[area].model
        return {name: model.component(name).value for name in self.flow_names[area]}


def prepare(study: Study, arguments: argparse.Namespace) -> Any:
    names, areas = list(study.areas), {}

    def create(area: str) -> Any:
        areas[area] = AreaModel(study, area)
        return areas[area].model

    shared = {area: flow_names(study, area) for area in names}
    wrapper = AdmmWrapper({}, names, create, shared, 1, COMM_WORLD, scenario_creator_kwargs={})
    relaxer = [IntegerRelaxThenEnforce] if arguments.relaxed else []
    relaxed_share = arguments.relaxed if arguments.relaxed < 1 else np.inf  # even out of time
    options = {
        "solver_name": "appsi_highs",
        "defaultPHrho": arguments.rho * len(names),  # the wrapper scales the costs likewise
        "PHIterLimit": arguments.rounds,
        "time_limit": arguments.seconds,
        "convthresh": 0,
        "linearize_proximal_terms": True,  # HiGHS takes no squares together with integers
        "proximal_linearization_tolerance": 0.1,
        "integer_relax_then_enforce_options": {"ratio": relaxed_share},
        "verbose": False,
        "display_progress": False,
        "areas": areas,
        "flow_names": shared,
        "arguments": arguments,
    }
    return PH(
        options,
        names,
        wrapper.admmWrapper_scenario_creator,
        extensions=MultiExtension,
        extension_kwargs={"ext_classes": [Steering, *relaxer, *RHO_UPDATERS[arguments.updater]]},
        variable_probability=wrapper.var_prob_list,
    )


def settle(ph: Any) -> int:
    """Fix the flows at their means and commit each area, as mpi-sppy's xhatxbar spoke does.

    Return the number of areas that have no plan for those flows.
    """
    ph.Compute_Xbar()
    relaxer = ph.extobject.extdict.get("IntegerRelaxThenEnforce")
    if relaxer and relaxer._integers_relaxed:
        relaxer._unrelax_integers()
    for model in ph.local_scenarios.values():
        for index, flow in model._mpisppy_data.nonant_indices.items():
            if not flow.fixed:
                flow.bounds = (model._mpisppy_model.xbars[index].value,) * 2
    ph.solve_loop(dis_W=True, dis_prox=True, need_solution=False, warmstart=True)
    failed = [not model._mpisppy_data.solution_available for model in ph.local_scenarios.values()]
    return int(COMM_WORLD.allreduce(sum(failed)))


def result_of(study: Study, areas: dict[str, AreaModel]) -> Result:
    plan_json = gathered({name: area.plan_json() for name, area in areas.items()})
    plans = {area: Plan.from_json(area, study.grid.periods, plan_json[area]) for area in plan_json}
    flows_mw = {name: plans[tie.from_area].flows_mw[name] for name, tie in study.grid.ties.items()}
    return Result(None, flows_mw, plan_json)


def main() -> None:
    arguments = parse_arguments()
    study = load_study(arguments.study)
    began = time.monotonic()
    ph = prepare(study, arguments)
    ph.ph_main(finalize=False)
    steering = ph.extobject.extdict["Steering"]
    failed_areas = settle(ph)
    peak_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    figures = {
        "seconds": round(time.monotonic() - began, 1),
        "cpu_seconds": round(COMM_WORLD.allreduce(time.process_time()), 1),
        "critical_seconds": round(steering.critical_s, 1),
        "load": round(os.getloadavg()[1]),
        "peak_gb": round(max(COMM_WORLD.allgather(peak_kb)) / 2**20, 1),
        "rounds": steering.rounds,
        "last_round_mismatch_mw": round(steering.mismatch_mw, 2),
        "failed_areas": failed_areas,
    }
    result = result_of(study, steering.areas)
    if COMM_WORLD.rank == 0:
        verdict = audit(study, result)
        figures |= {
            "valid": verdict.valid,
            "mismatch_mw": verdict.mismatch_mw,
            "cost": verdict.cost,
        }
        print(json.dumps(figures))
        if arguments.out:
            write_result(arguments.out, result)


if __name__ == "__main__":
    main()
