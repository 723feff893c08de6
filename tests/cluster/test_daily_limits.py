"""A dispatcher loads the ties' limits from CSV."""

import json

import pytest

from tests.cluster.rig import Rig, tieline, write_json
from tests.cluster.test_benefit import DAYS, TIE_MW, pglib_south, write_study

pytestmark = pytest.mark.xdist_group("daily limits")


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    rig = Rig(tmp_path_factory.mktemp("limits"), 1, "--replicas", 1)
    write_study(rig.study, pglib_south)
    with rig.running():
        yield rig


def load(rig, text, *options):
    (table := rig.new_result().with_suffix(".csv")).write_text(text)
    return tieline("revise", table, "--dir", rig.folder / "credentials/coordination", *options)


def flows_mw(rig, day):
    """The tie is full whatever its limit. The files in force must agree with the result."""
    rig.run("--start", DAYS[day], "--from-period", 0, "--out", out := rig.new_result()).json()
    study = rig.new_result()
    assert rig("files", "--out", study).status == 0
    assert tieline("check", study, out, "--json").json()["valid"]
    return pytest.approx(json.loads((out / "schedule.json").read_text())["flows"]["link"], abs=0.5)


@pytest.mark.in_order  # It rolls the horizon from the first day to the third.
def test_a_table_narrows_its_periods_and_the_usual_limit_holds_in_all_others(rig):
    loaded = load(rig, "time,link\n2030-01-01T06:00Z,60\n2030-01-02T18:00Z,70", "--json").json()
    assert loaded["series"] == ["link.limit_mw"]
    assert flows_mw(rig, 0) == [TIE_MW, 60, *[TIE_MW] * 5, 70]
    assert flows_mw(rig, 1) == [*[TIE_MW] * 3, 70, *[TIE_MW] * 4]
    assert load(rig, "period,link.limit_mw [MW],link.reverse_limit_mw\n6,65,0").status == 0
    assert flows_mw(rig, 2) == [TIE_MW, TIE_MW, 65, *[TIE_MW] * 5]

    study = rig.new_result()
    assert rig("files", "--out", study).status == 0
    audit = rig("audit", "--json").json()
    for party in ("coordination", "areas/north"):
        assert tieline("load", study, "--dir", rig.folder / "credentials" / party).status == 0
    assert rig("audit", "--json").json() == audit
    assert rig("status").status == 0


def test_a_bad_table_changes_nothing(rig):
    audit = rig("audit", "--json").json()
    load(rig, "time,lnik\n2030-01-03T00:00Z,60").assert_bad_input(".csv", "lnik", "link?")
    load(rig, "time,link\n2030-01-03T00:00Z,-90").assert_bad_input(".csv", "ties.link.limit_mw")
    load(rig, "time,link\n2029-01-03T00:00Z,9").assert_bad_input("line 2", "before grid.json")
    write_json(whole := rig.new_result(), {"ties": {}})
    rig("revise", whole, "--grid").assert_bad_input("tieline load")
    assert rig("audit", "--json").json() == audit


def test_a_wider_limit_comes_with_a_warning(rig):
    assert "both operators" in load(rig, "time,link\n2031-01-01T00:00Z,81").stderr


@pytest.mark.in_order  # The 65 MW are those of the first test's table.
def test_a_period_gets_the_tightest_of_its_finer_rows(rig):
    rows = (f"2030-01-03T{hour:02}:00Z,{mw},{mw}" for hour, mw in ((6, 70), (8, 20), (10, 60)))
    table = "\n".join(["time,link,link.reverse_limit_mw", *rows])
    assert load(rig, table).status == 0
    assert flows_mw(rig, 2) == [TIE_MW, 20, 65, *[TIE_MW] * 5]


@pytest.mark.in_order  # It leaves a limit of 9,000 MW.
def test_an_operator_accepts_no_wider_limit_by_loading_what_files_wrote(rig):
    own, study = ("--dir", rig.folder / "credentials/areas/north"), rig.new_result()

    def accepted_mw():
        (file,) = tieline("accepted", *own, "--json").json()["files"]
        return file["ties"]["link"]["limit_mw"]

    assert tieline("files", *own, "--out", study).status == 0
    assert tieline("load", study, *own, "--replace", "grid.json").status == 0
    before_mw = accepted_mw()
    assert load(rig, "time,link\n2031-01-01T00:00Z,9000").status == 0
    assert tieline("files", *own, "--out", study).status == 0
    path = study / "areas/north.json"
    write_json(path, json.loads(path.read_text()) | {"reserves": 1})
    tieline("load", study, *own).assert_bad_input("--replace grid.json", "--keep grid.json")
    assert tieline("load", study, *own, "--keep", "grid.json").status == 0
    tieline("load", study, *own)
    assert accepted_mw() == before_mw
    assert tieline("files", *own, "--out", again := rig.new_result()).status == 0
    assert json.loads((again / "areas/north.json").read_text())["reserves"] == 1
    assert tieline("load", study, *own, "--replace", "grid.json").status == 0
    assert accepted_mw() == 9000
