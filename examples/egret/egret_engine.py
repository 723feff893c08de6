"""Egret as the engine of an area with a pglib-uc file. It imports nothing of Tieline.

    python egret_engine.py plan REQUEST ANSWER

Each bid step becomes a generator at its tie's bus, and each bid's base a load there.

It never sheds load, and holds each line to its lowest limit in any period. Egret takes only
start-up costs that rise with the time off, so any that fall are approximated. To try it:

    pip install -r requirements-egret.txt
    tieline import-rts-gmlc build/rts --no-reactances --no-storage
    tieline up build/rts --dir build/egret --engine "area-1=python examples/egret/egret_engine.py"
"""

import json
import math
import sys
import time
from copy import deepcopy
from itertools import pairwise, zip_longest
from pathlib import Path

from egret.data.model_data import ModelData
from egret.model_library.unit_commitment.uc_utils import SlackType
from egret.models.unit_commitment import create_tight_unit_commitment_model
from egret.parsers.pglib_uc_parser import create_model_data_dict
from pyomo.contrib.appsi.base import TerminationCondition
from pyomo.contrib.appsi.solvers import Highs
from pyomo.environ import ConstraintList, Reals, Var, value

GAP = 1e-3
ONE_BUS = {"load_share": {"copperplate": 1}, "lines": {}, "generator_bus": {}, "tie_bus": {}}
NO_STEP = {"mw": 0, "price": 0}
TWIN = " until it trips"
# Egret needs a thermal unit, so an area without any gets this one, which is always off.
NO_UNIT = {
    **dict.fromkeys(["must_run", "unit_on_t0", "time_up_t0", "power_output_t0"], 0),
    **dict.fromkeys(["time_up_minimum", "time_down_minimum", "time_down_t0"], 1),
    **{f"ramp_{kind}_limit": 1 for kind in ("up", "down", "startup", "shutdown")},
    "name": "none",
    "power_output_minimum": 0,
    "power_output_maximum": 1,
    "startup": [{"lag": 1, "cost": 0}],
    "piecewise_production": [{"mw": 0, "cost": 0}, {"mw": 1, "cost": 1}],
}


def series(values):
    return {"data_type": "time_series", "values": list(values)}


def split_at_trips(file, network):
    """Egret knows no trips. Until one, a twin that can stop at any output takes over."""
    units = file["thermal_generators"]
    for name, unit in list(units.items()):
        if trip := unit["trips_at"]:
            twin, later = name + TWIN, unit["fixed_on"][trip:]
            units[twin] = unit | {"name": twin, "time_up_minimum": 1}
            units[twin]["ramp_startup_limit"] = unit["power_output_maximum"]  # It never starts.
            units[twin]["fixed_on"] = [1] * trip + [0] * len(later)
            unit |= {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 1}
            unit["fixed_on"] = [0] * trip + later
            if name in network["generator_bus"]:
                network["generator_bus"][twin] = network["generator_bus"][name]


def forbid_switches(model, units):
    """In pglib-uc a limit below the minimum forbids a start or a stop. But a unit whose minimum
    has been raised may still be within its shut-down limit, and so stop at once."""
    model.ForbiddenSwitches = rules = ConstraintList()
    for name, unit in units.items():
        on = [unit["unit_on_t0"], *(model.UnitOn[f"{name}_T", t] for t in model.TimePeriods)]
        for t, (before, now) in enumerate(pairwise(on)):
            least_mw = unit["power_output_minimum"] if t else unit["power_output_t0"]
            if unit["ramp_startup_limit"] < unit["power_output_minimum"]:
                rules.add(now <= before)
            if unit["ramp_shutdown_limit"] < least_mw and not name.endswith(TWIN):
                rules.add(now >= before)


def rising_startups(unit):
    """Egret wants lags that rise from the minimum down time, and costs that rise with them.

    Any other category is left out. No start counts as dearer than the coldest, as in pglib-uc.
    """
    rest, coldest = unit["time_down_minimum"], unit["startup"][-1]["cost"]
    costs = {max(each["lag"], rest): max(min(each["cost"], coldest), 0) for each in unit["startup"]}
    kept = []
    for lag, cost in sorted(costs.items()):
        if not kept or cost > kept[-1]["cost"]:
            kept.append({"lag": lag if kept else rest, "cost": cost})
    return kept


