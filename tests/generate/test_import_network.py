"""`import-network` as operators use it. test_imported_flows.py checks the physics."""

import math
import re
import shutil
import sys
import zipfile
from collections import defaultdict
from datetime import UTC, datetime
from unittest.mock import ANY

import numpy as np
import pytest
from tieline.generate.grid_model import Choices, import_network
from tieline.generate.grid_model.raw import read_raw
from tieline.study import InputError, load_study
from tieline.study.usual_values import NOTE, Note, at, notes_on, usual_values

from tests.generate.imports import (
    BE,
    BOTH,
    FR,
    RAW,
    changed,
    contents,
    edit,
    fetch,
    imported,
    named,
    read,
)

powsybl = pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")

UNITS = """unit,kind,cost_per_mwh,no_load_cost_per_hour,startup_cost,ramp_mw_per_hour,min_up_hours
B1-G1,thermal,20,400,3000,120,1.6
B3-G2,thermal,90.5,,,,
"""


@pytest.fixture
def study(tmp_path):
    return tmp_path / "study"


def test_what_is_imported_of_an_area_is_private(study):
    imported(RAW, study)
    files = [path for path in study.rglob("*") if path.is_file() and path != study / "grid.json"]
    assert study / ".imported/areas/NORTH.json" in files
    assert not [path for path in files if path.stat().st_mode & 0o077]


def test_raw_keeps_its_areas_ratings_and_shifter(study):
    found = imported(RAW, study)
    shifter = read(study, "grid")["ties"]["T-4-2-1"]
    assert (shifter["from"], shifter["to"], shifter["shift_degrees"]) == ("NORTH", "SOUTH", -3)
    assert (shifter["limit_mw"], shifter["emergency_limit_mw"]) == (250, 300)
    line = {"from": "B1", "to": "B2", "reactance": 0.02, "limit_mw": 600, "emergency_limit_mw": 700}
    assert read(study, "areas/NORTH")["network"]["lines"] == {"L-1-2-1": line}
    assert read(study, "areas/SOUTH")["demand"] == 400
    assert named(found, "without data") == ["B1-G1", "B3-G1", "B3-G2"]
    assert found.consents == ["NORTH", "SOUTH"]


def test_second_ratings_of_version_35_and_of_three_windings():
    text = """@!IC,SBASE,REV
0, 100.0, 35, 0, 0, 50.0

title
GENERAL, THRSHZ=0.0001
0 / system
1,'A/B, C',400.0
2
3
0 / buses
0
0
0
@! I, J
1,-2,'A ',0.0,0.1,0.0,'a name',100.0,150.0,170.0
1 3 '1' 0.0 0.1 0.0 '' 100.0 0.0
0 / branches
0 / switching devices
1,2,3,'1',1,1,1
0,0.1,100
1.0,,0.0,200.0,220.0
1.0,,0.0,200.0,200.0
1.0,,0.0,50.0,100.0
0
Q"""
    expected = {("L-1-2-A", ""): 1.5, ("T-1-2-3-1", "1"): 1.1, ("T-1-2-3-1", "3"): 2}
    assert read_raw("a.raw", text.encode(), defaultdict(list)).emergency_factors == expected


def test_the_emergency_rating_is_the_one_that_lasts_longest(study):
    powsybl.network.create_micro_grid_be_network().save(file := study.with_name("be.xiidm"))
    imported(file, study)
    line = read(study, "areas/BE")["network"]["lines"]["b58bf21a-096a-4dae-9a01-3f03b60c24c7"]
    expected = [math.sqrt(3) * 225 * amperes / 1000 for amperes in (1443, 1574)]
    assert [line["limit_mw"], line["emergency_limit_mw"]] == pytest.approx(expected, abs=1e-3)


