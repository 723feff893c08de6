from collections import Counter
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Fleet, Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.reference.central import relax_central
from tieline.study import InputError, load_study, scenario_names

SMALL = Settings(areas=3, generators=(10, 20), periods=24)


def files(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*.json")}


@pytest.mark.parametrize(
    "changes",
    [
        *({"fleet": fleet, "seed": seed} for seed, fleet in enumerate(Fleet)),
        {"areas": 1, "generators": (1, 1), "periods": 1},
        {"areas": 60, "generators": (0, 3), "ties": 150, "periods": 2},
        {"areas": 1, "generators": (800, 800)},
        {"generators": (100, 100), "fleet": Fleet.RTS_GMLC, "periods": 6},
        {"periods": 96, "period_minutes": 15, "fleet": Fleet.FERC},
        {"period_minutes": 7.5},
        {"period_minutes": 240},
        {"buses": 2},
        {"buses": 150},
        {"buses": 600, "periods": 4},
        {"reactances": True, "areas": 5},
        {"contingencies": True, "buses": 30},
        {"contingencies": True, "reactances": True, "areas": 5},
        {"storage": True, "losses": True, "flow_based": True, "period_minutes": 15},
        {"hydro_areas": 2, "generators": (30, 40), "storage": True, "contingencies": True},
        {"reactances": True, "buses": 600, "periods": 4},
    ],
    ids=str,
)
def test_every_scenario_has_a_valid_witness(tmp_path: Path, changes: dict[str, Any]) -> None:
    settings = replace(SMALL, networks=Networks.ALL, **changes)
    generated = generate(tmp_path, settings)
    for scenario in ("", *scenario_names(tmp_path)):
        study, witness = load_study(tmp_path, scenario), generated.witness(scenario)
        assert audit(study, witness).violations == ()
        if settings.periods > 1:  # the scenario leaves the first periods alone
            assert audit(study, witness, settings.event_period, generated.witness()).valid
    fewest, most = settings.generators
    files = (AreaInputs.from_study(study, area).file for area in study.areas)
    assert all(fewest <= len(file.thermal_generators) <= most for file in files)


def test_a_dated_study_has_its_start_in_every_file_with_series(tmp_path: Path) -> None:
    start = datetime(2030, 1, 31, tzinfo=UTC)
    made = generate(tmp_path, Settings(2, (8, 9), periods=8, period_minutes=15, start=start))
    assert made.scenarios["cold-snap"][f"areas/{made.grid['areas'][0]}.json"]["start"]
    for scenario in ("", *made.scenarios):
        study = load_study(tmp_path, scenario)
        study.check_horizon()
        assert {study.grid.start, *(area["start"] for area in made.areas.values())} == {
            start,
            "2030-01-31T00:00:00Z",
        }
    with pytest.raises(InputError, match="--start: must be a midnight"):
        Settings(start=start.replace(hour=12))


def test_a_hydro_areas_stores_could_meet_its_peak_and_the_others_are_as_before(tmp_path: Path):
    before = generate(tmp_path, SMALL).areas
    after = generate(tmp_path, replace(SMALL, hydro_areas=1)).areas
    [hydro] = [area for name, area in after.items() if "storage" in area]
    assert (len(hydro["thermal_generators"]), len(hydro["storage"])) == (40, 80)
    assert sum(store["discharge_mw"] for store in hydro["storage"].values()) > max(hydro["demand"])
    units = "thermal_generators"
    assert sum(after[name][units] == before[name][units] for name in before) == 2


def test_the_seed_decides_everything(tmp_path: Path) -> None:
    generate(tmp_path / "one", SMALL)
    generate(tmp_path / "again", replace(SMALL, seed=2))
    assert files(tmp_path / "one") != files(tmp_path / "again")
    generate(tmp_path / "again", SMALL)
    assert files(tmp_path / "one") == files(tmp_path / "again")


@pytest.mark.parametrize(
    ("areas", "asked", "ties", "groups", "busiest"),
    [
        (12, None, 30, 1, 6),
        (12, 11, 11, 1, 6),
        (12, 4, 4, 8, 4),
        (60, None, 150, 1, 6),
        (2, None, 2, 1, 2),
        (3, 30, 30, 1, 21),
        (1, 30, 0, 1, 0),
    ],
)
def test_ties_connect_what_they_can_and_crowd_no_area(
    tmp_path: Path, areas: int, asked: int | None, ties: int, groups: int, busiest: int
) -> None:
    for seed in range(3):
        grid = generate(tmp_path, Settings(areas, (1, 1), asked, periods=2, seed=seed)).grid
        ends = [(tie["from"], tie["to"]) for tie in grid["ties"].values()]
        group = {area: frozenset([area]) for area in grid["areas"]}
        for one, other in ends:
            joined = group[one] | group[other]
            group |= dict.fromkeys(joined, joined)
        assert (len(ends), len(set(group.values()))) == (ties, groups)
        assert max(Counter(end for pair in ends for end in pair).values(), default=0) <= busiest
    assert grid["areas"][:3] == ["northmarch", "velden-basin", "corran-coast"][:areas]


def test_trade_pays_and_every_scenario_costs(tmp_path: Path) -> None:
    def cost(settings: Settings, scenario: str = "") -> float:
        generate(tmp_path, settings)
        bound = relax_central(load_study(tmp_path, scenario)).bound
        assert bound is not None
        return bound

    together = cost(SMALL)
    assert cost(replace(SMALL, ties=0)) > 1.02 * together
    assert cost(replace(SMALL, money_scale=1000)) == pytest.approx(1000 * together)
    for scenario in ("cold-snap", "tie-outage", "unit-loss", "wind-forecast"):
        assert cost(SMALL, scenario) > 1.0001 * together, scenario


@pytest.mark.parametrize(
    "changes",
    [
        {"areas": 0},
        {"generators": (5, 4)},
        {"ties": -1},
        {"hydro_areas": 13},
        {"periods": 0},
        {"seed": -1},
        {"period_minutes": 1e-9},
        {"period_minutes": 1e15},
    ],
)
def test_a_bad_option_is_named(changes: dict[str, Any]) -> None:
    with pytest.raises(InputError, match=f"^--{next(iter(changes)).replace('_', '-')}: "):
        Settings(**changes)


@pytest.mark.parametrize("file", ["grid.json", "scenarios/tie-outage/notes.md"])
def test_what_a_person_has_written_is_never_replaced(tmp_path: Path, file: str) -> None:
    generate(tmp_path, SMALL)
    (tmp_path / file).parent.mkdir(exist_ok=True)
    (tmp_path / file).write_text("{}")
    before = files(tmp_path)
    with pytest.raises(InputError, match=file):
        generate(tmp_path, replace(SMALL, seed=2))
    assert files(tmp_path) == before and (tmp_path / file).read_text() == "{}"