def add_units(elements, file, network):
    for name, unit in file["thermal_generators"].items():
        generator, least_mw = elements["generator"][f"{name}_T"], unit["power_output_minimum"]
        generator["fixed_commitment"] = series(unit["fixed_on"])
        # In pglib-uc a unit's ramps also hold when it starts and stops.
        for limit, ramp in (("startup", "ramp_up_limit"), ("shutdown", "ramp_down_limit")):
            generator[f"{limit}_capacity"] = min(unit[f"ramp_{limit}_limit"], least_mw + unit[ramp])
        if name.endswith(TWIN):
            generator["shutdown_capacity"] = unit["power_output_maximum"]
    for name, generator in elements["generator"].items():
        generator["bus"] = network["generator_bus"].get(name[:-2], "copperplate")


def add_network(elements, file, network):
    elements["bus"] = {bus: {} for bus in network["load_share"]}
    elements["load"] = {
        f"demand {bus}": {"bus": bus, "p_load": series(share * mw for mw in file["demand"])}
        for bus, share in network["load_share"].items()
    }
    # Reactances may be in any unit. On this scale no flows within the limits reach Egret's angles.
    scale = max(1e4, sum(x["reactance"] * min(x["limit_mw"]) for x in network["lines"].values()))
    for name, line in network["lines"].items():
        elements["branch"][name] = {
            "from_bus": line["from"],
            "to_bus": line["to"],
            "branch_type": "line",
            "angle_diff_min": -90,
            "angle_diff_max": 90,
            "reactance": line["reactance"] / scale,
            "rating_long_term": min(line["limit_mw"]),  # Egret takes one for all periods
            "planned_outage": series(
                not closed for closed in line.get("in_service", [1] * file["time_periods"])
            ),
        }


def add_bids(elements, tie, bids, bus):
    """Return the names of the generators, whose output is an import."""
    elements["load"][f"base {tie}"] = {"bus": bus, "p_load": series(b["base_mw"] for b in bids)}
    generators = {}
    for side, sign in (("above", -1), ("below", 1)):
        for k, steps in enumerate(zip_longest(*(bid[side] for bid in bids), fillvalue=NO_STEP)):
            generators[f"{tie} {side} {k}"] = {
                "generator_type": "renewable",
                "bus": bus,
                "p_min": series(min(sign * step["mw"], 0) for step in steps),
                "p_max": series(max(sign * step["mw"], 0) for step in steps),
                "p_cost": series(step["price"] for step in steps),
            }
    elements["generator"] |= generators
    return list(generators)


