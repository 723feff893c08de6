"""Contingencies and phase shifters where ties have a reactance, against arithmetic and an
independent optimum."""

import json
import math
from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines.dive import Diver
from tieline.area.engines.recommit import recommit_exactly
from tieline.area.model.build import study_problem
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.reference.central.by_area import relax_by_area
from tieline.solvers.backed import BackedRelaxation
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError, load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.negotiation.meshed_studies import meshed_files, optimum
from tests.study.cases import write

CONSENTS = {"share_market_flows": True, "share_equivalent": True}


def detour(contingencies="all", **tie):
    """Area `a` sends cheap power from X to Y over two lines, and by two ties through `b`.

    The detour takes a fifth of it, and a third after the loss of a line.
    """
    line = {"from": "X", "to": "Y", "reactance": 0.1, "limit_mw": 600}
    usual = {"from": "a", "to": "b", "reactance": 0.1, "limit_mw": 100}
    network = {
        "load_share": {"X": 0, "Y": 1},
        "lines": {"l1": dict(line), "l2": dict(line)},
        "generator_bus": {"cheap": "X", "dear": "Y"},
        "tie_bus": {"x": "X", "y": "Y"},
        "contingencies": contingencies,
    }
    units = {"cheap": unit_document(0, 600, 10), "dear": unit_document(0, 600, 50)}
    common = {"time_periods": 1, "reserves": 0} | CONSENTS
    ties = {"x": usual | tie, "y": usual | tie}
    return {
        "grid.json": {"periods": 1, "areas": ["a", "b"], "ties": ties},
        "areas/a.json": common | {"demand": 480, "thermal_generators": units, "network": network},
        "areas/b.json": common | {"demand": 0, "thermal_generators": {}},
    }


def study_of(folder, files):
    return load_study(write(folder, json.loads(json.dumps(files, default=int))))


def cheap_mw(result):
    return json.loads(result.plan_json["a"])["thermal"]["cheap"]["mw"][0]


@pytest.mark.parametrize(
    ("files", "sent_mw"),
    [
        (detour([]), 480),
        (detour(["x"]), 480),
        (detour(), 300),
        (detour(["l2"], emergency_limit_mw=120), 360),
    ],
)
def test_a_lost_lines_flow_must_fit_on_the_ties(files, sent_mw, negotiator, tmp_path):
    study = study_of(tmp_path, files)
    for result in solve_central(study).result, rehearse(study, Setting(negotiator)).result:
        assert result
        assert cheap_mw(result) == pytest.approx(sent_mw, abs=1)
        assert audit(study, result).violations == ()


@pytest.mark.parametrize(("emergency_mw", "is_valid"), [(100, False), (158, False), (159, True)])
def test_check_tries_a_loss_on_the_joined_network(emergency_mw, is_valid, tmp_path):
    """The ties would carry 160 MW, of which 1% is tolerated."""
    insecure = solve_central(study_of(tmp_path / "before", detour([]))).result
    assert insecure
    study = study_of(tmp_path / "after", detour(["l1"], emergency_limit_mw=emergency_mw))
    violations = audit(study, insecure).violations
    assert [v.where for v in violations] == [f"schedule/a/flows/{t}" for t in "xy" if not is_valid]
    assert all("after the loss of l1" in violation.message for violation in violations)


@pytest.mark.parametrize("shifted", ["tie", "line"])
def test_a_phase_shift_drives_a_loop_flow(shifted, negotiator, tmp_path):
    """Round the loop there is a reactance of 0.25, and the lines share a shift on one of them."""
    files, radians = detour([], limit_mw=500), math.radians(6)
    files["grid.json"]["base_mva"] = 100
    if shifted == "tie":
        files["grid.json"]["ties"]["x"]["shift_degrees"], loop_mw = 6, -100 * radians / 0.25
    else:
        network, loop_mw = files["areas/a.json"]["network"], 100 * radians / 2 / 0.25
        network["base_mva"], network["lines"]["l1"]["shift_degrees"] = 300, 6
        for line in network["lines"].values():
            line["reactance"] *= 3
    study = study_of(tmp_path, files)
    for result in solve_central(study).result, rehearse(study, Setting(negotiator)).result:
        assert result
        assert result.flows_mw["x"] == pytest.approx([480 / 5 + loop_mw], abs=1)
        assert audit(study, result).violations == ()