def test_of_several_sets_of_limits_the_tightest_counts_unless_one_is_chosen(study):
    network = powsybl.network.create_ieee14()
    for line in ("L1-2-1", "L1-5-1"):
        for season, mw in (("summer", 80.0), ("winter", 120.0)):
            limit = {"name": "", "type": "ACTIVE_POWER", "value": mw, "acceptable_duration": -1}
            network.create_loading_limits(element_id=line, side="ONE", group_name=season, **limit)
    network.update_lines(id="L1-5-1", selected_limits_group_1="winter")
    network.save(file := study.with_name("model.xiidm"))
    found = imported(file, study)
    lines = read(study, "areas/main")["network"]["lines"]
    assert [lines[name]["limit_mw"] for name in ("L1-2-1", "L1-5-1")] == [80, 120]
    assert {*named(found, "without a rating")} == lines.keys() - {"L1-2-1", "L1-5-1"}


@pytest.mark.parametrize(("origin", "limit_mw"), [("CGMES", 80), ("test", 96)])
def test_a_links_capacity_is_the_stated_one_and_not_the_librarys_guess(study, origin, limit_mw):
    network = powsybl.network.create_four_substations_node_breaker_network()
    network.update_hvdc_lines(id="HVDC2", max_p=96)  # 1.2 times its set point
    text = re.sub('sourceFormat="[^"]*"', f'sourceFormat="{origin}"', network.save_to_string())
    (file := study.with_name("model.xiidm")).write_text(text)
    assert named(imported(file, study), "stated capacity") == ["HVDC2"] * (origin == "CGMES")
    found = [(tie["limit_mw"], tie["loss_factor"]) for tie in read(study, "grid")["ties"].values()]
    assert found == [(300, 0.022), (limit_mw, 0.022)]


def test_cgmes_may_be_a_folder_or_an_archive_of_archives(study, tmp_path):
    (folder := tmp_path / "profiles").mkdir()
    powsybl.network.create_ieee14().save(folder / "model", "CGMES")
    with zipfile.ZipFile(nested := tmp_path / "nested.zip", "w") as outer:
        for profile in folder.iterdir():
            with zipfile.ZipFile(packed := tmp_path / "one.zip", "w") as inner:
                inner.write(profile, profile.name)
            outer.write(packed, f"day/{profile.stem}.zip")
    assert imported(folder, study).buses == imported(nested, study).buses == {"main": 14}


def test_a_row_becomes_a_unit_in_the_studys_periods(study):
    found = imported(RAW, study, UNITS, period_minutes=15, periods=8)
    unit = read(study, "areas/NORTH")["thermal_generators"]["B1-G1"]
    assert unit["piecewise_production"] == [{"mw": 100, "cost": 600}, {"mw": 800, "cost": 4100}]
    assert (unit["ramp_up_limit"], unit["time_up_minimum"], unit["power_output_t0"]) == (30, 7, 350)
    assert unit["startup"] == [{"lag": 1, "cost": 3000}]
    south = read(study, "areas/SOUTH")
    assert south["thermal_generators"]["B3-G2"]["unit_on_t0"] == 0  # It is disconnected.
    assert south["renewable_generators"] == {
        "B3-G1": {"power_output_minimum": 250, "power_output_maximum": 250}
    }
    assert named(found, "without data") == ["B3-G1"]


def test_stores_and_renewables(study):
    table = """unit;kind;available_mw;charge_mw;capacity_mwh;initial_mwh;charge_efficiency
B3-G1;renewable;310,5;;;;
B3-G2;Store;;100;800;400;0,8"""
    imported(RAW, study, table)
    south = read(study, "areas/SOUTH")
    assert south["renewable_generators"]["B3-G1"]["power_output_maximum"] == 310.5
    store = {"discharge_mw": 120, "charge_mw": 100, "capacity_mwh": 800, "initial_mwh": 400}
    assert south["storage"] == {"B3-G2": store | {"charge_efficiency": 0.8}}


