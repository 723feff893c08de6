"""Random small studies with phase shifters and contingencies at the borders, and their optimum.

The optimum comes from one linear programme with a set of voltage angles for each contingency. It
uses no outage factor and no equivalent, and reads the files by itself.
"""

import itertools
import math
from typing import Any

import highspy
import numpy as np

from tests.catalogue.handmade import unit_document

PERIODS = 3


def meshed_files(seed):
    """Every unit has a minimum of 0, and every bus a dear one, so nearly all are feasible."""
    random = np.random.default_rng(seed)
    names = [f"a{n}" for n in range(random.integers(2, 5))]
    pairs = list(itertools.pairwise(names))
    pairs += [tuple(random.permutation(names)[:2].tolist()) for _ in range(random.integers(2, 5))]
    ties = {f"t{n}": _tie(random, *pair) for n, pair in enumerate(pairs)}
    files = {"grid.json": {"periods": PERIODS, "areas": names, "ties": ties, "base_mva": 100}}
    for name in names:
        own = {key: tie for key, tie in ties.items() if name in (tie["from"], tie["to"])}
        files[f"areas/{name}.json"] = _area(random, own)
    return files


def _branch(random, start, end, base_mva=100):
    limit_mw = int(random.integers(60, 220))
    reactance = round(random.uniform(0.04, 0.3), 3) * base_mva / 100
    branch = {"from": start, "to": end, "limit_mw": limit_mw, "reactance": reactance}
    if random.random() < 0.6:
        branch["emergency_limit_mw"] = (limit_mw * random.uniform(0.9, 1.4, PERIODS)).tolist()
    if random.random() < 0.25:
        branch["shift_degrees"] = random.uniform(-5, 5, PERIODS).round(2).tolist()
    return branch


def _tie(random, start, end):
    tie = _branch(random, start, end)
    if random.random() < 0.1:
        return {"from": start, "to": end, "kind": "hvdc", "limit_mw": 40}
    if random.random() < 0.15:
        tie["limit_mw"] = (tie["limit_mw"] * (np.arange(PERIODS) != random.integers(3))).tolist()
    elif random.random() < 0.3:
        tie["reverse_limit_mw"] = int(random.integers(50, 200))
    return tie


def _area(random, ties):
    buses, base_mva = (
        [f"b{n}" for n in range(random.integers(1, 5))],
        [100, 250][random.integers(2)],
    )
    pairs = list(itertools.pairwise(buses))
    spare = [tuple(random.permutation(buses)[:2].tolist()) for _ in range(2 * bool(pairs))]
    lines = {f"l{n}": _branch(random, a, b, base_mva) for n, (a, b) in enumerate(pairs + spare)}
    if spare and random.random() < 0.3:
        lines[f"l{len(pairs)}"]["in_service"] = random.permutation([0, 1, 1]).tolist()
    units = {f"dear-{bus}": unit_document(0, 300, random.integers(70, 100)) for bus in buses}
    cheap = f"cheap-{random.choice(buses)}"
    units[cheap] = unit_document(0, int(random.integers(100, 700)), random.integers(10, 60))
    named = [*lines, *(key for key, tie in ties.items() if "reactance" in tie)]
    some = [key for key in named if random.random() < 0.5]
    network = {
        "base_mva": base_mva,
        "load_share": dict(zip(buses, random.dirichlet(np.ones(len(buses))).tolist(), strict=True)),
        "lines": lines,
        "generator_bus": {key: key.split("-")[1] for key in units},
        "tie_bus": {key: str(random.choice(buses)) for key in ties},
        "contingencies": ["all", "all", some, []][random.integers(4)],
    }
    return {
        "time_periods": PERIODS,
        "demand": random.integers(80, 300, PERIODS).tolist(),
        "reserves": 0,
        "thermal_generators": units,
        "network": network,
        "share_market_flows": True,
        "share_equivalent": True,
    }


def optimum(files, from_period=0):
    """The least cost, or None if there is no schedule. Costs are linear, and nothing ramps."""
    costs = [_optimum_of(files, t) for t in range(from_period, files["grid.json"]["periods"])]
    return None if None in costs else sum(costs)


def _optimum_of(files, t):
    def now(series):
        return series[t] if isinstance(series, list) else series

    grid, highs = files["grid.json"], highspy.Highs()
    highs.silent()
    areas = {name: files[f"areas/{name}.json"] for name in grid["areas"]}
    net: dict[tuple[str, str], Any] = {}
    branches: list[Any] = []
    for name, area in areas.items():
        network = area["network"]
        net |= {(name, b): -now(s) * now(area["demand"]) for b, s in network["load_share"].items()}
        for key, unit in area["thermal_generators"].items():
            last = unit["piecewise_production"][-1]
            output = highs.addVariable(0, last["mw"], last["cost"] / last["mw"])
            net[name, network["generator_bus"][key]] += output
        for key, line in network["lines"].items():
            if now(line.get("in_service", 1)):
                ends = [(name, line["from"]), (name, line["to"])]
                branches.append((key, line, ends, network["base_mva"]))
    for key, tie in grid["ties"].items():
        ends = [(tie[end], areas[tie[end]]["network"]["tie_bus"][key]) for end in ("from", "to")]
        if "reactance" not in tie:
            flow = highs.addVariable(-tie["limit_mw"], tie["limit_mw"])
            net[ends[0]], net[ends[1]] = net[ends[0]] - flow, net[ends[1]] + flow
        elif now(tie["limit_mw"]):
            branches.append((key, tie, ends, grid["base_mva"]))

    def add_power_flow(closed, watcher=None):
        angles = {bus: highs.addVariable(-math.inf) for bus in net}
        left = {bus: mw + 0 for bus, mw in net.items()}
        for _, branch, (start, end), base_mva in closed:
            shift = math.radians(now(branch.get("shift_degrees", 0)))
            flow = (angles[start] - angles[end] - shift) * (base_mva / branch["reactance"])
            left[start], left[end] = left[start] - flow, left[end] + flow
            limits = branch.get("reverse_limit_mw", branch["limit_mw"]), branch["limit_mw"]
            if watcher and "emergency_limit_mw" in branch:
                limits = branch["emergency_limit_mw"], branch["emergency_limit_mw"]
            if watcher in (None, start[0], end[0]):
                highs.addConstrs(flow >= -now(limits[0]), flow <= now(limits[1]))
        highs.addConstrs(*(mw == 0 for mw in left.values()))

    add_power_flow(branches)
    for name, area in areas.items():
        listed = area["network"].get("contingencies", [])
        for lost in branches:
            rest, (key, _, ends, _) = [each for each in branches if each is not lost], lost
            is_own = name in (ends[0][0], ends[1][0])
            if is_own and (listed == "all" or key in listed) and _are_joined(rest, *ends):
                add_power_flow(rest, name)
    highs.run()
    is_solved = highs.getModelStatus() == highspy.HighsModelStatus.kOptimal
    return highs.getObjectiveValue() if is_solved else None


def _are_joined(branches, start, end):
    reached = {start}
    for _ in branches:
        reached |= {bus for _, _, ends, _ in branches if reached & {*ends} for bus in ends}
    return end in reached
