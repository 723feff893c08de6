"""`files` shows what the service holds, and `revise --back-to` undoes a revision."""

import json
import shutil

import pytest
from tieline.generate import Networks, Settings, generate
from tieline.study import load_study, scenario_names

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json

START = "2030-01-31T00:00Z"

pytestmark = [pytest.mark.xdist_group("undoing"), pytest.mark.in_order]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    rig = Rig(tmp_path_factory.mktemp("undoing"), 1, "--replicas", 1)
    shutil.rmtree(rig.study)
    settings = Settings(2, (9, 12), 2, PERIODS, seed=1, networks=Networks.NONE, storage=True)
    generate(rig.study, settings)
    grid = read(rig.study / "grid.json")
    first, second = grid["ties"]
    grid["limits"] = {"corridor": {"ties": {first: 1, second: 0.5}, "limit_mw": [9000] * PERIODS}}
    write_json(rig.study / "grid.json", grid | {"start": START})
    patch = {"ties": {first: {"ramp_mw": None, "loss_factor": 0.01}}, "limits": {"corridor": None}}
    write_json(rig.study / "scenarios/lossy/grid.json", patch)
    write_json(rig.study / f"scenarios/lossy/areas/{NORTH}.json", {"reserves": 0})
    with rig.running():
        yield rig


def read(path):
    return json.loads(path.read_bytes())


def files(rig, *options, party=""):
    out = rig.new_result()
    folder = rig.folder / "credentials" / party if party else rig.folder
    return out, tieline("files", "--dir", folder, "--out", out, "--json", *options).json()


def patch(rig, changes):
    write_json(path := rig.new_result().with_suffix(".json"), changes)
    return rig("revise", path, "--patch", "--area", NORTH, "--json").json()["revision"]


def test_the_files_in_force_are_the_study_that_was_loaded(rig):
    out, facts = files(rig)
    assert facts["revisions"] == {NORTH: 1, BASIN: 1}
    assert scenario_names(out) == scenario_names(rig.study)
    for scenario in (None, *scenario_names(out)):
        loaded, found = load_study(rig.study, scenario), load_study(out, scenario)
        assert found.grid.message() == loaded.grid.message()
        assert (found.area_json, found.patch_json) == (loaded.area_json, loaded.patch_json)

    audit = rig("audit", "--json").json()
    for party in ("coordination", f"areas/{NORTH}"):
        done = tieline("load", out, "--dir", rig.folder / "credentials" / party)
        assert done.status == 0, done.stderr
    assert rig("audit", "--json").json() == audit


def test_each_party_gets_only_what_it_may_read(rig):
    for party, own in (("coordination", []), (f"areas/{NORTH}", [NORTH])):
        out, facts = files(rig, party=party)
        assert {path.stem for path in out.rglob("*.json")} == {"grid", ".written", *own}
        assert facts["missing_areas"] == [area for area in (NORTH, BASIN) if area not in own]


def test_no_coordinator_loads_the_grid_that_an_operator_has_fetched(rig):
    out, _ = files(rig, party=f"areas/{NORTH}")
    done = tieline("load", out, "--dir", rig.folder / "credentials/coordination")
    done.assert_bad_input("grid.json", f"only what the operator of {NORTH} may see")


def test_a_scenarios_name_must_be_safe_as_a_folders(rig):
    write_json(path := rig.new_result().with_suffix(".json"), {"reserves": 1})
    rig("revise", path, "--area", NORTH, "--scenario", "../../up").assert_bad_input("not safe")


def test_no_edit_is_overwritten_unasked(rig):
    out, _ = files(rig)
    assert rig("files", "--out", out).status == 0
    write_json(edited := out / f"areas/{NORTH}.json", {"demand": 1})
    rig("files", "--out", out).assert_bad_input(str(edited), "--overwrite")
    assert read(edited) == {"demand": 1}
    assert rig("files", "--out", out, "--overwrite").status == 0
    assert "thermal_generators" in read(edited)


def test_going_back_undoes_a_mistake_and_keeps_outages_and_measurements(rig):
    right = read(rig.study / f"areas/{NORTH}.json")
    rig.run("--out", first := rig.new_result()).json()
    assert patch(rig, {"demand": [1.02 * mw for mw in right["demand"]]}) == 2
    rig.run("--scenario", "lossy", "--out", second := rig.new_result()).json()
    units, (store, data) = right["thermal_generators"], next(iter(right["storage"].items()))
    unit = min(units, key=lambda name: units[name]["power_output_maximum"])
    assert rig("outage", unit, "--area", NORTH, "--from", 2).status == 0
    measured = {"at": "2030-01-31T02:00Z", "level_mwh": 0.55 * data["capacity_mwh"]}
    patch(rig, {"storage": {store: {"measured": measured}}})

    assert rig("revise", "--back-to", 1, "--area", NORTH, "--json").json()["revision"] == 5
    in_force = read(files(rig)[0] / f"areas/{NORTH}.json")
    assert [*in_force.pop("recorded_outages")] == [unit]
    assert in_force == right
    rig.run("--from-period", 2, "--out", third := rig.new_result()).json()
    plan = read(third / f"dispatch/{NORTH}.json")
    assert not any(plan["thermal"][unit]["on"][2:])
    openings_mwh = plan["initial"]["x-accounts"][store]["openings_mwh"]
    assert openings_mwh == {"2": pytest.approx(measured["level_mwh"])}

    options = (), (), ("--from-period", 2, "--base", second)
    for version, result in enumerate((first, second, third), 1):
        study, _ = files(rig, "--version", version)
        assert tieline("check", study, result, "--json", *options[version - 1]).json()["valid"]
    assert tieline("check", files(rig)[0], second).status == 1


