from pathlib import Path

import numpy as np
import pytest
from scipy.io import savemat
from tieline.generate.public import matpower_study, rts_gmlc_study
from tieline.generate.public.case import read_case
from tieline.generate.public.tables import read_tables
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
    assert [remark.split()[0] for remark in remarks] == ["Buses", "Buses", "Negative"]
    assert one["network"]["lines"]["l2"]["shift_degrees"] == 5
    assert one["network"]["base_mva"] == 100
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
        ("mpc.dcline", "on = 0; if on, mpc.dcline", "line 32: is code"),
        ("mpc.dcline", "on = 0; return, mpc.dcline", "line 32: is code"),
        ("mpc.dcline", "%{\n%{\n%}\nmpc.dcline", "line 32: opens a comment that never ends"),
        ("mpc.dcline", "try\ncatch\nmpc.dcline", "line 33: is code"),
        ("mpc.dcline", "try, on = 1; catch failure, mpc.dcline", "line 32: is code"),
        ("mpc.dcline", "function unused\nmpc.dcline", "line 32: is code"),
        ("0 0 0 0 0 0;\n];", "0 0 0 0 0 0;\n];\nif false, mpc.baseMVA = 1; end", "is code"),
        ("mpc.dcline", "%{\n#}\nmpc.dcline", "line 33: is a comment's mark in Octave"),
        ("mpc.dcline", "mpc = scale_load(2, mpc);\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc.gen = [1 0 0 0 0 1 100 1 9 0];\nmpc.dcline", "line 32: is code"),
        ("];\nmpc.gen =", "] * 2;\nmpc.gen =", "line 4: is code"),
        ("100 1 100  10;", "100 1 100;", "mpc.gen: row 2 has 9 numbers, but row 1 has 10"),
        ("100 1 100  10;", "100 1 NaN  10;", "mpc.gen: row 2 has nothing between its PMIN"),
        ("100 1 100  10;", "100 1 100 110;", "mpc.gen: row 2 has nothing between its PMIN"),
        ("100 1 100  10;", "100 1   0  10;", "mpc.gen: row 2 has nothing between its PMIN"),
        ("1 -20 30", "1 40 30", "mpc.dcline: row 1 has nothing between its PMIN"),
        ("0  60 0", "0 -60 0", "mpc.branch: row 3 has a RATE_A that is negative"),
        ("60 0 0 0   0 1 -30 30", "60 0 0 0 0 1 30 -30", "row 3 has nothing between its ANGMIN"),
        ("60 0 0 0   0 1 -30 30", "60 0 0 0 0 1 20 30", "row 3 has no flow within both"),
        ("5 1 -30 30", "0 1 -2 30", "mpc.branch: row 2 limits the angle more in one direction"),
        ("mpc.baseMVA = 100;", "", "mpc.baseMVA: must be a positive number"),
        ("3 1  90 0 0 0 2 ", "3 1 90 0 0 0 2.5 ", "row 3 has a BUS_AREA that is not a whole"),
        ("50 1500", "50 2500", "mpc.gencost: row 2 is not convex"),
        ("3 0.01 20", "3 -0.04 20", "mpc.gencost: row 1 is not convex"),
        ("    2 0 0 2 1 0 0 0 0 0;\n", "", "mpc.gencost: has 2 rows, but mpc.gen has 3"),
        ("mpc.dcline", "mpc.dclinecost = [2 0 0 2 35 0];\nmpc.dcline", "row 1 gives a link a cost"),
        ("mpc.dcline", "mpc.if.map = [1 3];\nmpc.dcline", "mpc.if: gives the case limits on"),
        ("mpc.dcline", "mpc.A = sparse(1, 2, 1);\nmpc.dcline", "mpc.A: gives the case constr"),
        ("mpc.dcline", "mpc.reserves.req = 10;\nmpc.dcline", "mpc.reserves: gives the case"),
        ("mpc.dcline", "on = 1;\nif on\nmpc.gen(1, 9) = 0;\nend\nmpc.dcline", "is code"),
        ("mpc.dcline", "on = 0;\nif on\nelse\nmpc.gen(1, 9) = 0;\nend\nmpc.dcline", "is code"),
        ("mpc.dcline", "mpc.name = 'up 5%'; mpc.bus(1, 3) = 0;\nmpc.dcline", "line 32: is code"),
        ("mpc.dcline", "mpc.baseMVA = 10 * mpc.baseMVA;\nmpc.dcline", "mpc.baseMVA: must be a"),
        ("3 0.01 20 0", "3 -0.04 20 1e8", "mpc.gencost: row 1 is not convex"),
        ("1 1 -20 30 0 0 0 0 0 0;", "1 1;", "mpc.dcline: has 9 columns, but needs 11"),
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
        ("mpc.gen =", "%{\n%{\n%}\nmpc.dcline = [1 2 1 0 0 0 0 1 1 0 9];\n%}\n%}\nmpc.gen ="),
        ("mpc.gen =", "#{\nmpc.dcline = [1 2 1 0 0 0 0 1 1 0 9];\n#}\nmpc.gen ="),
        ("mpc.gen =", "#{\n%{\n#}\nmpc.dcline = [1 2 1 0 0 0 0 1 1 0 9];\n%}\nmpc.gen ="),
        ("mpc.gen =", "mpc.name = 'summer, for 2030; if dry';\nmpc.gen ="),
        ("200 -20;", "200 -20; % as in [3];"),
        ("200 -20;\n", "200 -20;"),
        ("mpc", "grid"),
        ("mpc.gen =", "a = b'; % it's mpc.gen = [];\nc = 'it''s'; % mpc.bus = [];\nmpc.gen ="),
        (" 1.1 0.9;", " 1.1 0.9 0 0 0 0 47.4 8.5;"),
        ("mpc.dcline", "on = 0;\nif on\n  mpc.gen(1, 9) = 0;\nend\nmpc.dcline"),
        ("mpc.dcline", "mpc.A = [];\nmpc.dclinecost = [2 0 0 2 0 0];\nmpc.dcline"),
        ("function", "\ufeff% Zürich\r\nfunction"),
        ("1 200 -20;", "1, ... MW\n 200, -20;"),
    ],
)
def test_comments_and_layout_do_not_change_a_case(tmp_path: Path, old: str, new: str) -> None:
    def read(text: str) -> str:
        (file := tmp_path / "case.m").write_text(text)
        return repr(read_case(str(file)))

    assert read(AWKWARD.replace(old, new)) == read(AWKWARD)


