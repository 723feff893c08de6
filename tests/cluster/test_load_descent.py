"""A load replaces only what its folder descends from. Go's tests have random histories."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from tieline.client import Access, Gateway
from tieline.operations.cluster import Cluster, folder_load, lineage

from tests.cluster.rig import NORTH, PERIODS, Rig, tieline, write_json
from tests.cluster.test_load_conflicts import AREA, edit, in_force, keys, load, set_limits

TODAY, TOMORROW = "2090-01-31T00:00Z", "2090-02-01T00:00Z"
PATCH = f"scenarios/cold/{AREA}"


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    write_json(rig.study / PATCH, {"reserves": 9})
    for file in ("grid.json", AREA):
        edit(rig.study / file, start=TODAY)
    shutil.copytree(rig.study, tmp_path / "draft")
    edit(rig.study / AREA, reserves=1, outages={})
    with rig.running():
        yield rig


def colleague(rig, area=NORTH):
    own, role = rig.folder.with_name(f"bob-of-{area}"), "operator" if area else "dispatcher"
    enrolled = tieline("party", "enrol", keys(rig, area), own, "--role", role, "--name", "bob")
    assert enrolled.status == 0
    return own


def test_no_old_copy_undoes_a_load(rig, tmp_path):
    ann, bob, draft = keys(rig), colleague(rig), tmp_path / "draft"
    for credentials in (ann, bob):
        load(draft, credentials).assert_bad_input(AREA, "differs in outages, reserves")

    tomorrow = shutil.copytree(rig.study, tmp_path / "tomorrow")
    edit(tomorrow / AREA, reserves=2)
    for change in ({"shedding_price": 900}, {"reserves": 3}):
        edit(rig.study / AREA, **change)
        assert load(rig.study, ann).status == 0
    load(tomorrow, ann).assert_bad_input("differs in reserves, shedding_price")

    shutil.rmtree(rig.study)
    load(shutil.copytree(draft, rig.study), bob).assert_bad_input(AREA)
    assert (in_force(rig)["reserves"], in_force(rig)["shedding_price"]) == (3, 900)


def test_no_old_copy_or_old_file_undoes_a_deletion(rig, tmp_path):
    shutil.rmtree(rig.study / "scenarios")
    assert rig("load").status == 0
    load(tmp_path / "draft", keys(rig, None)).assert_bad_input("scenarios/cold", "deleted")
    current = shutil.copytree(rig.study, tmp_path / "current")
    shutil.copytree(tmp_path / "draft/scenarios", current / "scenarios")
    load(current, colleague(rig)).assert_bad_input(PATCH, "deleted")


def test_safe_habits_need_no_option_and_a_colleagues_files_are_saved(rig, tmp_path):
    (rig.study / lineage.NAME).unlink()  # as when it is generated anew
    edit(rig.study / AREA, reserves=2)
    assert rig("load").status == 0
    tomorrow = shutil.copytree(rig.study, tmp_path / "tomorrow")
    edit(tomorrow / AREA, reserves=3)
    set_limits(tomorrow, 5000)
    operator, dispatcher = colleague(rig), colleague(rig, None)
    assert load(tomorrow, operator).status == load(tomorrow, dispatcher).status == 0
    assert in_force(rig)["reserves"] == 3
    (file,), (grid,) = operator.glob("revision-*-areas-*"), dispatcher.glob("revision-*")
    assert json.loads(file.read_bytes())["reserves"] == 2
    ties = json.loads((rig.study / "grid.json").read_bytes())["ties"]
    saved = {tie["name"]: tie["limit_mw"][0] for tie in json.loads(grid.read_bytes())["ties"]}
    assert saved == {name: tie["limit_mw"] for name, tie in ties.items()}
    assert not [*keys(rig).glob("revision-*")]


def test_a_folder_that_cannot_be_written_to_goes_on_loading(rig, monkeypatch):
    def refuse(*_, **__):
        raise PermissionError

    (rig.study / lineage.NAME).unlink()
    monkeypatch.setattr("tieline.common.files.write", refuse)
    for reserves in (2, 3, 2):
        edit(rig.study / AREA, reserves=reserves)
        folder_load.load_own_part(Access.open(keys(rig)), rig.study)
        assert in_force(rig)["reserves"] == reserves
    assert not (rig.study / lineage.NAME).exists()


def test_each_replaced_patch_stays_saved(rig, tmp_path):
    for reserves in (4, 5):
        write_json(patch := tmp_path / "patch.json", {"reserves": reserves})
        assert rig("revise", patch, "--scenario", "cold", "--area", NORTH).status == 0
        assert rig("load", "--replace", "scenarios/cold").status == 0
    saved = (json.loads(path.read_bytes()) for path in keys(rig).glob("revision-*"))
    assert sorted(patch["reserves"] for patch in saved) == [4, 5]


@pytest.mark.parametrize("by", ["load", "revise", "revise --patch"])
def test_a_recorded_outage_neither_stops_a_load_nor_comes_back_with_a_file(rig, by):
    unit = min(in_force(rig)["thermal_generators"])
    assert rig("outage", unit, "--area", NORTH).status == 0
    edit(rig.study / AREA, reserves=2, recorded_outages=in_force(rig)["recorded_outages"])
    assert rig("load").status == rig("outage", unit, "--over", "--area", NORTH).status == 0
    edit(rig.study / AREA, reserves=3)
    done = rig("load") if by == "load" else rig(*by.split(), rig.study / AREA, "--area", NORTH)
    assert "recorded_outages: is left out" in done.stderr
    assert (in_force(rig)["reserves"], in_force(rig).get("recorded_outages")) == (3, None)


def test_a_folders_patch_is_not_put_on_another_day(rig, tmp_path):
    grid = json.loads((rig.study / "grid.json").read_bytes())
    tomorrow, by_hour = shutil.copytree(rig.study, tmp_path / "tomorrow"), [*range(grid["periods"])]
    for file, area in (("grid.json", None), (AREA, NORTH)):
        edit(tomorrow / file, start=TOMORROW)
        assert load(tomorrow, keys(rig, area)).status == 0
    write_json(rig.study / PATCH, {"reserves": by_hour})
    load(rig.study, keys(rig)).assert_bad_input(PATCH, "another day")
    with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
        assert json.loads(gateway.area("cold").json)["reserves"] == 9
    ties = {min(grid["ties"]): {"limit_mw": by_hour}}
    write_json(rig.study / "scenarios/cold/grid.json", {"ties": ties})
    load(rig.study, keys(rig, None)).assert_bad_input("scenarios/cold/grid.json", "another day")


def test_a_local_dispatchers_new_folder_succeeds_only_the_clusters_own_study(rig, tmp_path):
    for name, status in (("first", 0), ("second", 2)):
        (public := tmp_path / name).mkdir()
        shutil.copy(rig.study / "grid.json", public)
        with_limits(public, 40 + status)
        assert load(public, keys(rig, None)).status == status


def with_limits(folder, mw, **more):
    ties = json.loads((folder / "grid.json").read_bytes())["ties"]
    limits = {"limit_mw": mw, "reverse_limit_mw": mw}
    edit(folder / "grid.json", ties={name: tie | limits for name, tie in ties.items()}, **more)


def test_a_new_grid_may_bring_the_usual_limits_back_but_an_old_one_may_not(rig):
    ann, bob = keys(rig), colleague(rig)
    for mw in (50, 40):
        with_limits(rig.study, mw)
        assert load(rig.study, ann).status == 0
    with_limits(rig.study, 50)
    load(rig.study, bob).assert_bad_input("has since been replaced")
    with_limits(rig.study, [50] + [45] * (PERIODS - 1))
    assert load(rig.study, bob).status == 0


def rename_and_edit(source, target):
    edit(source.rename(target) / AREA, reserves=3)


@pytest.mark.parametrize(
    ("move", "is_marked"),
    [(Path.rename, True), (Path.rename, False), (rename_and_edit, True), (shutil.copytree, True)],
)
def test_tomorrows_folder_undoes_no_load_when_it_takes_todays_place(rig, tmp_path, move, is_marked):
    today, tomorrow = (shutil.copytree(rig.study, tmp_path / day) for day in ("today", "tomorrow"))
    if not is_marked:
        (tomorrow / lineage.NAME).unlink()
    edit(tomorrow / AREA, reserves=2)
    edit(today / AREA, shedding_price=900)
    assert load(today, keys(rig)).status == 0
    shutil.rmtree(today)
    move(tomorrow, today)
    write_json(today / f"scenarios/warm/{AREA}", {"reserves": 1})
    for _ in range(2):
        load(today, keys(rig)).assert_bad_input("differs in reserves, shedding_price")
    assert in_force(rig)["shedding_price"] == 900


def test_a_second_copy_of_a_template_undoes_no_load_of_the_first(rig, tmp_path):
    today = tmp_path / "today"
    edit(shutil.copytree(rig.study, today) / AREA, shedding_price=900)
    assert load(today, keys(rig)).status == 0
    shutil.rmtree(today)
    edit(shutil.copytree(rig.study, today) / AREA, reserves=3)
    load(today, keys(rig)).assert_bad_input("differs in reserves, shedding_price")
    assert in_force(rig)["shedding_price"] == 900