def test_a_folder_that_has_been_loaded_once_can_be_edited_and_loaded(rig):
    out, facts = files(rig, party=(party := f"areas/{BASIN}"))
    load = "load", out, "--dir", rig.folder / "credentials" / party
    assert tieline(*load).status == 0
    write_json(path := out / f"areas/{BASIN}.json", read(path) | {"reserves": 1})
    assert tieline(*load).status == 0
    assert files(rig)[1]["revisions"][BASIN] == facts["revisions"][BASIN] + 1


def test_a_load_of_fetched_files_does_not_undo_going_back(rig):
    assert rig("load", "--replace", ".").status == 0
    right = files(rig)[1]["revisions"][NORTH]
    patch(rig, {"shedding_price": 9999})
    rig("files", "--out", rig.study, "--overwrite", "--json").json()
    rig("revise", "--back-to", right, "--area", NORTH, "--json").json()
    assert rig("load", "--json").json()["kept"] == [f"areas/{NORTH}.json"]
    assert read(files(rig)[0] / f"areas/{NORTH}.json").get("shedding_price") != 9999


def test_going_back_says_that_an_outage_stays_ended_and_not_that_it_has_changed(rig):
    unit = next(iter(read(rig.study / f"areas/{BASIN}.json")["thermal_generators"]))
    revise = "revise", "--area", BASIN, "--json"
    for outages in {unit: {"from": "2090-01-01T00:00Z"}}, None:
        write_json(path := rig.folder / "patch.json", {"outages": outages})
        revision = rig(*revise, path, "--patch").json()["revision"]
    write_json(path, {"outages": {unit: {"from": "2091-01-01T00:00Z"}}})
    rig(*revise, path, "--patch").json()
    back = rig(*revise, "--back-to", revision - 1)
    assert back.json()["changes"]["fields"] == []
    assert "2090-01-01T00:00Z until further notice. That outage stays ended" in back.stderr


def test_what_does_not_exist_is_bad_input(rig):
    for number in (0, 99, -1, 2**64):
        rig("revise", "--back-to", number, "--area", NORTH).assert_bad_input(f"revision {number}")
        rig("files", "--out", out := rig.new_result(), "--version", number).assert_bad_input(
            f"version {number}"
        )
        assert not out.exists()
    rig("revise", "--area", NORTH).assert_bad_input("FILE", "--back-to")


@pytest.mark.parametrize("withdrawn", [False, None])
def test_going_back_gives_no_consent_that_has_been_withdrawn(rig, withdrawn):
    consents = "share_offers", "share_equivalent", "share_market_flows", "standing_vote"
    revision = patch(rig, dict.fromkeys(consents, True) | {"reserves": 2})
    patch(rig, dict.fromkeys(consents[:-1], withdrawn) | {"reserves": 3})
    done = rig("revise", "--back-to", revision, "--area", NORTH)
    in_force = read(files(rig)[0] / f"areas/{NORTH}.json")
    assert [name for name in consents if in_force.get(name)] == ["standing_vote"]
    assert in_force["reserves"] == 2
    assert "share_offers" in done.stderr


def test_going_back_does_not_say_that_a_measurement_has_changed(rig):
    revision = patch(rig, {"reserves": 4})
    store, data = next(iter(read(rig.study / f"areas/{NORTH}.json")["storage"].items()))
    measured = {"at": "2030-01-31T03:00Z", "level_mwh": 0.5 * data["capacity_mwh"]}
    patch(rig, {"storage": {store: {"measured": measured}}})
    assert "measured" not in rig("revise", "--back-to", revision, "--area", NORTH).stdout


@pytest.mark.parametrize("options", [("--patch",), ("--scenario", "doubt")])
def test_a_withdrawn_measurement_is_still_named(rig, options):
    store, data = next(iter(read(rig.study / f"areas/{NORTH}.json")["storage"].items()))
    measured = {"at": "2030-01-31T04:00Z", "level_mwh": 0.5 * data["capacity_mwh"]}
    patch(rig, {"storage": {store: {"measured": measured}}})
    write_json(path := rig.new_result(), {"storage": {store: {"measured": None}}})
    said = rig("revise", path, *options, "--area", NORTH, "--json").json()
    assert said["changes"]["fields"] == [f"storage.{store}.measured"]
