"""No run plans an hour with another hour's numbers, and `status` says so before one is refused."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from tieline.client import Access, Gateway

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import DEADLINE_S, Done, tieline, write_json

DAY, NEXT_DAY = "2090-01-31T00:00:00Z", "2090-02-01T00:00:00Z"
LIMITS_MW = [11, 12, 13, 14, 15, 16]  # of six hours each, so for a day and a half


def area(demand_mw: object, price: float, **more: object) -> dict[str, Any]:
    units = {"g": unit_document(0, 900, price)}
    return {
        "time_periods": 4,
        "demand": demand_mw,
        "reserves": 0,
        "thermal_generators": units,
    } | more


def grid(limit_mw: object, start: str = DAY) -> dict[str, Any]:
    ties = {"t": {"from": "a", "to": "b", "limit_mw": limit_mw}}
    return {"periods": 4, "period_minutes": 360, "start": start, "areas": ["a", "b"], "ties": ties}


class Service:
    def __init__(self, folder: Path) -> None:
        self.folder, self.study = folder, folder / "study"

    def command(self, *words: object) -> Done:
        return tieline(*words, "--dir", self.folder / "cluster")

    def must(self, *words: object) -> Done:
        done = self.command(*words)
        assert done.status == 0, done.stdout + done.stderr
        return done

    def run(self, *options: object) -> Done:
        limits = "--deadline", f"{DEADLINE_S}s", "--improve-for", "0s"
        return self.command("run", *limits, "--out", self.folder / "result", *options)

    def result(self, name: str) -> Any:
        return json.loads((self.folder / "result" / name).read_bytes())

    def status(self) -> Any:
        return json.loads(self.command("status", "--json").stdout)


@pytest.fixture
def service(tmp_path: Path) -> Iterator[Service]:
    service = Service(tmp_path)
    files = {
        "grid.json": grid(LIMITS_MW),
        "areas/a.json": area([100, 200, 300, 400], 10),
        "areas/b.json": area(50, 90, start=DAY, time_periods=12),
        "scenarios/narrow/grid.json": {"ties": {"t": {"limit_mw": [5] * 6}}},
        "scenarios/shut/grid.json": {"ties": {"t": {"limit_mw": 0}}},
        "scenarios/cold/areas/b.json": {"demand": [70] * 12},
        "scenarios/warm/areas/b.json": {"demand": 30},
    }
    for path, document in files.items():
        write_json(service.study / path, document)
    try:
        service.must("up", service.study, "--replicas", 1)
        yield service
    finally:
        service.command("down")


def test_each_hour_has_its_own_numbers_until_they_run_out(service: Service) -> None:
    ends = {
        "ties.t.limit_mw of grid.json": "2090-02-01T12:00:00Z",
        "ties.t.limit_mw of scenarios/narrow/grid.json": "2090-02-01T12:00:00Z",
        "areas/b.json": "2090-02-03T00:00:00Z",
    }
    validated = json.loads(tieline("validate", service.study, "--json").stdout)
    assert service.status()["series_ends"] == validated["series_ends"] == ends
    assert any("cold/areas/b.json has no start" in note for note in validated["notes"])
    assert "areas/a.json has no start" in service.must("status").stdout
    dispatcher = tieline("status", "--dir", service.folder / "cluster/credentials/coordination")
    assert "run out at 2090-02-01T12:00:00Z: ties.t.limit_mw of grid.json" in dispatcher.stdout

    assert service.run("--start", "2090-01-31T12:00Z").status == 0
    assert service.result("schedule.json")["flows"]["t"] == pytest.approx(LIMITS_MW[2:], abs=0.3)
    made_mw = service.result("dispatch/a.json")["thermal"]["g"]["mw"]
    assert made_mw == pytest.approx([313, 414, 115, 216], abs=0.3)
    assert tieline("check", service.study, service.folder / "result").status == 0

    for options in ([], ["--what-if"], ["--scenario", "narrow"]):
        refused = service.run("--start", "2090-01-31T18:00Z", *options)
        assert refused.status == 2
        assert "ties.t.limit_mw: has no number for 2090-02-01T12:00:00Z" in refused.stderr
    assert (
        service.run("--start", "2090-01-31T18:00Z", "--scenario", "shut", "--what-if").status == 0
    )

    write_json(service.study / "grid.json", grid(LIMITS_MW, NEXT_DAY))
    service.must("load")
    assert "has no number for 2090-01-31T12:00:00Z" in service.status()["obstacles"][0]


@pytest.mark.parametrize("by", ["revise", "load"])
def test_a_patch_does_not_move_on_with_its_file(service: Service, by: str) -> None:
    tomorrow = service.study / "areas/b.json" if by == "load" else service.folder / "b.json"
    write_json(tomorrow, area(50, 90, start=NEXT_DAY, time_periods=12))
    write_json(service.study / "grid.json", grid(LIMITS_MW, NEXT_DAY))
    service.must("load")
    if by == "revise":
        service.must("revise", tomorrow, "--area", "b")
    warnings = " ".join(service.status()["warnings"])
    for scenario, file in (("cold", "areas/b.json"), ("narrow", "grid.json")):
        fault = f"scenarios/{scenario}/{file}: start: is missing"
        refused = service.run("--scenario", scenario, "--what-if")
        assert (refused.status, fault in refused.stderr, fault in warnings) == (2, True, True)
    for scenario in ("warm", "shut"):  # These say nothing of any particular hour.
        assert scenario not in warnings
        assert service.run("--scenario", scenario, "--what-if").status == 0

    narrow = {"start": NEXT_DAY, "ties": {"t": {"limit_mw": [5] * 6}}}
    write_json(service.study / "scenarios/narrow/grid.json", narrow)
    write_json(service.study / "scenarios/cold/areas/b.json", {"demand": [71] * 12})
    if by == "revise":  # The patch is for the day of its folder's file.
        (service.study / "areas/b.json").write_bytes(tomorrow.read_bytes())
    service.must("load")
    assert not any("start" in warning for warning in service.status()["warnings"])
    for scenario in ("cold", "narrow"):
        assert service.run("--scenario", scenario, "--what-if").status == 0


def test_a_patch_that_is_loaded_with_its_moved_file_is_for_the_new_day(service: Service) -> None:
    write_json(service.study / "areas/b.json", area(50, 90, start=NEXT_DAY, time_periods=12))
    write_json(service.study / "scenarios/cold/areas/b.json", {"demand": [71] * 12})
    write_json(service.study / "grid.json", grid(LIMITS_MW, NEXT_DAY))
    write_json(service.study / "scenarios/narrow/grid.json", {"ties": {"t": {"limit_mw": [6] * 6}}})
    service.must("load")
    for scenario in ("cold", "narrow"):
        assert service.run("--scenario", scenario, "--what-if").status == 0


@pytest.mark.parametrize("kind", [("--patch",), ("--scenario", "cold")])
def test_a_lone_patch_must_name_its_day_once_its_file_has_moved(
    service: Service, kind: tuple[str, ...]
) -> None:
    def revise(document: dict[str, Any], *options: str) -> Done:
        write_json(path := service.folder / "sent.json", document)
        return service.command("revise", path, "--area", "b", *options)

    wind = {"demand": [60] * 12}
    assert revise(wind, *kind).status == 0
    assert revise(area(50, 90, start=NEXT_DAY, time_periods=12)).status == 0
    for late in (wind, wind | {"start": DAY}, {"outages": {"g": {"from": 2}}}):
        revise(late, *kind).assert_bad_input("sent.json", "start")
    with Gateway(Access.open(service.folder / "cluster").endpoint("b")) as gateway:
        assert json.loads(gateway.area().json)["demand"] == 50
    for fitting in (wind | {"start": NEXT_DAY}, {"demand": 60}):
        assert revise(fitting, *kind).status == 0


def test_status_names_a_stored_file_that_cannot_be_planned_with(service: Service) -> None:
    lowered = {"g": {"piecewise_production": [{"mw": 50, "cost": 0}, {"mw": 900, "cost": 9}]}}
    file = area(100, 10)
    file["thermal_generators"]["g"] |= lowered["g"]
    with Gateway(Access.open(service.folder / "cluster").endpoint("a")) as gateway:
        gateway.load_area(json.dumps({"thermal_generators": lowered}).encode(), "old", revised=True)
        assert "scenarios/old/areas/a.json: thermal_generators.g" in service.status()["warnings"][0]
        gateway.load_area(json.dumps(file).encode())
    done = service.command("status")
    assert done.status == 4
    assert "areas/a.json: thermal_generators.g.piecewise_production: begins at 50" in done.stdout
    service.must("outage", "g", "--area", "a", "--from", 1)


def test_status_names_a_program_that_ends_before_a_horizon_from_noon(service: Service) -> None:
    assert service.run("--start", "2090-01-31T12:00Z").status == 0
    with Gateway(Access.open(service.folder / "cluster").endpoint("a")) as gateway:
        gateway.load_area(b'{"solver": "program"}')
    assert "areas/a.json: start: is missing" in service.status()["obstacles"][0]
