"""Refreshes and outages, case by case. test_refresh_stories.py draws them at random."""

import json
import re
from datetime import UTC, datetime, timedelta

import pytest
from tieline.client.stored_files import StoredFiles
from tieline.study import InputError
from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.patch import forecast_patch
from tieline.study.forecast.sheet import Notation
from tieline.study.forecast.tie_limits import with_limits
from tieline.study.usual_values import NOTE, Note, digest, follow_patch, notes_on, usual_values
from tieline.v1.border_pb2 import Brief

from tests.generate import cgmes_models as cgmes
from tests.generate.imports import RAW, changed, edit, fetch, imported, named, read

pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")

BOUNDARY = cgmes.boundary_set("XBF")


@pytest.fixture
def study(tmp_path):
    return tmp_path / "study"


def belgium_without_its_tie():
    model, state = cgmes.belgium(nodes=True), "<cim:Equipment.inService>false"
    out = f'<cim:Equipment rdf:about="#_BE-1X">{state}</cim:Equipment.inService></cim:Equipment>'
    return model | {"SSH": model["SSH"].replace("</rdf:RDF>", f"{out}</rdf:RDF>")}


def test_a_tables_limit_stays_when_the_rating_rises(study):
    def load_table(grid):
        grid["ties"]["L-1-3-1"]["limit_mw"] = [150, 100]
        grid[NOTE] = notes_on(grid, {("ties", "L-1-3-1", "limit_mw"): Note(150, frozenset({0}))})

    def limits_at(rating_mw):
        imported(changed(RAW, study, ("0.0,150.0", f"0.0,{rating_mw}")), study)
        return read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"]

    imported(RAW, study, periods=2, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "grid", load_table)
    assert limits_at(100) == [100, 100]
    assert limits_at(150) == [150, 100]


def test_a_tie_that_is_not_in_service_is_out_for_the_neighbour(study, tmp_path):
    imported(cgmes.write(tmp_path / "fr", FR=cgmes.france(nodes=True), BD=BOUNDARY), study)
    imported(cgmes.write(tmp_path / "be", BE=belgium_without_its_tie(), BD=BOUNDARY), study)
    tie = read(study, "grid")["ties"]["XBF"]
    assert (tie["from"], tie["to"], tie["limit_mw"]) == ("BE", "FR", 0)


def test_a_ties_terminals_may_be_stated_under_their_base_class(study, tmp_path):
    model = belgium_without_its_tie()
    model["SSH"] = re.sub(r"cim:Terminal(?=[ >])", "cim:ACDCTerminal", model["SSH"])
    imported(cgmes.write(tmp_path / "fr", FR=cgmes.france(nodes=True), BD=BOUNDARY), study)
    imported(cgmes.write(tmp_path / "be", BE=model, BD=BOUNDARY), study)
    tie = read(study, "grid")["ties"]["XBF"]
    assert (tie["to"], tie["limit_mw"]) == ("FR", 0)


def test_a_merged_model_may_have_a_tie_that_is_not_in_service(study, tmp_path):
    parts = {"BE": belgium_without_its_tie(), "FR": cgmes.france(nodes=True), "BD": BOUNDARY}
    imported(cgmes.write(tmp_path / "both", **parts), study)
    assert read(study, "grid")["ties"]["XBF"]["limit_mw"] == 0


def test_an_edit_returns_after_an_outage_with_a_dead_end(study):
    def spur(status):
        bus = "5,'S3',400.0,1,2,1,1,1.0,0.0,1.1,0.9,1.1,0.9"
        line = f"4,5,'1',0.0,0.02,0.0,600.0,0.0,0.0,0.0,0.0,0.0,0.0,{status},1,0.0,1,1.0"
        records = {"BUS": bus, "BRANCH": line}.items()
        return changed(RAW, study, *((f"^0 / END OF {s}", rf"{r}\n\g<0>") for s, r in records))

    imported(spur(1), study)
    edit(study, "areas/SOUTH", lambda area: area["network"]["lines"]["L-4-5-1"].update(limit_mw=90))
    imported(spur(0), study)
    imported(spur(1), study)
    line = read(study, "areas/SOUTH")["network"]["lines"]["L-4-5-1"]
    assert line["limit_mw"] == 90


