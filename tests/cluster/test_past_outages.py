"""Outages that ended before the latest horizon began, in runs over an earlier one."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from google.protobuf.json_format import ParseDict
from tieline.client import Access, Coordinator, Gateway, revising
from tieline.study import load_study, read_result
from tieline.study.times import time_text
from tieline.v1.coordinator_pb2 import TieOutage

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, write_json

pytestmark = pytest.mark.xdist_group("past-outages")

START, DAY, DAYS = datetime(2020, 1, 1, tzinfo=UTC), timedelta(days=1), 24
ROLLED = START + 20 * DAY


def write_study(rig: Rig) -> None:
    """The north has cheap coal, so the tie carries all that it can to the basin."""
    start, ties = time_text(START), {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
    frame = {"periods": DAYS, "period_minutes": 1440, "start": start}
    write_json(rig.study / "grid.json", frame | {"areas": [NORTH, BASIN], "ties": ties})
    series = {"start": start, "time_periods": 2 * DAYS, "demand": 150, "reserves": 0}
    for area, prices in {NORTH: {"coal": 10, "gas": 20}, BASIN: {"oil": 50}}.items():
        units = {name: unit_document(0, 400, price) for name, price in prices.items()}
        write_json(rig.study / f"areas/{area}.json", series | {"thermal_generators": units})


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    """Version 1 has two outages. Version 2 begins long after them, and has two more."""
    rig = Rig(tmp_path_factory.mktemp("past-outages"), 1, "--replicas", 1)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    write_study(rig)
    with rig.running():
        for options in ((), ("--start", time_text(ROLLED), "--from-period", 0)):
            rig.run(*options).json()
            rig("outage", "coal", "--area", NORTH, "--from", 1, "--until", 2, "--json").json()
            rig("outage", "east", "--from", 2, "--until", 3, "--json").json()
        yield rig


def test_a_run_over_an_earlier_horizon_respects_its_outages(rig: Rig) -> None:
    rig.run("--what-if", "--back-to", 1, "--out", out := rig.new_result()).json()
    result = read_result(out)
    coal = json.loads(result.plan_json[NORTH])["thermal"]["coal"]["mw"]
    planned = [[round(mw) for mw in row[:4]] for row in (coal, result.flows_mw["east"])]
    assert planned == [[190, 0, 150, 190], [40, 40, 0, 40]]


def test_the_list_leaves_out_what_was_over_before_the_horizon(rig: Rig) -> None:
    listed = rig("outage", "--json").json()
    units, ties = listed["areas"][NORTH]["outages"], listed["ties"]
    begin = [[outage["from"] for outage in each] for each in (units["coal"], ties["east"])]
    assert begin == [[time_text(ROLLED + DAY)], [time_text(ROLLED + 2 * DAY)]]


def test_a_run_over_forgotten_outages_is_refused(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    write_study(rig)
    minute = timedelta(minutes=1)
    spans = [(START + k * minute, START + (k + 1) * minute) for k in range(1001)]
    past = [{"from": time_text(begins), "until": time_text(ends)} for begins, ends in spans]
    with rig.running():
        for options in ((), ("--start", time_text(ROLLED), "--from-period", 0)):
            rig.run(*options).json()
        access = Access.open(rig.folder)
        with Gateway(access.endpoint(NORTH)) as gateway:
            recorded = {"recorded_outages": {"coal": past}}
            revising.change_file(gateway, "the past", lambda file, _: file.update(recorded))
        listed = rig("outage", "gas", "--area", NORTH, "--from", 1, "--json").json()
        assert [*listed["outages"]] == ["gas"]
        with Gateway(access.endpoint(NORTH)) as gateway:
            gateway.load_area((rig.study / f"areas/{NORTH}.json").read_bytes())
        rig.run("--what-if", "--back-to", 1).assert_bad_input("recorded_outages", "no longer kept")

        with Coordinator(access.endpoint(None)) as coordinator:
            add = [ParseDict(outage, TieOutage(tie="east")) for outage in past[:201]]
            coordinator.change_tie_outages(add)
            coordinator.load_grid(load_study(rig.study).grid.message())
        rig.run("--what-if", "--back-to", 1).assert_bad_input("the ties' outages", "no longer kept")
        rig.run("--what-if").json()
