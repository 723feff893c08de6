from pathlib import Path

import numpy as np
import pytest
from tieline.generate.public import matpower_study, rts_gmlc_study
from tieline.generate.public.case import read_case
from tieline.reference.central import relax_central
from tieline.study import InputError, load_study

# Bus 5 is labelled 1 but hangs on area 2, bus 6 is an island, and bus 7 is out of service.
AWKWARD = """function mpc = awkward
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
    1 3  50 0 0 0 1 1 0 230 1 1.1 0.9;
    2 1 -10 0 0 0 1 1 0 230 1 1.1 0.9;
    3 1  90 0 0 0 2 1 0 230 1 1.1 0.9;
    4 1   0 0 0 0 2 1 0 230 1 1.1 0.9;
    5 1  10 0 0 0 1 1 0 230 1 1.1 0.9;
    6 1  99 0 0 0 2 1 0 230 1 1.1 0.9;
    7 4  99 0 0 0 2 1 0 230 1 1.1 0.9;
];
mpc.gen = [
    1 0 0 0 0 1 100 1 200 -20;
    4 0 0 0 0 1 100 1 100  10;
    4 0 0 0 0 1 100 0 100  10;
];
mpc.gencost = [
    2 0 0 3 0.01 20 0 0 0 0;
    1 500 0 3 20 600 50 1500 80 3000;
    2 0 0 2 1 0 0 0 0 0;
];
mpc.branch = [
    1 2 0  0.1  0   0 0 0 0   0 1 -30 30;
    1 2 0  0.1  0  80 0 0 1.1 5 1 -30 30;
    2 3 0  0.2  0  60 0 0 0   0 1 -30 30;
    3 4 0  0    0 100 0 0 0   0 1 -30 30;
    4 5 0 -0.01 0 100 0 0 0   0 1 -30 30;
    1 4 0  0.1  0 100 0 0 0   0 0 -30 30;
    4 7 0  0.1  0 100 0 0 0   0 1 -30 30;
];
mpc.dcline = [
    1 4 1 0 0 0 0 1 1 -20 30 0 0 0 0 0 0;
];
"""