def test_the_template_can_be_filled_in_where_it_is_and_is_never_replaced(study):
    table = imported(RAW, study).template
    table.write_text(filled := table.read_text().replace("100,800,,", "100,800,,25"))
    assert import_network(RAW, study, Choices(units=[table])).template is None
    assert [*read(study, "areas/NORTH")["thermal_generators"]] == ["B1-G1"]
    later = imported(changed(RAW, study, ("^3,'2'", "3,'7'")), study).template
    assert [line.split(",")[0] for line in later.read_text().splitlines()[1:]] == ["B3-G7"]
    assert table.read_text() == filled


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("unit,kind,cost_per_mwh\nB1-G9,thermal,20", "line 2, unit: 'B1-G9' is no generator"),
        ("unit,kind,startup_cost\nB1-G1,thermal,20", "line 2, cost_per_mwh: is needed"),
        ("unit,kind,cost_per_mwh\nB1-G1,coal,20", "line 2, kind: must be one of"),
        ("unit,kind,cost_per_mwh\nB1-G1,renewable,20", "cost_per_mwh: must be empty"),
        ("unit,kind,cost_per_mwh\nB1-G1,thermal,1.250", "could be thousands"),
        ("unit,kind,cost_per_mwh,min_mw\nB1-G1,thermal,2,900", "min_mw: is above max_mw"),
        ("unit,kind,cost_per_mwh,initial_mw\nB1-G1,thermal,2,50", "initial_mw: must be 0, or"),
        ("unit,kind,max_mw\nB1-G1,thermal,200", "line 2, max_mw: differs .* needs cost_per_mwh"),
        ("unit,kind,cost\nB1-G1,thermal,20", "column cost: is none of"),
        (UNITS + "B1-G1,thermal,20,,,,", "line 4, unit: 'B1-G1' has a row already"),
    ],
)
def test_a_bad_table_is_named_and_changes_nothing(study, table, message):
    imported(RAW, study)
    before = contents(study)
    with pytest.raises(InputError, match=f"table.csv: .*{message}"):
        imported(RAW, study, table)
    assert contents(study) == before


def test_a_placeholder_is_no_capacity(study):
    file = changed(RAW, study, ("800.0,100.0", "9999.0,-9999.0"))
    with pytest.raises(InputError, match="max_mw: is needed, since the grid model"):
        imported(file, study, UNITS)
    assert not study.exists()


def test_bad_files_and_a_missing_library(study, monkeypatch):
    (file := study.with_name("notes.uct")).write_text("no model")
    with pytest.raises(InputError, match=r"notes\.uct: cannot be read .* UCTE-DEF"):
        imported(file, study)
    monkeypatch.setitem(sys.modules, "pypowsybl", None)
    with pytest.raises(InputError, match=r"pip install 'tieline\[powsybl\]'"):
        imported(RAW, study)
    assert not study.exists()


def test_operators_who_swap_only_their_borders_get_the_merged_models_study(study, tmp_path):
    imported(BOTH, study)
    for file, name in ((BE, "BE"), (FR, "FR")):
        imported(file, tmp_path / name)
    alone = read(tmp_path / "BE", "grid")["ties"]["XBF_1 11"]
    assert (alone["to"], alone["limit_mw"], alone["reverse_limit_mw"]) == ("outside", 150, -150)
    for file, name, other in ((BE, "BE", "FR"), (FR, "FR", "BE")):
        border = (tmp_path / other / f"borders/{other}.json").read_bytes()
        (tmp_path / name / f"borders/{other}.json").write_bytes(border)
        import_network(file, tmp_path / name, Choices())
        load_study(tmp_path / name, only=[name, "outside"])
        for part in ("grid", f"areas/{name}", "areas/outside"):
            assert read(tmp_path / name, part) == read(study, part)
    tie = read(study, "grid")["ties"]["XBF_1 11"]
    assert tie["reactance"] == pytest.approx((10 + 6) * 100 / 380**2)
    assert tie["limit_mw"] == pytest.approx(math.sqrt(3) * 380 * 0.8, abs=1e-3)


def test_the_outside_needs_no_forecast_for_a_later_day(study):
    imported(BE, study, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "grid", lambda grid: grid.update(start="2030-02-03T05:00Z"))
    load_study(study, only=["outside"]).check_horizon()
    with pytest.raises(InputError, match="load a forecast"):
        load_study(study).check_horizon()


