"""Scarce intraday runs with the real method, against central solves.

    python -m bench.shedding_rehearsed FIRST_SEED COUNT [KIND ...] [--rounds N] [--slow SECONDS]

With `--rounds`, the deadline has room for only so many. With `--slow`, area b's calls take so long.
journal/shedding-across-borders.md has the results.
"""

import argparse
import json
import tempfile
from collections import Counter
from itertools import combinations
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.reference.prices import wrong_prices
from tieline.study import Study, load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.catalogue.handmade import unit_document

# Each also has what those before it add. But pockets has no loops, and is short of lines alone.
KINDS = "linear", "whole", "congested", "loops", "pockets"
PERIODS, AREAS, FULL_MWH = 5, "abc", 400
IMPROVE_FOR_S = 3
NOISE_MWH = 2  # The two ends of each tie may be half a MW apart in each period.
# Water is worth this much at least: 90% of the cheapest shedding, less the store's losses.
PROBE_MWH, LEAST_WORTH = 10, 350


class Verdict(NamedTuple):
    """Of one run. `needless_mwh` is negative if it sheds less than the prices ask."""

    needless_mwh: float
    is_drained: bool
    violations: int
    has_bound: bool
    rounds: int


def write_study(folder: Path, seed: int, kind: str, *, scarce: bool, final_mwh: float) -> Study:
    """Area a has a store. Period 0 is alike in all variants, and binds nothing."""
    draw, level = np.random.default_rng(seed), KINDS.index(kind)
    ties = {a + b: {"from": a, "to": b, "limit_mw": 100.0} for a, b in combinations(AREAS, 2)}
    documents: dict[str, Any] = {"grid": {"periods": PERIODS, "areas": [*AREAS], "ties": ties}}
    for tie in ties.values() if kind == "loops" else ():
        tie["reactance"] = 0.1
    for name in AREAS:
        sizes_mw, prices = (
            draw.uniform([120, 40], [200, 90]) * (2.5 if kind == "pockets" else 1),
            (30, draw.choice([100, 250, 700]).item()),
        )
        units = {
            f"g{n}": unit_document(0.5 * mw * (n and level > 0), mw, price)
            for n, (mw, price) in enumerate(zip(sizes_mw.tolist(), prices, strict=True))
        }
        demand_mw = draw.uniform(100, 340, PERIODS - 1) * (1 if scarce else 0.3)
        area = documents[f"areas/{name}"] = {
            "time_periods": PERIODS,
            "demand": [50, *demand_mw.tolist()],
            "reserves": 0,
            "thermal_generators": units,
            "shedding_price": draw.choice([500, 1000, 3000, 10000]).item(),
            "share_market_flows": True,
        }
        if kind == "pockets":
            area["shedding_price"] = max(area["shedding_price"], 1000)
        if name == "a":
            mw = [0] + [100] * (PERIODS - 1)
            store = {"discharge_mw": mw, "charge_mw": mw, "charge_efficiency": 0.8}
            levels = {"capacity_mwh": 2 * FULL_MWH, "initial_mwh": FULL_MWH, "final_mwh": final_mwh}
            area["storage"] = {"s": store | levels}
        own_ties = [tie for tie in ties if name in tie]
        if level > 1:
            limits_mw, buses = draw.uniform(50, 130, 3).tolist(), draw.choice([*"xyz"], 5).tolist()
            lines = zip(combinations("xyz", 2), limits_mw, strict=True)
            sources = ["g0", "g1", *area.get("storage", ())]
            area["network"] = {
                "load_share": {"x": 0.2, "y": 0.3, "z": 0.5},
                "lines": {
                    a + b: {"from": a, "to": b, "reactance": 0.1, "limit_mw": mw}
                    for (a, b), mw in lines
                },
                "generator_bus": dict(zip(sources, buses, strict=False)),
                "tie_bus": dict(zip(own_ties, buses[3:], strict=True)),
            }
    (folder / "areas").mkdir(parents=True, exist_ok=True)
    for path, document in documents.items():
        (folder / f"{path}.json").write_text(json.dumps(document))
    return load_study(folder)


def judge(negotiator: Path, folder: Path, seed: int, kind: str, **setting: Any) -> Verdict | None:
    """The yardstick for shedding is the cheapest schedule with no final level. The store is drained
    if a central solve can end a little higher for less than that is worth, and sheds no more.
    None means that the run was refused."""

    def central(final_mwh: float) -> tuple[float, float]:
        study = write_study(folder, seed, kind, scarce=True, final_mwh=final_mwh)
        result = solve_central(study, gap=1e-6).result
        checked = result and audit(study, result)
        return (checked.cost or 0, checked.shed_mwh) if checked else (np.inf, np.inf)

    calm = write_study(folder, seed, kind, scarce=False, final_mwh=FULL_MWH)
    base = rehearse(calm, Setting(negotiator, improve_for_s=0))
    study = write_study(folder, seed, kind, scarce=True, final_mwh=FULL_MWH)
    done = rehearse(study, Setting(negotiator, base=base, from_period=1, **setting))
    if not done.result:
        return None
    checked = audit(study, done.result, 1, base.result, also=wrong_prices)
    level_mwh = json.loads(done.result.plan_json["a"])["storage"]["s"]["level_mwh"][-1]
    least_mwh, is_drained = central(0)[1], False
    if level_mwh < FULL_MWH - PROBE_MWH:
        (cost, _), (dearer, shed_mwh) = (central(max(level_mwh, 0) + mwh) for mwh in (0, PROBE_MWH))
        is_drained = dearer - cost < PROBE_MWH * LEAST_WORTH and shed_mwh < least_mwh + 0.01
    needless_mwh, has_bound = checked.shed_mwh - least_mwh, done.gap_bound is not None
    return Verdict(needless_mwh, is_drained, len(checked.violations), has_bound, done.rounds)


def main(first_seed: int, count: int, kinds: list[str], rounds: int | None, slow: int) -> None:
    setting: dict[str, Any] = {"improve_for_s": IMPROVE_FOR_S}
    if rounds:
        setting = {"floor": lambda *_: 1, "floors_only": True, "deadline_s": rounds}
    if slow:
        setting = {"floor": lambda area, _: slow if area == "b" else 1, "floors_only": True}
    with tempfile.TemporaryDirectory() as name:
        negotiator = build_negotiator(folder := Path(name))
        for kind in kinds:
            totals = Counter[str]()
            for seed in range(first_seed, first_seed + count):
                found = judge(negotiator, folder / "study", seed, kind, **setting)
                print(kind, seed, found, flush=True)
                totals["refused"] += found is None
                if found is None:
                    continue
                sheds = found.needless_mwh > NOISE_MWH
                totals["shed for a level"] += sheds
                totals["MWh so shed"] += round(found.needless_mwh * sheds)
                totals["shed less than the prices ask"] += found.needless_mwh < -NOISE_MWH
                totals["drained"] += found.is_drained
                totals["invalid"] += found.violations > 0
                totals["without a bound"] += not found.has_bound
                totals["rounds"] += found.rounds
            print(f"{kind}:", ", ".join(f"{number} {what}" for what, number in totals.items()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("kinds", nargs="*", default=[*KINDS])
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--slow", type=int)
    main(**vars(parser.parse_args()))