def test_one_hour_may_be_written_in_two_zones(study, tmp_path):
    def both(time):
        return cgmes.write(
            tmp_path / "m", BE=cgmes.belgium(), FR=cgmes.france(time=time), BD=BOUNDARY
        )

    imported(both("2030-01-31T01:30:00+01:00"), study)
    assert read(study, "grid")["ties"]["XBF"]["to"] == "FR"
    with pytest.raises(InputError, match="another hour"):
        imported(both("2030-01-31T00:30:00+01:00"), study)


def test_an_edit_returns_although_the_outages_files_were_put_back(study):
    imported(RAW, study)
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(limit_mw=90))
    imported(changed(RAW, study, ("(180.0,200.0,0.0,0.0,0.0,0.0),1", r"\1,0")), study)
    in_force = {path: path.read_bytes() for path in (study / "grid.json", *study.glob("areas/*"))}
    imported(RAW, study)
    for path, content in in_force.items():
        path.write_bytes(content)
    imported(RAW, study)
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == 90


def with_a_spur_to_south(study, status):
    """NORTH's bus 5 has a line and a tie, and nothing else."""
    bus = "5,'N3',400.0,1,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9\n"
    lines = "".join(f"5,{to},'1',0,0.02,0,600,0,0,0,0,0,0,{status},1,0,1,1\n" for to in (1, 3))
    return changed(RAW, study, ("^(?=0 / END OF BUS)", bus), ("^(?=0 / END OF BRANCH)", lines))


@pytest.mark.parametrize("operator", ["NORTH", "SOUTH"])
def test_either_operators_refresh_opens_a_tie_with_a_dead_end(study, operator):
    for each in "NORTH", "SOUTH":
        imported(with_a_spur_to_south(study, 1), study, only=each)
    edit(study, "grid", lambda grid: grid["ties"]["L-5-3-1"].update(limit_mw=90))
    for status, limit_mw in (0, 0), (0, 0), (1, 90):
        imported(with_a_spur_to_south(study, status), study, only=operator)
        tie = read(study, "grid")["ties"]["L-5-3-1"]
        assert (tie["from"], tie["to"], tie["limit_mw"]) == ("NORTH", "SOUTH", limit_mw)


@pytest.mark.parametrize("operators", [("NORTH", "SOUTH"), ("SOUTH", "NORTH")])
def test_an_operator_that_joins_during_such_an_outage_opens_the_tie(study, operators):
    for operator, status in zip(operators, (1, 0), strict=True):
        imported(with_a_spur_to_south(study, status), study, only=operator)
    tie = read(study, "grid")["ties"]["L-5-3-1"]
    assert (tie["from"], tie["to"], tie["limit_mw"]) == ("NORTH", "SOUTH", 0)


def test_an_older_grid_that_is_put_back_alone_follows_the_model_again(study):
    imported(RAW, study)
    older = fetch(study).contents["grid.json"]
    imported(model := changed(RAW, study, ("0.0,150.0", "0.0,120.0")), study)
    StoredFiles({"grid.json": older}, ["NORTH", "SOUTH"]).write(study, overwrite=True)
    imported(model, study)
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == 120


def test_a_rating_from_another_folders_import_is_no_edit(study, tmp_path):
    def at(rating_mw):
        return changed(RAW, study, ("0.0,150.0", f"0.0,{rating_mw}"))

    imported(RAW, study)
    imported(at(120), tmp_path / "other")
    fetch(tmp_path / "other").write(study, overwrite=True)
    for rating_mw in 120, 100:
        imported(at(rating_mw), study)
        assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == rating_mw


def test_a_table_from_an_earlier_release_keeps_all_its_periods_and_is_named(study):
    path = "ties", "L-1-3-1", "limit_mw"

    def load_table(grid):
        grid["ties"]["L-1-3-1"]["limit_mw"] = [150, 100]
        grid[NOTE] = {".".join(path): {"series": path, "value": 150, "digest": digest([150, 100])}}

    imported(RAW, study, periods=2, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "grid", load_table)
    found = imported(changed(RAW, study, ("0.0,150.0", "0.0,170.0")), study)
    assert named(found, "were kept") == [".".join(path)]
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == [150, 100]
    assert usual_values(read(study, "grid")) == {path: 170}


