"""An external program for a pglib-uc file whose units have one price each, and no minimum.

An area may also name it as its own solver, with the same fields.
"""

import json
import sys
from pathlib import Path

COMMAND = f"{sys.executable} {__file__}"


def sources(file, t):
    """The series, price and size of each."""
    for name, unit in file["thermal_generators"].items():
        top = unit["piecewise_production"][-1]
        is_out = unit.get("fixed_on", {t: None})[t] == 0
        yield f"thermal/{name}/mw", top["cost"] / top["mw"], 0 if is_out else top["mw"]
    if "shedding_price" in file:
        yield "shed_mw", file["shedding_price"], demand_mw(file, t)


def demand_mw(file, t):
    return file["demand"][t] if isinstance(file["demand"], list) else file["demand"]


def plan(request):
    """From the most export, it fills the demand in merit order."""
    file, ((tie, bids),) = request["file"], request["bids"].items()
    series: dict[str, list[float]] = {}
    exports_mw = []
    for t, bid in enumerate(bids):
        steps = [(tie, step["price"], step["mw"]) for step in bid["above"] + bid["below"]]
        needed_mw, export_mw = demand_mw(file, t) + bid["max_mw"], bid["max_mw"]
        for name, _, most_mw in sorted([*sources(file, t), *steps], key=lambda offer: offer[1]):
            needed_mw -= (mw := min(most_mw, needed_mw))
            if name == tie:
                export_mw -= mw
            else:
                series.setdefault(name, []).append(mw)
        exports_mw.append(export_mw)
    for name in file["thermal_generators"]:
        series[f"thermal/{name}/on"] = [int(mw > 0) for mw in series[f"thermal/{name}/mw"]]
        series[f"thermal/{name}/reserve_mw"] = [0] * len(bids)
    return {"exports_mw": {tie: exports_mw}, "plan": series, "timed_out": False}


def check(request):
    plan, offers = request["plan"], [*sources(request["file"], 0)]
    units = (offer for offer in offers if offer[0] != "shed_mw")
    return {
        "violations": [f"{name} is too high" for name, _, mw in units if max(plan[name]) > mw],
        "cost": sum(price * sum(plan[name]) for name, price, _ in offers),
    }


if __name__ == "__main__":
    verb, asked, answer = sys.argv[1:]
    found = {"plan": plan, "check": check}[verb](json.loads(Path(asked).read_text()))
    Path(answer).write_text(json.dumps(found))