def test_only_takes_one_operator_from_a_file_of_several(study, tmp_path):
    imported(RAW, tmp_path / "whole")
    assert imported(RAW, study, only="NORTH").buses == {"NORTH": 2}
    assert b"B3-G1" not in b"".join(contents(study).values())
    exports_mw = [tie["limit_mw"] for tie in read(study, "grid")["ties"].values()]
    assert sum(exports_mw) == pytest.approx(350 - 200, abs=0.01)
    imported(RAW, study, only="SOUTH")
    assert read(study, "grid") == read(tmp_path / "whole", "grid")


def test_a_refresh_follows_the_model_and_keeps_what_the_operator_gave(study):
    imported(RAW, study, UNITS, periods=2)

    def own(area):
        area |= {"demand": [180, 220], "shedding_price": 4000}
        area["thermal_generators"]["B1-G1"]["cost_factor"] = [1, 2]
        area["network"]["overload_price"] = 900
        area["network"]["lines"]["L-1-2-1"]["limit_mw"] = 555

    edit(study, "areas/NORTH", own)
    edit(study, "grid", lambda grid: grid["ties"]["T-4-2-1"].update(ramp_mw=70))
    expected, units = read(study, "areas/NORTH"), read(study, "areas/SOUTH")["thermal_generators"]
    changes = [
        ("^(1,2,.*)0.02,0.0,600.0", r"\g<1>0.03,0.0,650.0"),
        ("^(4,'1 ',1,2,1,)400", r"\g<1>420"),
        ("^(3,'1 ',)250", r"\g<1>270"),
        (",3.0,250.0", ",5.0,250.0"),
    ]
    found = imported(changed(RAW, study, *changes, ("^3,'2'.*\n", "")), study)
    expected["network"]["lines"]["L-1-2-1"]["reactance"] = 0.03
    assert read(study, "areas/NORTH") == expected | {"x-import": ANY}
    assert named(found, "were kept") == ["NORTH: network.lines.L-1-2-1.limit_mw"]
    tie, south = read(study, "grid")["ties"]["T-4-2-1"], read(study, "areas/SOUTH")
    assert (tie["shift_degrees"], tie["ramp_mw"], south["demand"]) == (-5, 70, 420)
    assert south["renewable_generators"]["B3-G1"]["power_output_minimum"] == 270
    assert (named(found, "no longer has"), south["thermal_generators"]) == (["B3-G2"], {})

    imported(RAW, study)
    assert read(study, "areas/SOUTH")["thermal_generators"] == units
    imported(RAW, study, UNITS.replace(",20,", ",30,"))
    unit = read(study, "areas/NORTH")["thermal_generators"]["B1-G1"]
    assert (unit["piecewise_production"][0]["cost"], unit["cost_factor"]) == (3400, [1, 2])


TIE_OPEN = r"^(1,3,'1 '(,[^,]*){10}),1,", r"\1,0,"
SPARE = "^(1,2,)'1 '(.*)", r"\g<0>\n\1'2 '\2"
SPARE_OPEN = r"^(1,2,'2 '(,[^,]*){10}),1,", r"\1,0,"


@pytest.mark.parametrize(
    ("edits", "afterwards"),
    [
        ({}, {"limit_mw": 150}),
        ({"limit_mw": 120}, {"limit_mw": 120}),
        ({"limit_mw": [120, 100]}, {"limit_mw": 120}),
        ({"reverse_limit_mw": 90}, {"limit_mw": 150, "reverse_limit_mw": 90}),
    ],
)
def test_no_edit_outlasts_a_ties_outage_and_numbers_return_after_it(study, edits, afterwards):
    imported(RAW, study, periods=2)
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(edits))
    for _ in range(2):
        assert not named(imported(changed(RAW, study, TIE_OPEN), study), "were kept")
        tie = load_study(study).grid.ties["L-1-3-1"]
        assert not any(mw.any() for _, mw in tie if isinstance(mw, np.ndarray))
    imported(RAW, study)
    tie = read(study, "grid")["ties"]["L-1-3-1"]
    limits = {field: mw for field, mw in tie.items() if field.endswith("limit_mw")}
    assert limits == afterwards | {"emergency_limit_mw": 180}


