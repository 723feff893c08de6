"""Tiny random studies with stores, deratings, fuel prices and losses, against a central solve.

python -m tests.negotiation.real_areas FIRST END tries many.
"""

import sys
from dataclasses import replace
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import pytest
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json

PERIODS = 6


def series(rng, low, high):
    return [round(rng.uniform(low, high), 2) for _ in range(PERIODS)]


def random_store(rng):
    capacity_mwh = rng.choice([20, 100, 400])
    return {
        "discharge_mw": rng.choice([40, series(rng, 0, 60)]),
        "charge_mw": rng.choice([0, 30, [rng.choice([0, 50]) for _ in range(PERIODS)]]),
        "capacity_mwh": capacity_mwh,
        "minimum_mwh": rng.choice([0, series(rng, 0, 5)]),
        "initial_mwh": capacity_mwh / 2,
        "charge_efficiency": rng.choice([1, 0.85]),
        "discharge_efficiency": rng.choice([1, 0.9]),
        "inflow_mw": rng.choice([0, series(rng, 0, 40)]),
        "cost_per_mwh": rng.choice([0, 3]),
        "holds_reserve": rng.random() < 0.5,
    }


def random_area(rng):
    area = {
        "time_periods": PERIODS,
        "demand": series(rng, 60, 200),
        "reserves": rng.choice([0, 15]),
    }
    if rng.random() < 0.2:
        lake = {"discharge_mw": 260, "capacity_mwh": 3000, "initial_mwh": 2000}
        lake |= {"inflow_mw": rng.choice([210, 300]), "holds_reserve": True}
        return area | {"thermal_generators": {}, "storage": {"lake": lake}}
    # A subsidised unit makes prices negative.
    prices = [rng.choice([-20, 10, 25]), rng.uniform(20, 50)]
    units = {f"g{n}": unit_document(rng.choice([0, 30]), 250, p) for n, p in enumerate(prices)}
    for unit in units.values():
        unit["time_up_minimum"] = rng.randint(1, 3)
        for field, most in (("available_mw", 320), ("cost_factor", 2)):
            values = series(rng, 0, most)
            if rng.random() < 0.5:
                unit[field] = values
    wind = {"power_output_minimum": 0, "power_output_maximum": series(rng, 0, rng.choice([9, 300]))}
    return area | {
        "thermal_generators": units | {"peak": unit_document(0, 250, 90)},
        "renewable_generators": {"wind": wind},
        "storage": {f"s{n}": random_store(rng) for n in range(rng.randint(0, 2))},
    }


def random_network(rng, area, ties):
    buses = "xyz"
    kinds = ("thermal_generators", "renewable_generators", "storage")
    return {
        "load_share": dict(zip(buses, (0.5, 0.3, 0.2), strict=True)),
        "lines": {
            a + b: {"from": a, "to": b, "reactance": 0.1, "limit_mw": 90}
            for a, b in ("xy", "yz", "zx")
        },
        "generator_bus": {name: rng.choice(buses) for kind in kinds for name in area.get(kind, ())},
        "tie_bus": {name: rng.choice(buses) for name in ties},
    }


def write_study(folder, seed):
    rng = Random(seed)
    pairs = rng.choice([["ab"], ["ab", "ba"], ["ab", "bc"], ["ab", "bc", "ca"]])
    ties = {
        pair: {"from": pair[0], "to": pair[1], "kind": "hvdc", "limit_mw": rng.choice([40, 120])}
        | {"loss_factor": rng.choice([0, 0.03, 0.2])}
        | rng.choice([{}, {"ramp_mw": 30}])
        for pair in pairs
    }
    names = sorted({*"".join(pairs)})
    grid = {"periods": PERIODS, "period_minutes": rng.choice([15, 60]), "areas": names}
    write_json(folder / "grid.json", grid | {"ties": ties})
    for name in names:
        area = random_area(rng)
        if rng.random() < 0.4:
            area["network"] = random_network(rng, area, [tie for tie in ties if name in tie])
        write_json(folder / f"areas/{name}.json", area)


def check_against_central(folder, seed, setting):
    write_study(folder, seed)
    study = load_study(folder)
    central = solve_central(study, gap=1e-7)
    assert central.result, central.outcome
    assert central.cost is not None
    best = audit(study, central.result)
    assert best.valid, best.violations
    assert best.cost == pytest.approx(central.cost, abs=0.01), "the validator has another cost"

    run = rehearse(study, replace(setting, processor_limit_s=20))
    assert run.result, run.reason
    found = audit(study, run.result, also=wrong_prices)
    assert found.valid, found.violations
    assert run.gap_bound is not None or setting.solver == "bids-only", "there is no bound"
    if run.gap_bound is not None:
        assert found.cost is not None
        assert found.cost - central.cost <= run.gap_bound + 0.5, "the bound is false"
    return run


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        negotiator = build_negotiator(Path(scratch))
        for seed in range(*map(int, sys.argv[1:3])):
            try:
                setting = Setting(negotiator, [*sys.argv, "default"][3], improve_for_s=0)
                run = check_against_central(Path(scratch, str(seed)), seed, setting)
                print(f"seed {seed} passed in {run.rounds} rounds", flush=True)
            except AssertionError as error:
                print(f"seed {seed} FAILED: {error}", flush=True)