def single_buses(ties, **demands_mw):
    """The first area's unit is cheap, and each area secures all its ties."""
    files = {"grid.json": {"periods": 1, "areas": [*demands_mw], "ties": ties, "base_mva": 100}}
    for name, demand_mw in demands_mw.items():
        network = {"load_share": {"Z": 1}, "lines": {}, "generator_bus": {"cheap": "Z"}}
        network |= {"tie_bus": dict.fromkeys(ties, "Z"), "contingencies": "all"}
        units = {"cheap": unit_document(0, 500, 10 if name == "a" else 50)}
        area = {"time_periods": 1, "demand": demand_mw, "reserves": 0, "network": network}
        files[f"areas/{name}.json"] = area | {"thermal_generators": units} | CONSENTS
    return files


def test_a_series_capacitor_may_cancel_part_of_a_loop(negotiator, tmp_path):
    """What `a` sends to `b` all goes through `c`, or on the direct tie after a loss."""
    ties = {
        ends: {"from": ends[0], "to": ends[1], "limit_mw": 100, "reactance": reactance}
        for ends, reactance in {"ab": 0.1, "ac": 0.1, "bc": -0.1}.items()
    }
    study = study_of(tmp_path, single_buses(ties, a=0, b=300, c=0))
    for result in solve_central(study).result, rehearse(study, Setting(negotiator)).result:
        assert result
        assert cheap_mw(result) == pytest.approx(100, abs=1)
        assert audit(study, result).violations == ()


def test_a_shift_that_must_overload_its_loop_is_proven_infeasible(negotiator, tmp_path):
    tie = {"from": "a", "to": "b", "limit_mw": 100, "reactance": 0.1}
    files = single_buses({"x": tie | {"shift_degrees": 20}, "y": tie}, a=100, b=100)
    reason = rehearse(study_of(tmp_path, files), Setting(negotiator)).reason
    assert (
        reason == "no agreement exists, even with fractional commitments: ties x and y in period 0"
    )


@pytest.mark.parametrize("seed", range(12))
def test_a_central_solve_finds_the_optimum(seed, tmp_path):
    study = study_of(tmp_path, files := meshed_files(seed))
    found = solve_central(study, gap=0)
    assert found.result
    assert found.cost == pytest.approx(optimum(files))
    assert audit(study, found.result).violations == ()


@pytest.mark.parametrize("seed", range(3))
def test_the_bound_of_a_large_central_solve_is_true_and_tight(seed, tmp_path):
    study, least = study_of(tmp_path, files := meshed_files(seed)), optimum(files)
    problems = {area: study_problem(study, area) for area in study.areas}
    assert 0.99 * least <= relax_by_area(problems, math.inf).bound <= least * (1 + 1e-6)


@pytest.mark.parametrize("seed", range(10))
def test_runs_are_secure_and_cheap_and_their_bounds_are_true(seed, negotiator, tmp_path):
    study = study_of(tmp_path, files := meshed_files(seed))
    setting = Setting(negotiator, solver="plain" if seed % 3 == 0 else "default")
    first = rehearse(study, setting)
    for start in (0, 1):
        run = rehearse(study, replace(setting, base=first, from_period=start)) if start else first
        assert run.result, run.reason
        verdict = audit(study, run.result, start, first.result if start else None)
        least = optimum(files, start)
        assert verdict.violations == ()
        assert verdict.cost == pytest.approx(least, rel=5e-3)
        assert verdict.cost and run.gap_bound is not None
        assert verdict.cost - run.gap_bound <= least * (1 + 1e-6)


def test_an_engine_that_takes_bids_keeps_its_ties_secure(negotiator, tmp_path):
    """Area `b` minds the loss of a line in `a` only if `a` lists it, but it may list its ties."""
    files = detour([], emergency_limit_mw=70)
    files["areas/a.json"]["demand"] = 0
    network = {"load_share": {"Z": 1}, "lines": {}, "generator_bus": {"g": "Z"}}
    network |= {"tie_bus": {"x": "Z", "y": "Z"}, "contingencies": ["y"]}
    units = {"g": unit_document(0, 200, 90)}
    files["areas/b.json"] |= {"demand": 200, "thermal_generators": units, "network": network}
    study = study_of(tmp_path, files)
    run = rehearse(study, Setting(negotiator, bids_only=("b",), improve_for_s=0))
    assert run.result, run.reason
    assert cheap_mw(run.result) == pytest.approx(70, abs=1)
    assert audit(study, run.result).violations == ()