def test_a_forecasts_zeros_stay_when_a_row_rises_from_0_after_a_roll(study):
    def forecast_and_roll(area):
        table = Source("sun.csv", b"period,B3-G1\n0,40\n1,0\n")
        file, brief = Source("SOUTH.json", json.dumps(area).encode()), Brief(period_ms=3_600_000)
        area |= merge_patch(
            area, forecast_patch(table, file, brief, Notation(), lambda: start).decode()
        )
        roll = {"start": "2030-01-31T01:00Z"}
        assert follow_patch(area, roll, timedelta(hours=1))
        area |= merge_patch(area, roll)

    row, start = "unit,kind,available_mw\nB3-G1,renewable,", datetime(2030, 1, 31, tzinfo=UTC)
    imported(RAW, study, row + "0", periods=3, start=start)
    edit(study, "areas/SOUTH", forecast_and_roll)
    imported(RAW, study, row + "100")
    unit = read(study, "areas/SOUTH")["renewable_generators"]["B3-G1"]
    assert unit["power_output_maximum"] == [0, 100, 100]


def test_an_edit_stays_when_a_model_has_had_its_number(study):
    imported(RAW, study)
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(limit_mw=100))
    for _ in range(2):
        imported(changed(RAW, study, ("0.0,150.0", "0.0,100.0")), study)
    assert named(imported(RAW, study), "were kept") == ["ties.L-1-3-1.limit_mw"]
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == 100


def test_a_fixed_flows_table_ends_when_the_neighbour_joins(study):
    def load_table(grid):
        table = Source("flow.csv", b"period,L-1-3-1,L-1-3-1.reverse_limit_mw\n1,60,-60\n")
        grid |= with_limits(grid, table, Notation(), lambda: None)[0]

    imported(RAW, study, only="NORTH", periods=2)
    edit(study, "grid", load_table)
    imported(RAW, study, only="NORTH")
    assert read(study, "grid")["ties"]["L-1-3-1"]["reverse_limit_mw"][1] == -60
    imported(RAW, study, only="SOUTH")
    tie = read(study, "grid")["ties"]["L-1-3-1"]
    assert (tie["limit_mw"], tie.get("reverse_limit_mw")) == (150, None)


@pytest.mark.parametrize(
    "change", [("0.0,150.0", "0.0,120.0"), ("(180.0,200.0,0.0,0.0,0.0,0.0),1", r"\1,0")]
)
def test_a_neighbours_change_is_no_edit_although_its_border_comes_late(study, tmp_path, change):
    def norths_border_at(model):
        imported(model, north := tmp_path / "north")
        return north, (north / "borders/NORTH.json").read_bytes()

    imported(RAW, study)
    north, border = norths_border_at(changed(RAW, study, change))
    fetch(north).write(study, overwrite=True)
    for _ in range(2):
        imported(RAW, study, only="SOUTH")
    (study / "borders/NORTH.json").write_bytes(border)
    imported(RAW, study, only="SOUTH")
    model = changed(RAW, study, ("0.0,150.0", "0.0,80.0"))
    (study / "borders/NORTH.json").write_bytes(norths_border_at(model)[1])
    imported(RAW, study, only="SOUTH")
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == 80


def test_a_line_returns_with_the_model_although_a_table_has_closed_it_once(study):
    def with_a_second_circuit(status):
        line = f"1,2,'2',0,0.02,0,600,0,0,0,0,0,0,{status},1,0,1,1\n"
        return changed(RAW, study, ("^(?=0 / END OF BRANCH)", line))

    def load_table(area):
        table = Source("line.csv", b"period,L-1-2-2.in_service\n1,1\n")
        file, brief = Source("NORTH.json", json.dumps(area).encode()), Brief(period_ms=3_600_000)
        patch = forecast_patch(table, file, brief, Notation(), lambda: None)
        area |= merge_patch(area, patch.decode())

    imported(with_a_second_circuit(0), study, periods=3, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "areas/NORTH", load_table)
    imported(with_a_second_circuit(1), study)
    assert read(study, "areas/NORTH")["network"]["lines"]["L-1-2-2"]["in_service"] == [1, 1, 1]