def plan(request, folder):
    started, file, bids = time.monotonic(), request["file"], request["bids"]
    network = file.get("network", ONE_BUS)
    redispatched = request.get("may_redispatch", False)
    for name, unit in file["thermal_generators"].items() if redispatched else ():
        unit["fixed_on"] = [round(on) for on in request["warm_start"]["plan"][f"thermal/{name}/on"]]
    split_at_trips(file, network)
    stated = deepcopy(file["thermal_generators"])
    for unit in file["thermal_generators"].values():
        for limit in ("ramp_startup_limit", "ramp_shutdown_limit"):  # Egret rejects a lower one.
            unit[limit] = max(unit[limit], unit["power_output_minimum"])
        unit["startup"] = rising_startups(unit)
    idle = {"none": NO_UNIT | {"fixed_on": [0] * file["time_periods"]}}
    modelled = file | {"thermal_generators": file["thermal_generators"] or idle}
    (folder / "area.json").write_text(json.dumps(modelled))
    data = create_model_data_dict(folder / "area.json")
    elements, buses = data["elements"], dict.fromkeys(bids, "copperplate") | network["tie_bus"]
    data["system"]["reference_bus"] = next(iter(network["load_share"]))
    add_units(elements, modelled, network)
    add_network(elements, file, network)
    steps = {tie: add_bids(elements, tie, bids[tie], buses[tie]) for tie in bids}
    model = create_tight_unit_commitment_model(
        ModelData(data), network_constraints="btheta_power_flow", slack_type=SlackType.NONE
    )
    if any(file["reserves"]):
        model.ReserveShortfall.fix(0)
    forbid_switches(model, stated)

    highs = Highs()
    highs.config.mip_gap, highs.config.load_solution = GAP, False
    highs.highs_options = {"threads": 1}
    if "warm_start" in request and not redispatched:
        start_from(model, highs, stated, request["warm_start"]["plan"])
    highs.config.time_limit = max(request["time_limit_s"] - (time.monotonic() - started), 1)
    results = highs.solve(model)
    if results.termination_condition == TerminationCondition.infeasible:
        return {"infeasible": True}
    timed_out = results.termination_condition == TerminationCondition.maxTimeLimit
    if (best := results.best_feasible_objective) is None:
        return {"timed_out": timed_out}
    # This model is stricter than the area's file, so its bound would prove nothing.
    gap = (best - results.best_objective_bound) / max(abs(best), 1)
    ending = {"timed_out": timed_out, "relative_gap": gap if math.isfinite(gap) else None}
    results.solution_loader.load_vars()
    duals = dispatch(model, highs)
    prices = {tie: [price(model, duals, buses[tie], t) for t in model.TimePeriods] for tie in bids}
    ending |= {"prices": prices, "redispatched": redispatched}
    return answer(model, file, bids, steps) | ending


def start_from(model, highs, units, plan):
    """Dispatch an earlier plan's commitment, which gives every variable a value to start from."""
    model.WarmStart = ConstraintList()
    for name, unit in units.items():
        for t, fixed in enumerate(unit["fixed_on"]):
            if fixed is None:
                model.WarmStart.add(
                    model.UnitOn[f"{name}_T", t + 1] == round(plan[f"thermal/{name}/on"][t])
                )
    results = highs.solve(model)
    if results.best_feasible_objective is not None:
        results.solution_loader.load_vars()
        highs.config.warmstart = True
    model.WarmStart.deactivate()


def dispatch(model, highs):
    """Solve again with the commitment fixed, which gives prices. Return the constraints' duals."""
    for variable in model.component_data_objects(Var):
        if variable.is_integer():
            state = round(variable.value or 0)
            variable.domain, variable.bounds = Reals, (state, state)
    highs.config.time_limit, highs.config.load_solution = math.inf, True
    return highs.solve(model).solution_loader.get_duals()


def price(model, duals, bus, t):
    """Egret counts demand in its reserve constraint too, so that has a part in the price."""
    balance = model.TransmissionBlock[t].eq_p_balance[bus]
    reserves = getattr(model, "EnforceReserveRequirements", {})
    return duals[balance] + (duals[reserves[t]] if t in reserves else 0)


def answer(model, file, bids, steps):
    def values(variable, name):
        return [value(variable[name, t]) for t in model.TimePeriods]

    found, exports_mw = {}, {}
    for name in file["thermal_generators"]:
        for field, variable in (
            ("on", model.UnitOn),
            ("mw", model.PowerGenerated),
            ("reserve_mw", model.ReserveProvided),
        ):
            key = f"thermal/{name.removesuffix(TWIN)}/{field}"
            both = zip_longest(values(variable, f"{name}_T"), found.get(key, ()), fillvalue=0)
            found[key] = [sum(pair) for pair in both]
    for name in file["renewable_generators"]:
        found[f"renewable/{name}"] = values(model.NondispatchablePowerUsed, f"{name}_R")
    for tie, names in steps.items():
        imports_mw = [values(model.NondispatchablePowerUsed, name) for name in names]
        exports_mw[tie] = [
            bid["base_mw"] - sum(mw[t] for mw in imports_mw) for t, bid in enumerate(bids[tie])
        ]
    return {"exports_mw": exports_mw, "plan": found}


if __name__ == "__main__":
    _, request_path, answer_path = map(Path, sys.argv[1:])
    request = json.loads(request_path.read_text())
    answer_path.write_text(json.dumps(plan(request, request_path.parent)))