def test_an_overload_after_a_loss_can_be_paid_for(negotiator, tmp_path):
    """A MW beyond 300 saves 40, and overloads two ties by a third each."""
    for price, sent_mw in (50, 480), (70, 300):
        files = detour()
        files["areas/a.json"]["network"]["overload_price"] = price
        study = study_of(tmp_path / str(price), files)
        result = rehearse(study, Setting(negotiator)).result
        assert result
        assert cheap_mw(result) == pytest.approx(sent_mw, abs=1)
        verdict = audit(study, result)
        assert verdict.violations == ()
        assert verdict.overload_mwh == pytest.approx((sent_mw - 300) * 2 / 3, abs=1)


@pytest.mark.parametrize(
    ("patches", "message"),
    [
        ({"areas/b.json": {"share_equivalent": None}}, "b.json: share_equivalent: .* files of b,"),
        ({"grid.json": {"ties": {"x": {"shift_degrees": 1}}}}, "grid.json: base_mva: is needed"),
        (
            {"grid.json": {"base_mva": 9, "ties": {"x": {"shift_degrees": 1, "reactance": None}}}},
            "ties.x.shift_degrees: is only for ties with a reactance",
        ),
        (
            {"areas/a.json": {"network": {"lines": {"l1": {"shift_degrees": 1}}}}},
            "a.json: network.base_mva: is needed",
        ),
        ({"areas/a.json": {"network": {"contingencies": ["z"]}}}, r"contingencies\[0\]: 'z'"),
        (
            {
                "areas/a.json": {"network": {"contingencies": ["l1", "x"]}},
                "grid.json": {"ties": {"x": {"reactance": None}}},
            },
            r"contingencies\[1\]: 'x' .* with a reactance",
        ),
    ],
)
def test_files_that_do_not_fit_are_named(patches, message, tmp_path):
    study_of(tmp_path, detour() | {f"scenarios/s/{name}": each for name, each in patches.items()})
    with pytest.raises(InputError, match=message):
        load_study(tmp_path, "s")


def test_a_file_without_a_base_needs_the_others_to_agree(tmp_path):
    files = meshed_files(0)
    lined = [name for name, file in files.items() if file.get("network", {}).get("lines")]
    for name, base_mva in zip(lined, (100, 250), strict=False):
        files[name]["network"]["base_mva"] = base_mva
    del files["grid.json"]["base_mva"]
    for tie in files["grid.json"]["ties"].values():
        tie.pop("shift_degrees", None)
    with pytest.raises(InputError, match=r"grid\.json: base_mva: is needed, .* 100 .* and 250"):
        study_of(tmp_path, files)


@pytest.fixture
def forced_beyond_security(tmp_path):
    line = {"from": "x", "to": "y", "limit_mw": 900}
    network = {
        "load_share": {"x": 1, "y": 0},
        "lines": {"l1": line | {"reactance": 0.1}, "l2": line | {"reactance": 0.3}},
        "generator_bus": {"g": "x"},
        "tie_bus": {"t1": "x", "t2": "y"},
    }
    tie = {"from": "north", "to": "south", "reactance": 0.1, "emergency_limit_mw": 300}
    ties = {
        name: tie | {"limit_mw": mw, "reverse_limit_mw": -mw}
        for name, mw in (("t1", 300), ("t2", 120))
    }
    write_json(tmp_path / "grid.json", {"periods": 4, "areas": ["north", "south"], "ties": ties})
    for name, demand_mw, price, more in (
        ("north", 100, 10, {"contingencies": "all"}),
        ("south", 500, 60, {}),
    ):
        file = {"time_periods": 4, "demand": demand_mw, "reserves": 0, "network": network | more}
        file |= {"share_market_flows": True, "share_equivalent": True}
        units = {"g": unit_document(0, 900, price)}
        write_json(tmp_path / f"areas/{name}.json", file | {"thermal_generators": units})
    return load_study(tmp_path)


@pytest.mark.parametrize("solver", ["default", "plain"])
def test_forced_flows_that_are_insecure_are_not_blamed_on_a_solver(
    forced_beyond_security, negotiator, solver
):
    setting = Setting(negotiator, solver, floor=lambda *_: 0.1, floors_only=True)
    assert "no agreement exists" in (rehearse(forced_beyond_security, setting).reason or "")


def test_nor_do_they_crash_the_search_for_other_units(forced_beyond_security):
    problem = study_problem(forced_beyond_security, "north")
    terms, on = prices_only(np.zeros((4, 4)), 1e4), np.ones((1, 4), np.int8)
    diver = Diver(BackedRelaxation(problem), problem, terms, seed=0)
    assert recommit_exactly(diver, diver.solve(on).solution, np.ones(4, bool), 0).all()