def test_an_awkward_case_becomes_a_feasible_study(tmp_path: Path) -> None:
    (case := tmp_path / "awkward.m").write_text(AWKWARD)
    study, remarks = matpower_study(str(case), None, None, "2015-07-01", 24, reactances=False)
    ends = {"from": "area-1", "to": "area-2"}
    assert study.grid["ties"] == {
        "l3": ends | {"kind": "ac", "limit_mw": 60},
        "dc1": ends | {"kind": "hvdc", "limit_mw": 30, "reverse_limit_mw": 20},
    }
    one, two = study.areas.values()
    assert two["network"]["load_share"] == {"b3": 0.9, "b4": 0, "b5": 0.1}
    assert one["network"]["lines"]["l1"]["limit_mw"] >= 150
    assert one["network"]["lines"]["l2"]["reactance"] == pytest.approx(0.11)
    infeed_mw = one["renewable_generators"]["infeed-b2"]["power_output_minimum"]
    assert infeed_mw == pytest.approx(np.divide(one["demand"], 5), abs=1e-3)
    (unit,) = two["thermal_generators"].values()
    curve = [(point["mw"], point["cost"]) for point in unit["piecewise_production"]]
    assert curve == [(10, 300), (20, 600), (50, 1500), (80, 3000), (100, 4000)]
    assert unit["startup"][0]["cost"] == 500
    assert [remark.split()[0] for remark in remarks] == ["Buses", "Buses", "Phase"]
    study.write(tmp_path)
    assert relax_central(load_study(tmp_path)).bound is not None


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("function mpc", "", "not a MATPOWER case"),
        ("mpc.gencost", "mpc.other", "mpc.gencost: is missing"),
        ("4 7 0 ", "4 8 0 ", "mpc.branch: row 7 has an unknown T_BUS"),
        (" 2 1 0 230", " 1 1 0 230", "mpc.bus: needs at least two"),
        # MATPOWER's own distribution cases convert their units in this way.
        ("mpc.dcline", "mpc.bus(:, [3, 4]) = mpc.bus(:, [3, 4]) / 1e3;\nmpc.dcline", "line 32"),
        ("mpc.dcline", "mpc.gen(mpc.gen(:, 1) == 1, 8) = 0;\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc.bus(mpc.bus(:, 3) >= 90, :) = [];\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "[mpc, done] = scale_load(2, mpc);\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc.('bus')(1, 3) = 0;\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "return\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "if false\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc = scale_load(2, mpc);\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc.gen = [1 0 0 0 0 1 100 1 9 0];\nmpc.dcline", "line 32: is code"),
        ("];\nmpc.gen =", "] * 2;\nmpc.gen =", "line 4: is code"),
        ("100 1 100  10;", "100 1 100;", "mpc.gen: row 2 has 9 numbers, but row 1 has 10"),
        ("100 1 100  10;", "100 1 Inf  10;", "mpc.gen: row 2 has no finite PMAX"),
        ("3 1  90", "3 1 NaN", "mpc.bus: row 3 has no finite PD"),
        ("3 1  90", "3 1 9/3", "mpc.bus: row 3 has '9/3', which is not a number"),
        ("6 1  99", "5 1  99", "mpc.bus: has a bus number twice"),
        ("2 0 0 3 0.01", "2 0 0 7 0.01", "mpc.gencost: row 1 is not a cost curve"),
        ("20 600 50 1500", "20 600 20 1500", "mpc.gencost: row 2 is not a cost curve"),
    ],
)
def test_a_bad_case_is_named(tmp_path: Path, old: str, new: str, message: str) -> None:
    (case := tmp_path / "bad.m").write_text(AWKWARD.replace(old, new))
    with pytest.raises(InputError, match=f"bad.m.*{message}"):
        matpower_study(str(case), None, None, "2015-07-01", 24, reactances=False)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("mpc.gen =", "% mpc.gen = [1 0 0 0 0 1 100 1 9 0];\nmpc.gen ="),
        ("mpc.gen =", "%{\nmpc.gen = [\n1 0 0 0 0 1 100 1 9 0;\n];\n%}\nmpc.gen ="),
        ("200 -20;", "200 -20; % as in [3];"),
        ("200 -20;\n", "200 -20;"),
        ("1 200 -20;", "1, ... MW\n 200, -20;"),
    ],
)
def test_comments_and_layout_do_not_change_a_case(tmp_path: Path, old: str, new: str) -> None:
    def read(text: str) -> str:
        (file := tmp_path / "case.m").write_text(text)
        return repr(read_case(str(file)))

    assert read(AWKWARD.replace(old, new)) == read(AWKWARD)


def test_a_dispatchable_load_is_not_left_out_in_silence(tmp_path: Path) -> None:
    (case := tmp_path / "case.m").write_text(AWKWARD.replace("100 0 100  10", "100 1 0 -40"))
    _, remarks = matpower_study(str(case), None, None, "2015-07-01", 2, reactances=False)
    assert "Dispatchable loads, left out: 1." in remarks


def test_zones_are_merged_into_connected_areas(tmp_path: Path) -> None:
    study, _ = matpower_study("case793_goc", None, 3, "2015-07-01", 2, reactances=True)
    study.write(tmp_path)
    load_study(tmp_path)
    sizes = sorted(len(area["network"]["load_share"]) for area in study.areas.values())
    assert (sizes, len(study.grid["ties"])) == ([187, 297, 309], 10)


def test_rts_gmlc_has_its_units_and_ties(tmp_path: Path) -> None:
    study = rts_gmlc_study("2020-01-27", reactances=True)
    study.write(tmp_path)
    load_study(tmp_path)
    reactances = [tie.get("reactance") for tie in study.grid["ties"].values()]
    assert reactances == [0.161, 0.075, 0.074, 0.097, 0.104, None]
    assert [len(area["thermal_generators"]) for area in study.areas.values()] == [24, 23, 26]
    assert sum(area["demand"][0] for area in study.areas.values()) == pytest.approx(3262.31, 1e-6)
    assert sum(area["reserves"][0] for area in study.areas.values()) == pytest.approx(97.87, 1e-4)
    with pytest.raises(InputError, match="--date: must be one of 2020-01-27"):
        rts_gmlc_study("2020-01-28", reactances=False)