def imported(folder, old, new, reactances=False):
    assert old in AWKWARD
    (case := folder / "case.m").write_text(AWKWARD.replace(old, new))
    return matpower_study(str(case), None, None, "2015-07-01", 2, reactances=reactances)


@pytest.mark.parametrize(
    ("old", "new", "remark"),
    [
        ("100 0 100  10", "100 1 0 -40", "Dispatchable loads, left out: 1."),
        ("1 500 0 3", "1 500 90 3", "Shut-down costs, left out: 1."),
        ("30 0 0 0 0 0 0;", "30 0 0 0 0 0 0.01;", "HVDC links with losses, taken as lossless: 1."),
    ],
)
def test_nothing_is_simplified_in_silence(tmp_path, old, new, remark):
    assert remark in imported(tmp_path, old, new)[1]


@pytest.mark.parametrize(
    ("branch", "limits_mw"),
    [
        ("0.2 0 60 0 0 0 0 1 -2 4", (34.907, 17.453)),
        ("0.2 0 60 0 0 2 0 1 -2 4", (17.453, 8.727)),
        ("-0.2 0 60 0 0 0 0 1 -2 4", (17.453, 34.907)),
        ("0.2 0 60 0 0 0 0 1 0 360", (60, 0)),
        ("0.2 0 60 0 0 0 0 1 0 0", (60, 60)),
        ("0.2 0 60 0 0 0 150 1 148 154", (34.907, 17.453)),
    ],
)
def test_limits_on_the_angle_limit_the_flow(tmp_path, branch, limits_mw):
    tie = imported(tmp_path, "0.2  0  60 0 0 0   0 1 -30 30", branch)[0].grid["ties"]["l3"]
    found = tie["limit_mw"], tie.get("reverse_limit_mw", tie["limit_mw"])
    assert found == pytest.approx(limits_mw, abs=1e-3)


