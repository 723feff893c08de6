"""Studies whose messages are large, and whose areas' own problems are trivial."""

import shutil
from datetime import UTC, datetime, timedelta

import numpy as np

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import Rig, write_json

START = datetime(2090, 1, 1, tzinfo=UTC)


def day(number):
    return (START + timedelta(days=number)).isoformat()


def files(areas, ties, periods, length=None, *, hub=False, **in_areas):
    """Quarter-hours. The ties go round a ring, or all begin at the first area."""
    random, length = np.random.default_rng(1), length or periods
    names = [f"a{k}" for k in range(areas)]
    limit_mw = min(400, 1000 * areas / ties)
    grid = {"start": day(0), "periods": periods, "period_minutes": 15, "areas": names, "ties": {}}
    for k in range(ties):
        ends = (0, 1 + k % (areas - 1)) if hub else (k % areas, (k + 1) % areas)
        tie = {"from": names[ends[0]], "to": names[ends[1]], "limit_mw": limit_mw}
        grid["ties"][f"t{k}"] = tie | {"ramp_mw": 2 * limit_mw}
    found = {"grid.json": grid}
    for name in names:
        base, slope = random.uniform(3, 10), random.uniform(2e-4, 6e-4)
        curve = [{"mw": mw, "cost": mw * (base + slope * mw)} for mw in range(0, 20_001, 2000)]
        on = {"must_run": 1, "unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0}
        unit = unit_document(0, 20_000, 0, piecewise_production=curve, **on)
        demand = random.uniform(7000, 9000, length).round(1).tolist()
        area = {"start": day(0), "time_periods": length, "demand": demand, "reserves": 0}
        found[f"areas/{name}.json"] = area | {"thermal_generators": {"g": unit}} | in_areas
    return found


def domain(grid, rows, length=None, seed=1):
    """Flow-based limits that seldom bind. With a length, each weight is a series."""
    random = np.random.default_rng(seed)

    def weights():
        drawn = (random.uniform(0.01, 0.2, length) * random.choice([-1, 1]) for _ in grid["areas"])
        return dict(zip(grid["areas"], (np.round(w, 4).tolist() for w in drawn), strict=True))

    return {f"row{k}": {"net_exports": weights(), "limit_mw": 3000} for k in range(rows)}


def wind(farms, length, seed=1):
    """It makes a large file and a large plan."""
    forecasts = np.random.default_rng(seed).uniform(0, 4000 / farms, (farms, length)).round(3)
    rows = ({"power_output_minimum": 0, "power_output_maximum": mw} for mw in forecasts.tolist())
    return {"renewable_generators": {f"w{k}": row for k, row in enumerate(rows)}}


def write(rig, documents):
    for name, document in documents.items():
        write_json(rig.study / name, document)


def rig_of(scratch, documents, replicas=1):
    rig = Rig(scratch, 1, "--replicas", replicas, "--improve-for", 0)
    shutil.rmtree(rig.study)
    write(rig, documents)
    return rig


def has_logged(rig, words, node="coordinator-0"):
    return words in (rig.folder / rig.nodes()[node]["log"]).read_text()
