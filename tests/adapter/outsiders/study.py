"""Seeded studies in which every area brings one of these engines, and their central optimum."""

import json
import sys
from pathlib import Path
from typing import Literal

import numpy as np
from highspy import Highs

from tests.adapter.outsiders.priority_list import Json

Way = Literal["program", "class", "file"]
PROGRAM = f"{sys.executable} {Path(__file__).with_name('priority_list.py')}"
_SOLVERS = {"program": "program", "class": "tests.adapter.outsiders.loose_milp:LooseMilp"}


def write_study(
    folder: Path,
    ways: list[Way],
    seed: int,
    *,
    units: int = 15,
    periods: int = 12,
    load: float = 0.75,
    money: float = 1,
    **fields: object,
) -> float:
    """Write a ring of areas, with a scenario `cold`. Return a lower bound on the central cost.

    At the peak, demand takes the share `load` of all units. `fields` go into the areas' files.
    """
    random, names = np.random.default_rng(seed), [f"{way}-{n}" for n, way in enumerate(ways)]
    shape = 0.8 + 0.2 * np.sin(np.linspace(-1.5, 3, periods))
    ties: Json = {}
    files: Json = {}
    for n, name in enumerate(names):
        tie: Json = {"from": name, "to": names[n - 1], "kind": "hvdc", "limit_mw": 25 * units}
        ties[f"tie{n}"] = tie | ({} if n % 2 else {"ramp_mw": 10 * units})
        level = money * random.uniform(25, 60)
        files[name] = {"units": [_unit(random, level) for _ in range(units)]}
        files[name] |= {"typical_price": level * random.choice([0.3, 1, 3])}
    shares = random.uniform(0.9, 1.1, len(names))
    sizes_mw = np.array([sum(unit["max_mw"] for unit in file["units"]) for file in files.values()])
    peaks_mw = load * shares * sizes_mw * sizes_mw.sum() / (shares @ sizes_mw)
    _write(
        folder / "grid.json",
        {"periods": periods, "period_minutes": 60, "areas": names, "ties": ties},
    )
    for n, (name, way) in enumerate(zip(names, ways, strict=True)):
        file = files[name]
        file["demand_mw"] = (peaks_mw[n] * shape).round(1).tolist()
        own = {tie: f"x_{tie}_{{t}}" for tie in ties if name in ties[tie].values()}
        if way == "file":
            area: Json = {"solver": "model-file", "model_file": f"{name}.lp", "exports": own}
            area |= {"typical_price": file["typical_price"], "mip_gap": fields.get("gap", 0.01)}
            _write(folder / f"areas/{name}.json", area)
            model = _new_model()
            exports = [
                [model.addVariable(lb=-np.inf, name=pattern.format(t=t)) for t in range(periods)]
                for pattern in own.values()
            ]
            _add_area(model, file, exports, name="")
            model.writeModel(str(folder / f"areas/{name}.lp"))
            continue
        area = file | {"solver": _SOLVERS[way], "single_bus": True, "tries": 300, "gap": 0.01}
        _write(folder / f"areas/{name}.json", area | fields)
        colder_mw = peaks_mw[n] * shape * np.where(np.arange(periods) < periods // 2, 1, 1.03)
        _write(folder / f"scenarios/cold/areas/{name}.json", {"demand_mw": colder_mw.tolist()})
    return _central_bound(ties, files, periods)


def _new_model() -> Highs:
    model = Highs()
    model.silent()
    return model


def _unit(random: np.random.Generator, level: float) -> Json:
    mw, price = round(random.uniform(30, 200)), level * random.lognormal(0, 0.4)
    costs = {"price": price, "no_load": 0.15 * price * mw, "start": 0.5 * price * mw}
    return {"min_mw": round(0.4 * mw), "max_mw": mw} | costs


def _add_area(model: Highs, file: Json, exports: list[list], name: str) -> None:  # type: ignore[type-arg]
    """It counts its starts in a general integer, so that it cannot be relaxed and is given bids."""
    before = [1] * len(file["units"])
    for t, demand_mw in enumerate(file["demand_mw"]):
        outputs = []
        for i, unit in enumerate(file["units"]):
            on = model.addBinary(obj=unit["no_load"], name=f"{name}on_u{i}_{t}")
            mw = model.addVariable(obj=unit["price"], name=f"{name}mw_u{i}_{t}")
            starts = model.addIntegral(ub=2, obj=unit["start"], name=f"{name}starts_u{i}_{t}")
            model.addConstrs(unit["min_mw"] * on <= mw, mw <= unit["max_mw"] * on)
            model.addConstr(starts >= on - before[i])
            before[i] = on
            outputs.append(mw)
        model.addConstr(model.qsum(outputs) == demand_mw + model.qsum(row[t] for row in exports))


def _central_bound(ties: Json, files: Json, periods: int) -> float:
    model, flows = _new_model(), {}
    model.setOptionValue("mip_rel_gap", 5e-4)
    for name, tie in ties.items():
        flow = flows[name] = model.addVariables(periods, lb=-tie["limit_mw"], ub=tie["limit_mw"])
        for t in range(1, periods if "ramp_mw" in tie else 0):
            model.addConstr(-tie["ramp_mw"] <= flow[t] - flow[t - 1] <= tie["ramp_mw"])
    for area, file in files.items():
        signs = {name: (t["from"] == area) - (t["to"] == area) for name, t in ties.items()}
        exports = [[sign * mw for mw in flows[name]] for name, sign in signs.items() if sign]
        _add_area(model, file, exports, name=area)
    model.run()
    return float(model.getInfo().mip_dual_bound)


def _write(path: Path, content: Json) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(content))
