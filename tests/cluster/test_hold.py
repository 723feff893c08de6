"""`--allow-hold` on real processes. internal/testonly/sim has the cases and the faults."""

import json
from pathlib import Path
from typing import Any

from tests.cluster.rig import BASIN, NORTH, Rig, write_json


def test_a_run_goes_on_around_an_area_without_a_worker(tmp_path: Path) -> None:
    def read(result: Path, file: str) -> Any:
        return json.loads((result / file).read_bytes())

    rig = Rig(tmp_path, 1, "--replicas", 1)
    demand = read(rig.study, f"areas/{BASIN}.json")["demand"]
    milder = {"demand": [0.99 * mw for mw in demand]}
    write_json(rig.study / f"scenarios/mild/areas/{BASIN}.json", milder)
    with rig.running():
        old, new = rig.new_result(), rig.new_result()
        assert rig.run("--allow-hold", "--out", old).json()["held"] == []
        rig.kill(f"{NORTH}-worker-0")
        report = rig.run("--allow-hold", "--scenario", "mild", "--out", new).json()
        assert (report["version"], report["held"], report["gap_bound"]) == (2, [NORTH], None)
        assert f"{NORTH} was held" in report["gap_note"]
        rig.assert_right_prices(new, "--scenario", "mild")

        plan, held = f"dispatch/{NORTH}.json", {"version": 2, "held": [NORTH]}
        assert read(new, plan) == read(old, plan) | {"version": 2}
        was, now = (read(result, "schedule.json") for result in (old, new))
        prices = {key: now[key] for key in ("end_prices", "prices_agreed")}
        assert now == was | held | prices
        for name, tie in read(rig.study, "grid.json")["ties"].items():
            end = "from" if tie["from"] == NORTH else "to"
            assert now["end_prices"][name][end] == was["end_prices"][name][end]
        assert rig.schedule("--node", f"{NORTH}-gateway-0") == read(new, "schedule.json")
        assert f"{NORTH} is held" in str(rig("status", "--json").json(4)["warnings"])

        refused = rig.run("--allow-hold", "--scenario", "cold-snap", deadline=2).json(3)
        assert "cannot be held: its plan of version 2 was confirmed on other" in refused["reason"]

        rig.up()
        report = rig.run("--allow-hold").json()
        assert (report["version"], report["held"]) == (3, [])
        assert report["gap_bound"] is not None