def test_an_outage_holds_for_a_fixed_tie_and_one_to_an_area_that_was_not_imported(study, tmp_path):
    imported(RAW, study, only="NORTH")
    export = {"limit_mw": 70, "reverse_limit_mw": -70}
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(export))
    imported(RAW, fetched := tmp_path / "fetched")
    shutil.rmtree(fetched / ".imported")
    shutil.rmtree(fetched / "borders")
    for folder, usual_mw in (study, 70), (fetched, 150):
        for model, mw in (changed(RAW, study, TIE_OPEN), 0), (RAW, usual_mw):
            imported(model, folder, only="NORTH")
            assert read(folder, "grid")["ties"]["L-1-3-1"]["limit_mw"] == mw


def test_no_edit_outlasts_a_lines_outage(study):
    def line(area):
        return area["network"]["lines"]["L-1-2-2"]

    imported(changed(RAW, study, SPARE), study, periods=2)
    edit(study, "areas/NORTH", lambda area: line(area).update(in_service=[1, 0]))
    found = imported(model := changed(RAW, study, SPARE, SPARE_OPEN), study)
    assert named(found, "to load again") == ["NORTH: network.lines.L-1-2-2.in_service"]
    edit(study, "areas/NORTH", lambda area: line(area).pop("in_service"))
    imported(model, study)
    assert line(read(study, "areas/NORTH"))["in_service"] == 0
    imported(changed(RAW, study, SPARE), study)
    assert line(read(study, "areas/NORTH")).get("in_service", 1) == 1


def test_fetching_the_grid_keeps_its_notes_and_makes_no_differences(study):
    imported(RAW, study)
    edit(study, "grid", lambda grid: grid.update({"x-agreement": "annex 2"}))
    before = read(study, "grid")
    fetch(study).write(study, overwrite=True)
    assert not named(imported(RAW, study), "differ from the model")
    assert read(study, "grid") == before


def test_a_stores_emptied_cells_lose_their_values(study):
    header = "unit,kind,charge_mw,capacity_mwh,initial_mwh,charge_efficiency,cost_per_mwh\n"
    imported(RAW, study, header + "B3-G1,store,80,400,200,0.8,30")
    edit(study, "areas/SOUTH", lambda area: area["storage"]["B3-G1"].update(final_mwh=100))
    imported(RAW, study, header + "B3-G1,store,,400,200,,")
    store = {"discharge_mw": 500, "capacity_mwh": 400, "initial_mwh": 200, "final_mwh": 100}
    assert read(study, "areas/SOUTH")["storage"] == {"B3-G1": store}


def test_an_untouched_row_of_an_older_models_template_is_skipped(study):
    table = imported(RAW, study).template.read_text()
    found = imported(changed(RAW, study, ("800.0,100.0", "820.0,100.0")), study, table)
    assert "B1-G1" in named(found, "without data")


def test_a_file_without_its_record_gets_the_models_network_and_keeps_its_units(study):
    imported(RAW, study, UNITS)
    units = read(study, "areas/NORTH")["thermal_generators"]
    for path in study.glob(".imported/**/*.json"):
        path.unlink()
    imported(changed(RAW, study, ("^1,2,'1 '", "1,2,'9 '"), (",3.0,250.0", ",5.0,250.0")), study)
    north = read(study, "areas/NORTH")
    assert ([*north["network"]["lines"]], north["thermal_generators"]) == (["L-1-2-9"], units)
    assert read(study, "grid")["ties"]["T-4-2-1"]["shift_degrees"] == -5