@pytest.mark.parametrize("limits", ["Inf -Inf", "1e20 0"])
def test_a_generator_without_limits_can_supply_the_whole_load_and_reserve(tmp_path, limits):
    (case := tmp_path / "case.m").write_text(f"""function mpc = one_generator
        mpc.bus = [1 3 100 0 0 0 1 1 0 230 1 1.1 0.9; 2 1 100 0 0 0 2 1 0 230 1 1.1 0.9];
        mpc.gen = [1 0 0 0 0 1 100 1 {limits}];
        mpc.gencost = [2 0 0 2 20 0];
        mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1];""")
    study, _ = matpower_study(str(case), None, None, "2015-07-01", 48, reactances=None)
    assert study.areas["area-1"]["thermal_generators"]["g1"]["power_output_minimum"] == 0
    study.write(tmp_path)
    assert relax_central(load_study(tmp_path)).bound is not None


def test_a_mat_file_is_the_same_case(tmp_path):
    (text := tmp_path / "case.m").write_text(AWKWARD)
    tables = read_tables("case.m", text)
    savemat(binary := tmp_path / "case.mat", {"mpc": tables | {"version": "2", "A": []}})
    assert repr(read_case(str(binary))) == repr(read_case(str(text)))
    savemat(binary, {"mpc": tables | {"if": {"map": [1, 3]}}})
    with pytest.raises(InputError, match=r"mpc\.if: gives the case limits"):
        read_case(str(binary))


def test_reactances_must_be_chosen_where_they_change_the_flows(tmp_path):
    radial, _ = imported(tmp_path, "", "", reactances=None)
    assert "reactance" not in radial.grid["ties"]["l3"]
    with pytest.raises(InputError, match=r"form loops.*--no-reactances"):
        imported(tmp_path, "0   0 0 -30 30", "0   0 1 -30 30", reactances=None)
    with pytest.raises(InputError, match="form loops"):
        rts_gmlc_study("2020-01-27", reactances=None)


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


def test_rts_gmlc_is_a_little_cheaper_with_its_storage(tmp_path):
    costs = []
    for storage in (False, True):
        study = rts_gmlc_study("2020-07-06", reactances=False, storage=storage)
        study.write(tmp_path)
        costs.append(relax_central(load_study(tmp_path)).bound or 0)
    assert [len(area["storage"]) for area in study.areas.values()] == [6, 10, 5]
    assert 0.97 * costs[0] < costs[1] < 0.999 * costs[0]


def test_rts_gmlc_in_quarter_hours_is_the_same_system(tmp_path):
    study = rts_gmlc_study("2020-07-06", reactances=False, period_minutes=15)
    study.write(tmp_path)
    assert load_study(tmp_path).grid.periods == 192
    fine = study.areas["area-1"]
    hourly = rts_gmlc_study("2020-07-06", reactances=False).areas["area-1"]
    assert sum(fine["demand"]) == pytest.approx(4 * sum(hourly["demand"]))
    for name, unit in fine["thermal_generators"].items():
        for key, factor in (("time_up_minimum", 4), ("time_down_t0", 4), ("ramp_up_limit", 0.25)):
            assert unit[key] == pytest.approx(factor * hourly["thermal_generators"][name][key])


def test_rts_gmlc_needs_periods_that_divide_an_hour():
    with pytest.raises(InputError, match="--period-minutes: must divide an hour"):
        rts_gmlc_study("2020-07-06", reactances=False, period_minutes=45)
