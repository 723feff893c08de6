"""An external program that knows only docs/solvers.md: a priority list and a random local search.

It is a heuristic, gives another plan every time, and has neither prices nor a bound.
"""

import json
import random
import sys
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
TOLERANCE_MW = 0.005


class Hour(NamedTuple):
    objective: float
    mw: list[float]
    exports_mw: dict[str, float]


def dispatch(request: Json, t: int, on: list[int]) -> Hour:
    """From the least output and the most export, fill the rest of the demand in merit order."""
    units, bids = request["file"]["units"], {tie: row[t] for tie, row in request["bids"].items()}
    mw = [unit["min_mw"] * running for unit, running in zip(units, on, strict=True)]
    exports_mw = {tie: bid["max_mw"] for tie, bid in bids.items()}
    needed_mw = demand_mw(request, t) + sum(exports_mw.values()) - sum(mw)
    offers = [(u["price"], (u["max_mw"] - u["min_mw"]) * on[i], i) for i, u in enumerate(units)]
    for tie, bid in bids.items():
        offers += [(step["price"], step["mw"], tie) for step in bid["above"] + bid["below"]]
    objective = sum(u["price"] * mw[i] + u["no_load"] * on[i] for i, u in enumerate(units))
    for price, most_mw, source in sorted(offers, key=lambda offer: offer[0]):
        taken_mw = max(min(most_mw, needed_mw), 0)
        needed_mw, objective = needed_mw - taken_mw, objective + price * taken_mw
        if source in bids:
            exports_mw[source] -= taken_mw
        else:
            mw[source] += taken_mw
    return Hour(objective + 1e12 * (abs(needed_mw) if abs(needed_mw) > 1e-6 else 0), mw, exports_mw)


def plan(request: Json) -> Json:
    units, periods = request["file"]["units"], range(request["periods"])
    order = sorted(
        range(len(units)),
        key=lambda i: units[i]["price"] + units[i]["no_load"] / units[i]["max_mw"],
    )
    lists = [[int(i in order[:n]) for i in range(len(units))] for n in range(len(units) + 1)]
    on = [min(lists, key=lambda some: dispatch(request, t, some).objective) for t in periods]
    hours = [dispatch(request, t, on[t]) for t in periods]
    for _ in range(request["file"]["tries"]):
        flipped, first = random.sample(order, random.randint(1, 2)), random.choice(periods)
        window = periods[first : first + random.randint(1, 6)]
        other = [[s ^ (t in window and i in flipped) for i, s in enumerate(on[t])] for t in periods]
        new = [dispatch(request, t, other[t]) if t in window else hours[t] for t in periods]
        saving = sum(hours[t].objective - new[t].objective for t in window)
        if saving > start_costs(request, other) - start_costs(request, on):
            on, hours = other, new
    series: Json = {f"on/{i}": [row[i] for row in on] for i in order}
    series |= {f"mw/{i}": [hour.mw[i] for hour in hours] for i in order}
    exports_mw = {tie: [hour.exports_mw[tie] for hour in hours] for tie in request["bids"]}
    return {"exports_mw": exports_mw, "plan": series, "timed_out": False}


def check(request: Json) -> Json:
    units, series, violations = request["file"]["units"], request["plan"], []
    periods = range(request["periods"])
    on = [[series[f"on/{i}"][t] for i in range(len(units))] for t in periods]
    cost = start_costs(request, on)
    for t in periods:
        spare_mw = -demand_mw(request, t) - sum(row[t] for row in request["exports_mw"].values())
        for i, unit in enumerate(units):
            mw = series[f"mw/{i}"][t]
            spare_mw, cost = spare_mw + mw, cost + unit["price"] * mw + unit["no_load"] * on[t][i]
            if max(unit["min_mw"] * on[t][i] - mw, mw - unit["max_mw"] * on[t][i]) > TOLERANCE_MW:
                violations.append(f"unit {i} is outside its range in open period {t}")
        if abs(spare_mw) > TOLERANCE_MW:
            violations.append(f"supply misses demand by {spare_mw:.3f} MW in open period {t}")
    return {"violations": violations, "cost": cost}


def demand_mw(request: Json, t: int) -> float:
    return float(request["file"]["demand_mw"][request["from_period"] + t])


def start_costs(request: Json, on: list[list[int]]) -> float:
    cost = 0.0
    for i, unit in enumerate(request["file"]["units"]):
        states = [request["past"].get(f"on/{i}", [1])[-1], *(row[i] for row in on)]
        cost += unit["start"] * sum(before < now for before, now in pairwise(states))
    return cost


if __name__ == "__main__":
    verb, request_file, answer_file = sys.argv[1:]
    answer = {"plan": plan, "check": check}[verb](json.loads(Path(request_file).read_text()))
    Path(answer_file).write_text(json.dumps(answer))
