"""A cost curve means what its points say, and no limit of 0 is taken for an open line."""

import json
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.own.pglib_view import PglibView
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.validator import validate
from tieline.reference.central import solve_central
from tieline.study import InputError, load_study, parse_area
from tieline.study.documents import write_json
from tieline.study.remarks import remarks_on
from tieline.v1.border_pb2 import Brief
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.catalogue.handmade import unit_document

# 10 a MW up to 100 MW, and 30 beyond. The point at 150 MW lies above the hull.
CURVE = [{"mw": mw, "cost": cost} for mw, cost in ((0, 0), (100, 1e3), (150, 9e3), (200, 4e3))]


def area(demand_mw: float = 50, **unit: Any) -> dict[str, Any]:
    units = {"g": unit_document(0, 500, 0, piecewise_production=CURVE) | unit}
    return {"time_periods": 2, "demand": demand_mw, "reserves": 0, "thermal_generators": units}


def write(folder: Path, file: dict[str, Any], patch: dict[str, Any] | None = None) -> Path:
    write_json(folder / "grid.json", {"periods": 2, "areas": ["a"], "ties": {}})
    write_json(folder / "areas/a.json", file)
    write_json(folder / "scenarios/s/areas/a.json", patch or {})
    return folder


@pytest.mark.parametrize(
    ("low", "high", "mw", "cost"),
    [
        (40, 500, 40, 400),
        (40, 60, 50, 500),
        (100, 100, 100, 1000),
        (40, 500, 150, 2500),
        (150, 500, 160, 2800),
        (300, 500, 300, 7000),
        (300, 500, 400, 10_000),
    ],
)
def test_a_curve_is_read_at_the_actual_output(
    tmp_path: Path, low: float, high: float, mw: float, cost: float
) -> None:
    limits = {"power_output_minimum": low, "power_output_maximum": high}
    study = load_study(write(tmp_path, area(mw), {"thermal_generators": {"g": limits}}), "s")
    inputs = AreaInputs.from_study(study, "a")
    running = UnitPlan(np.ones(2, bool), np.full(2, float(mw)), np.zeros(2))
    assert validate(inputs, Plan("a", {}, {"g": running}, {})).cost == pytest.approx(2 * cost)
    assert solve_central(study, 60, 1e-9, 1).bound == pytest.approx(2 * cost)

    points = PglibView(inputs).area().file["thermal_generators"]["g"]["piecewise_production"]
    outputs, costs = ([point[key] for point in points] for key in ("mw", "cost"))
    assert (outputs[0], outputs[-1]) == (low, high)
    assert np.interp(mw, outputs, costs) == pytest.approx(cost)


def test_a_minimum_below_the_curve_is_the_fault_of_the_patch_that_lowers_it(tmp_path: Path) -> None:
    file = area(power_output_minimum=99.99, piecewise_production=CURVE[1:])
    write(tmp_path, file, {"thermal_generators": {"g": {"power_output_minimum": 99.98}}})
    load_study(tmp_path)
    with pytest.raises(
        InputError, match=r"s/areas/a.json: .*g.piecewise_production: begins at 100"
    ):
        load_study(tmp_path, "s")


def test_an_unavailable_units_curve_may_begin_anywhere(tmp_path: Path) -> None:
    file = area(0, power_output_maximum=0, piecewise_production=CURVE[1:])
    assert solve_central(load_study(write(tmp_path, file)), 60, 1e-9, 1).cost == 0


def with_lines(zero: str, *ends: str) -> dict[str, Any]:
    lines = {
        name: {
            "from": name[0],
            "to": name[1],
            "reactance": 1,
            "limit_mw": [99, 99 * (name != zero)],
        }
        for name in ends
    }
    shares = dict.fromkeys("".join(ends), 0) | {"x": 1}
    return area() | {"network": {"load_share": shares, "lines": lines, "generator_bus": {"g": "x"}}}


@pytest.mark.parametrize("ends", [("xy", "yx"), ("xy", "yz", "zx", "zw")])
def test_a_limit_of_zero_is_rejected_on_a_loop_until_the_line_is_out(
    tmp_path: Path, ends: tuple[str, ...]
) -> None:
    write(tmp_path, with_lines("xy", *ends), {"network": {"lines": {"xy": {"in_service": [1, 0]}}}})
    with pytest.raises(
        InputError, match=r"network.lines.xy.limit_mw: is 0 in period 1.*in_service"
    ):
        load_study(tmp_path)
    load_study(tmp_path, "s")


@pytest.mark.parametrize("ends", [("xw",), ("xy", "yz", "zx", "xw")])
def test_a_radial_line_may_have_a_limit_of_zero(tmp_path: Path, ends: tuple[str, ...]) -> None:
    study = load_study(write(tmp_path, with_lines("xw", *ends)))
    assert solve_central(study, 60, 1e-9, 1).cost == pytest.approx(1000)


@pytest.mark.parametrize(
    ("bus", "far_tie", "is_rejected"),
    [
        ("w", {"reactance": 1}, True),
        ("x", {"reactance": 1}, False),
        ("w", {}, False),
        ("w", {"reactance": 1, "limit_mw": [0, 0], "reverse_limit_mw": [0, 0]}, False),
    ],
)
def test_a_limit_of_zero_is_rejected_between_ties_that_may_close_a_loop(
    bus: str, far_tie: dict[str, Any], is_rejected: bool
) -> None:
    file: dict[str, Any] = with_lines("xw", "xw") | {"share_market_flows": True}
    file["network"]["tie_bus"] = {"near": "x", "far": bus}
    tie = {"from_area": "a", "to_area": "b", "limit_mw": [9, 9], "reverse_limit_mw": [9, 9]}
    ties: Any = [tie | {"name": "near", "reactance": 1}, tie | {"name": "far"} | far_tie]
    rejected = pytest.raises(InputError, match=r"lines.xw.limit_mw: is 0 .* 'near' and 'far'")
    with rejected if is_rejected else nullcontext():
        parse_area("a", Brief(periods=2, ties=ties), json.dumps(file).encode())


@pytest.mark.parametrize(
    "file", [with_lines("xy", "xy", "yx"), area(piecewise_production=CURVE[1:])]
)
def test_the_file_of_a_stored_version_still_opens(file: dict[str, Any]) -> None:
    used = GetInputsResponse(area="a", brief=Brief(periods=2), area_json=json.dumps(file).encode())
    assert AreaInputs.from_message(used, stored=True).file.demand.tolist() == [50, 50]
    with pytest.raises(InputError):
        AreaInputs.from_message(used)


def test_a_file_with_negative_reserves_goes_on_being_planned_with_a_remark() -> None:
    file = area() | {"reserves": [0, -0.001]}
    parse_area("a", Brief(periods=2, period_ms=3_600_000), json.dumps(file).encode(), b"")
    assert "a.json: reserves: a negative number counts as 0." in remarks_on("a.json", file)
