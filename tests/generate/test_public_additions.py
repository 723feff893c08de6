"""What `import-matpower` adds to a case: areas, contingencies, load shapes and wind."""

from pathlib import Path

import numpy as np
import pytest
from tieline.generate.public import Additions, matpower_study
from tieline.reference.central import relax_central
from tieline.study import InputError, load_study

# The cheap unit feeds 100 MW over two lines of 60 MW, and the far bus has only a dear 10 MW.
TWO_LINES = """function mpc = two_lines
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
    1 3   0 0 0 0 1 1 0 230 1 1.1 0.9;
    2 1 100 0 0 0 1 1 0 230 1 1.1 0.9;
    3 1   0 0 0 0 2 1 0 230 1 1.1 0.9;
];
mpc.gen = [
    1 0 0 0 0 1 100 1 200 0;
    3 0 0 0 0 1 100 1  10 0;
];
mpc.gencost = [
    2 0 0 2 10 0;
    2 0 0 2 15 0;
];
mpc.branch = [
    1 2 0 0.1 0 60 0   0 0 0 1 0 0;
    1 2 0 0.1 0 60 0 150 0 0 1 0 0;
    2 3 0 0.1 0 50 0   0 0 0 1 0 0;
];
"""


def imported(case, by, areas, periods=2, **additions):
    more = Additions(**additions)
    return matpower_study(case, by, areas, "2015-07-01", periods, reactances=True, additions=more)


@pytest.mark.parametrize(
    ("case", "by", "areas", "buses"),
    [
        ("case118_ieee", None, 5, 118),  # it has one label
        ("case73_ieee_rts", None, 7, 73),  # it has three
        ("case73_ieee_rts", "network", 2, 73),
        ("case14_ieee", "network", 14, 14),
    ],
)
def test_a_case_is_cut_into_any_number_of_connected_areas(tmp_path: Path, case, by, areas, buses):
    study, _ = imported(case, by, areas)
    study.write(tmp_path)
    assert len(load_study(tmp_path).areas) == areas  # It refuses an area that is in pieces.
    assert sum(len(area["network"]["load_share"]) for area in study.areas.values()) == buses


def test_a_cut_follows_the_weak_links():
    study, _ = imported("case73_ieee_rts", "network", 3)
    assert len(study.grid["ties"]) <= 5  # which join the three copies of RTS-96


def test_only_a_rating_that_no_dispatch_keeps_is_raised(tmp_path: Path):
    (case := tmp_path / "two.m").write_text(TWO_LINES)
    study, remarks = imported(str(case), None, None, periods=48, contingencies=True)
    network = study.areas["area-1"]["network"]
    assert network["contingencies"] == "all"
    ratings = [line["emergency_limit_mw"] for line in network["lines"].values()]
    assert ratings == pytest.approx([1.05 * 90, 150])
    assert study.grid["ties"]["l3"]["emergency_limit_mw"] == pytest.approx(1.3 * 50)
    assert remarks == ["Emergency ratings, raised for switching schemes: 1."]
    assert all(area["share_equivalent"] for area in study.areas.values())


def test_a_study_with_every_addition_is_feasible(tmp_path: Path):
    more = {"contingencies": True, "regional_loads": True, "wind": 0.3}
    study, _ = imported("case73_ieee_rts", None, 4, periods=6, **more)
    study.write(tmp_path)
    assert relax_central(load_study(tmp_path)).bound is not None


def test_an_area_whose_units_are_off_is_asked_for_no_reserve_that_they_cannot_hold(tmp_path: Path):
    """The unit at bus 3 is dear, and starts at its minimum with nothing to spare."""
    text = TWO_LINES.replace("3 1   0 0", "3 1  20 0").replace("1  10 0;", "1 100 90;")
    (case := tmp_path / "two.m").write_text(text.replace("0 60 0", "0 99 0"))
    study, _ = imported(str(case), None, None)
    first, second = study.areas["area-2"]["reserves"]
    assert first == 0 < second
    study.write(tmp_path)
    assert relax_central(load_study(tmp_path)).bound is not None


def test_each_area_has_its_own_weather():
    plain, _ = imported("case73_ieee_rts", None, None, periods=48)
    study, _ = imported("case73_ieee_rts", None, None, periods=48, regional_loads=True, wind=0.3)
    ratios = []
    for name, area in study.areas.items():
        ratios.append(np.divide(area["demand"], plain.areas[name]["demand"]))
        wind_mw = np.sum(
            [farm["power_output_maximum"] for farm in area["renewable_generators"].values()], axis=0
        )
        assert 0 < wind_mw.min() < wind_mw.max() < 0.3 * max(plain.areas[name]["demand"])
    assert np.abs(np.array(ratios) - 1).max() < 0.25
    assert np.ptp(ratios, axis=0).mean() > 0.01


@pytest.mark.parametrize("wind", [-0.1, float("nan"), 11])
def test_impossible_wind_is_refused(wind):
    with pytest.raises(InputError, match="--wind"):
        Additions(wind=wind)
