"""Tiny random studies with contingencies, line outages, load shapes and priced overloads."""

import json
from itertools import combinations
from random import Random

import numpy as np
import pytest
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.cluster.rig import write_json
from tests.negotiation.real_areas import PERIODS, series, write_study

BUSES = "wxyz"


def random_network(rng, area, ties):
    lines = {
        a + b: {"from": a, "to": b, "reactance": rng.uniform(0.05, 0.3)}
        | {"limit_mw": rng.choice([100, series(rng, 60, 140)])}
        | rng.choice([{}, {"emergency_limit_mw": series(rng, 90, 150)}])
        for a, b in [*combinations(BUSES, 2), "zs"]
    }
    for name in rng.sample(list(lines)[:-1], rng.choice([0, 2])):
        lines[name]["in_service"] = [rng.randint(0, 1) for _ in range(PERIODS)]
    shares = np.array([series(rng, 0.1, 1) for _ in BUSES])[:, : rng.choice([1, PERIODS])]
    shares = (shares / shares.sum(axis=0)).squeeze().tolist()
    kinds = ("thermal_generators", "renewable_generators", "storage")
    return {
        "load_share": dict(zip(BUSES, shares, strict=True)) | {"s": 0},
        "lines": lines,
        "generator_bus": {n: rng.choice(BUSES + "s") for kind in kinds for n in area.get(kind, ())},
        "tie_bus": {name: rng.choice(BUSES) for name in ties},
        "contingencies": rng.choice(["all", "all", [], rng.sample(list(lines), 3)]),
    }


def write_secure_study(folder, seed):
    write_study(folder, seed)
    rng, grid = Random(seed), json.loads((folder / "grid.json").read_text())
    if is_meshed := rng.random() < 0.5:
        for tie in grid["ties"].values():
            del tie["loss_factor"]
            tie |= {"kind": "ac", "reactance": 0.1}
    write_json(folder / "grid.json", grid)
    for name in grid["areas"]:
        area = json.loads((path := folder / f"areas/{name}.json").read_text())
        network = random_network(rng, area, [tie for tie in grid["ties"] if name in tie])
        if seed % 2:
            network["overload_price"] = rng.choice([5, 60, 2000])
            for line in network["lines"].values():
                line["limit_mw"] = rng.choice([30, 60])
        area |= {"network": network, "share_market_flows": is_meshed, "shedding_price": 500}
        area["share_equivalent"] = is_meshed
        write_json(path, area)


@pytest.mark.parametrize("seed", range(8))
def test_a_run_is_valid_and_its_bound_and_prices_are_true(seed, negotiator, tmp_path):
    check_against_central(tmp_path, seed, Setting(negotiator, improve_for_s=0))


def check_against_central(folder, seed, setting):
    write_secure_study(folder, seed)
    study = load_study(folder)
    central, run = solve_central(study, gap=1e-7), rehearse(study, setting)
    assert central.result
    assert central.cost is not None
    best = audit(study, central.result)
    assert best.valid, best.violations
    assert best.cost == pytest.approx(central.cost, abs=0.01)

    assert run.result, run.reason
    found = audit(study, run.result, also=wrong_prices)
    assert found.valid, found.violations
    assert found.cost is not None
    assert run.gap_bound is not None
    assert found.cost - central.cost <= run.gap_bound + 0.5, "the bound is false"
    return run