def test_a_refusal_to_share_lasts(study):
    imported(RAW, study, reactances=False)
    assert named(imported(RAW, study), "without a reactance") == ["L-1-3-1", "T-4-2-1"]
    assert "share_market_flows" not in read(study, "areas/NORTH")
    assert "reactance" not in (study / "borders/NORTH.json").read_text()


def test_operators_cannot_be_confused(study):
    imported(BE, study, area="flanders")
    before = contents(study)
    with pytest.raises(InputError, match=r"flanders\.json: network: has these buses already"):
        imported(BE, study)
    with pytest.raises(InputError, match="has no bus or line in common"):
        imported(FR, study, area="flanders")
    with pytest.raises(InputError, match="differs from --period-minutes"):
        imported(BE, study, area="flanders", period_minutes=15)
    assert contents(study) == before


LINE_DERATED = "^(1,2,.*)0.0,600.0", r"\g<1>0.0,450.0"
SHIFTED = ",3.0,250.0", ",5.0,250.0"


@pytest.mark.parametrize("changes", [[LINE_DERATED], [SHIFTED], [LINE_DERATED, SHIFTED, SPARE]])
def test_an_older_network_that_is_put_back_follows_the_model_again(study, changes):
    imported(RAW, study, UNITS)
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(limit_mw=120))
    older = fetch(study)
    imported(changed(RAW, study, *changes, ("^(2,'1 ',1,1,1,)200", r"\g<1>210")), study)
    imported(model := changed(RAW, study, *changes), study)
    expected = [read(study, name) for name in ("grid", "areas/NORTH", "areas/SOUTH")]
    older.write(study, overwrite=True)
    assert named(imported(model, study), "differ from the model") == ["ties.L-1-3-1.limit_mw"]
    assert [read(study, name) for name in ("grid", "areas/NORTH", "areas/SOUTH")] == expected


def test_an_edit_back_to_an_older_imports_value_stays_and_is_named(study):
    imported(RAW, study)
    imported(model := changed(RAW, study, LINE_DERATED, SHIFTED), study)
    edit(
        study, "areas/NORTH", lambda area: area["network"]["lines"]["L-1-2-1"].update(limit_mw=600)
    )
    edit(study, "grid", lambda grid: grid["ties"]["T-4-2-1"].update(shift_degrees=-3))
    fetch(study).write(study, overwrite=True)
    assert named(imported(model, study), "differ from the model") == [
        "NORTH: network.lines.L-1-2-1.limit_mw",
        "ties.T-4-2-1.shift_degrees",
    ]


def test_a_new_rating_holds_in_the_periods_that_no_table_has_set(study):
    def narrow(grid):
        grid["ties"]["L-1-3-1"]["limit_mw"] = [150, 100]
        grid[NOTE] = notes_on(grid, {("ties", "L-1-3-1", "limit_mw"): Note(150, frozenset({0}))})

    imported(RAW, study, periods=2, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "grid", narrow)
    imported(changed(RAW, study, ("0.0,150.0", "0.0,120.0")), study)
    grid = load_study(study).grid
    for day, limits_mw in (31, [120, 100]), (30, [120, 120]):
        tie = grid.at(datetime(2030, 1, day, tzinfo=UTC)).ties["L-1-3-1"]
        assert [*tie.limit_mw] == [*tie.reverse_limit_mw] == limits_mw


def test_a_row_holds_in_the_periods_that_no_forecast_has_set(study):
    def forecast(area):
        area[path[0]][path[1]][path[2]] = [300, 120]
        area[NOTE] = notes_on(area, {path: Note(300, frozenset({0}))})

    path, table = (
        ("renewable_generators", "B3-G1", "power_output_maximum"),
        "unit,kind,available_mw\nB3-G1,renewable,",
    )
    imported(RAW, study, table + "300", periods=2, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "areas/SOUTH", forecast)
    found = imported(RAW, study, table + "200")
    assert named(found, "Forecasts that stay") == ["B3-G1: power_output_maximum"]
    assert at(south := read(study, "areas/SOUTH"), path) == [200, 120]
    assert usual_values(south) == {path: 200}
