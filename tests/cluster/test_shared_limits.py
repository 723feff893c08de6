"""Shared limits on a real cluster: through scenarios, rolls and refusals, with their prices."""

import json

import numpy as np
import pytest
from tieline import Client

from tests.catalogue import TINY
from tests.cluster.rig import tieline, write_json

START = "2090-01-01T00:00:00Z"


def test_an_interface_binds_wherever_a_run_goes_and_is_priced(tmp_path):
    """The cheap north would send the south far more than the interface allows."""
    study, cluster, out = tmp_path / "study", tmp_path / "cluster", tmp_path / "result"
    TINY["pair"].study.write(study)
    tie = {"from": "north", "to": "south", "limit_mw": 500}
    limits = {"both": {"ties": {"one": 1, "two": 1}, "limit_mw": [1, 2, 3, 4, 5, 6, 7]}}
    grid = json.loads((study / "grid.json").read_bytes())
    grid |= {"ties": {"one": tie, "two": tie}, "limits": limits, "start": START}
    write_json(study / "grid.json", grid)
    for file in study.glob("areas/*.json"):
        longer = {"time_periods": 8, "demand": 100, "reserves": 0, "start": START}
        write_json(file, json.loads(file.read_bytes()) | longer)
    for name, patch in {
        "position": {"both": {"ties": None, "net_exports": {"north": 0.5}}},
        "contradiction": {"least": {"net_exports": {"north": -1}, "limit_mw": -1.9}},
        "too-much": {"both": None, "least": {"net_exports": {"north": -1}, "limit_mw": -300}},
    }.items():
        (study / "scenarios" / name).mkdir(parents=True)
        write_json(study / "scenarios" / name / "grid.json", {"limits": patch})

    def published(key):
        return json.loads((out / "schedule.json").read_bytes())[key]

    def run(*options):
        return tieline("run", "--dir", cluster, "--deadline", "60s", "--out", out, *options)

    def sums_mw(*options):
        run("--json", *options).json()
        return np.sum(list(published("flows").values()), axis=0)

    tieline("up", study, "--dir", cluster, "--replicas", 1, "--json").json()
    try:
        assert sums_mw() == pytest.approx([1, 2, 3, 4], abs=0.1)
        assert tieline("check", study, out, "--json").json()["valid"]
        ends, shadow = published("end_prices")["one"], published("shadow_prices")
        assert min(shadow["both"]) > 1
        assert shadow["both"] == pytest.approx(np.subtract(ends["to"], ends["from"]), rel=1e-3)
        assert tieline("schedule", "--dir", cluster, "--json").json()["shadow_prices"] == shadow
        assert list(Client(cluster).schedule().shadow_prices["both"]) == shadow["both"]

        what_if = "--what-if", "--scenario"
        assert sums_mw(*what_if, "position") == pytest.approx([2, 4, 6, 8], abs=0.2)
        assert published("shadow_prices")["both"][0] > 1.5 * shadow["both"][0]
        assert "limits/both" in tieline("check", study, out).stdout
        refusal = run(*what_if, "contradiction").stdout
        assert all(words in refusal for words in ("both", "least", "in period 0"))
        assert "limit least" in run(*what_if, "too-much").stdout

        assert sums_mw("--start", "2090-01-01T03:00:00Z") == pytest.approx([4, 5, 6, 7], abs=0.1)
        assert sums_mw("--from-period", 2) == pytest.approx([4, 5, 6, 7], abs=0.1)
        assert None not in published("shadow_prices")["both"]
        assert "limits.both.limit_mw" in run("--start", "2090-01-01T04:00:00Z").stderr
    finally:
        tieline("down", "--dir", cluster)
