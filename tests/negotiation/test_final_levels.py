"""A final level gives way before load is shed or a run is refused, and no sooner."""

import json
from contextlib import contextmanager

import highspy
import numpy as np
import pytest
from tieline.adapter import Dispatch, Solution, Solver
from tieline.cli.options import programs
from tieline.common.named_code import allow_solver
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json
from tests.known_issues import expect, known_issue
from tests.negotiation.merit_order import COMMAND, sources

PUMP = {"discharge_mw": 100, "charge_mw": 100, "capacity_mwh": 400, "initial_mwh": 400}
TRIP = {"outages": {"large": {"from": 4}}}


class RefusedError(Exception):
    pass


def area(demand, scale=1, **units):
    thermal = {name: unit_document(0, mw, scale * price) for name, (mw, price) in units.items()}
    return {"time_periods": 8, "demand": demand, "reserves": 0, "thermal_generators": thermal}


@pytest.fixture
def run(negotiator, tmp_path):
    def one(a, b, base=None, first=0, program=False, reactance=None, **more):
        """Returns the run, its audit and the final level of a's store."""
        ties = {"t": {"from": "b", "to": "a", "limit_mw": 200}}
        if reactance:
            ties["t"]["reactance"] = reactance
            a, b = (file | {"share_market_flows": True} for file in (a, b))
        write_json(tmp_path / "grid.json", {"periods": 8, "areas": ["a", "b"], "ties": ties})
        write_json(tmp_path / "areas/a.json", {"storage": {"s": PUMP}} | a)
        write_json(tmp_path / "areas/b.json", b)
        setting = Setting(negotiator, base=base, from_period=first, processor_limit_s=60, **more)
        study = load_study(tmp_path).with_programs(programs([f"b={COMMAND}"] * program, "60s"))
        done = rehearse(study, setting)
        if not done.result:
            raise RefusedError(done.reason)
        checked = audit(study, done.result, first, base and base.result, also=wrong_prices)
        assert checked.violations == ()
        return (
            done,
            checked,
            json.loads(done.result.plan_json["a"])["storage"]["s"]["level_mwh"][-1],
        )

    return one


@pytest.mark.parametrize(
    "shedding", [{}, {"shedding_price": 500}, {"shedding_price": 1e4}], ids=str
)
def test_after_a_trip_a_store_gets_what_is_spare_and_after_the_repair_the_rest(run, shedding):
    a = area([450] * 4 + [100] * 4, large=(200, 20), small=(100, 90)) | shedding
    b = area(100, g=(150, 30))
    tripped, checked, level_mwh = run(a | TRIP, b, run(a, b)[0], 4)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)
    assert checked.cost == pytest.approx(4 * (100 * 90 + 150 * 30), rel=0.01)
    assert run(a, b, tripped, 4)[2] == pytest.approx(400, abs=0.01)


@pytest.mark.parametrize("scale", [1e-3, 1, 1e3])
def test_an_area_without_costs_buys_dear_power_to_pump_but_has_no_neighbour_shed_load(run, scale):
    a = area([300] * 4 + [0] * 4)
    b = area(100, scale, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 3000 * scale}
    _, checked, level_mwh = run(a, b | TRIP, run(a, b)[0], 4)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)


def test_a_neighbour_that_sheds_load_cheaply_sheds_none_to_refill_a_store(run):
    a = area([300] * 4 + [0] * 4)
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    assert run(a, b | TRIP, run(a, b)[0], 4)[1].shed_mwh == pytest.approx(0, abs=2)


@pytest.mark.parametrize("price", [1000, 2000])
def test_nor_does_it_where_the_stores_area_has_a_dear_unit(run, price):
    a = area([310] * 4 + [10] * 4, dear=(10, 400))
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": price}
    _, checked, level_mwh = run(a, b | TRIP, run(a, b)[0], 4)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)


def test_a_neighbours_unit_that_costs_as_much_as_that_shedding_does_refill_it(run):
    a = area([300] * 4 + [0] * 4)
    b = area(100, large=(300, 30), peaker=(150, 250), dear=(100, 500))
    _, checked, level_mwh = run(a, b | TRIP, run(a, b)[0], 4)
    assert level_mwh == pytest.approx(400, abs=2)
    assert checked.cost == pytest.approx(4 * (150 * 250 + 50 * 500), rel=0.005)


def test_a_neighbour_still_sheds_load_in_place_of_a_dearer_unit_that_serves_load(run):
    """Even with the store's 100 MW, 50 MW must come from the unit at 700 or be shed at 500."""
    a = area([0] * 4 + [200] * 4, dear=(200, 700))
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    assert run(a, b | TRIP, run(a, b)[0], 4)[1].shed_mwh >= 4 * 50 - 2


def test_after_a_day_of_nearly_free_power_a_store_still_keeps_its_level(run):
    windy, _, _ = run(area(100), area(100, g=(500, 0.5)))
    assert run(area(100), area(100, g=(500, 80)), windy, 1)[2] == pytest.approx(400, abs=0.01)


def negotiates_once(done):
    stages = [line.stage for line in done.history]
    return "price" not in stages[stages.index("confirm") :]


@pytest.mark.parametrize("price", [500, 900])
def test_an_update_that_sheds_nothing_negotiates_once(run, price):
    a = area(150, large=(200, 20))
    b = area(100, large=(300, 30), peaker=(150, 250))
    shedding = {"shedding_price": price}
    with_price = run(a, b | shedding | TRIP, run(a, b | shedding)[0], 4)[0]
    assert negotiates_once(with_price)


@pytest.mark.parametrize("setting", [{}, {"bids_only": ("b",)}, {"program": True}], ids=str)
def test_nor_does_a_unit_of_last_resort_refill_a_neighbours_store(run, setting):
    """The unit at 300 puts a missing MWh at 1,200."""

    def areas(short_mw):
        a = area([100] * 4 + [210] * 4, coal=(200, 40), oil=(10, 300))
        return a, area([100] * 4 + [220 + short_mw] * 4, gas=(220, 55), unserved=(500, 1100))

    done, _, level_mwh = run(*areas(40), run(*areas(0))[0], 4, improve_for_s=0, **setting)
    unserved_mw = json.loads(done.result.plan_json["b"])["thermal"]["unserved"]["mw"]
    assert (level_mwh, sum(unserved_mw)) == pytest.approx((400 - 4 * 40, 0), abs=2)


def test_a_second_update_sheds_no_more_than_the_first(run):
    a = area([300] * 4 + [0] * 4)
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    _, checked, level_mwh = run(a, b | TRIP, run(a, b | TRIP, run(a, b)[0], 4)[0], 5)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)


@pytest.mark.parametrize(
    "setting", [{"bids_only": ("b",)}, {"twins": ("a", "b")}, {"failover_events": 7}], ids=str
)
def test_the_neighbour_sheds_only_what_the_store_cannot_serve(run, setting):
    """Its peaker and the store leave it 30 MW short in one period, and it has 50 MW to spare in
    three. So the store, which was empty, can give 100 MWh and end at 50."""
    a = area([300] * 4 + [0] * 4)
    b = area([100] * 7 + [280], large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    _, checked, level_mwh = run(a, b | TRIP, run(a, b)[0], 4, **setting)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((50, 30), abs=2)


OWN = {"typical_price": 50, "single_bus": True, "shedding": {"shed_mw": 1}}
HURRIED = {"floor": lambda *_: 1, "floors_only": True, "deadline_s": 50}


class MeritOrder(Solver):
    """The same fields as a class that can be relaxed."""

    typical_price, has_network = 50, False

    def __init__(self, area):
        self._area, self._sources = area, [*sources(area.file, 0)]

    def solve(self, request):
        model, periods = highspy.Highs(), self._area.periods
        model.silent()
        plan = {n: model.addVariables(periods, ub=mw, obj=price) for n, price, mw in self._sources}
        exports = model.addVariables(periods, lb=-np.inf)
        for t in range(periods):
            model.addConstr(sum(mw[t] for mw in plan.values()) - exports[t] == 100)
        for charge in request.charges:
            blocks = sum(model.addVariable(*block) for block in charge.blocks)
            total = sum(sign * exports[t] for _, t, sign in charge.exports)
            model.addConstr(total - blocks == charge.target_mw)
        model.run()
        found = Dispatch({"t": model.vals(exports)}, {n: model.vals(mw) for n, mw in plan.items()})
        return Solution(found.exports_mw, found.plan, self.cost(found), 0)

    def violations(self, dispatch):
        return [name for name, _, mw in self._sources if dispatch.plan[name].max() > mw + 1e-3]

    def cost(self, dispatch):
        return sum(price * dispatch.plan[name].sum() for name, price, _ in self._sources)


@pytest.mark.parametrize(
    ("solver", "setting"),
    [
        (None, {}),
        ("program", {}),
        ("program", HURRIED | {"deadline_s": 90}),
        (f"{__name__}:MeritOrder", {}),
        (f"{__name__}:MeritOrder", HURRIED),
    ],
    ids=["pglib-uc", "program", "hurried program", "class", "hurried class"],
)
def test_nor_does_a_neighbour_with_an_engine_shed_load_to_refill_it(run, solver, setting):
    a, engine = area([300] * 4 + [0] * 4), {"improve_for_s": 0}
    engine["program"] = solver in (None, "program")
    if not engine["program"]:
        allow_solver(solver)
    b = {"shedding_price": 500} | (OWN | {"solver": solver} if solver else {})
    base = run(a, b | area(100, large=(300, 30), peaker=(150, 250)), **engine)[0]
    after = b | area(100, large=(1e-3, 30), peaker=(150, 250))
    _, checked, level_mwh = run(a, after, base, 4, **engine, **setting)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)


def with_pocket(demand_mw, tie_bus):
    """Two thirds of what goes from x to the load take the line xz, and a third of that from y. So
    its unit can serve 150 MW, and each 2 MW at y let it serve 1 MW more."""
    lines = {
        a + b: {"from": a, "to": b, "reactance": 0.1, "limit_mw": 100 if a + b == "xz" else 900}
        for a, b in ("xy", "yz", "xz")
    }
    network = {"load_share": {"x": 0, "y": 0, "z": 1}, "lines": lines, "tie_bus": {"t": tie_bus}}
    network["generator_bus"] = {"g": "x", "s": "y"}
    stores = {"s": PUMP | {"charge_mw": 0, "discharge_mw": 100 * (tie_bus == "x")}}
    more = {"shedding_price": 1000, "network": network, "storage": stores}
    return area([100] * 7 + [demand_mw], g=(500, 30)) | more


def beside_a_twin(run, usual_price, shedding_price=500, large_mw=1e-3):
    """After a trip, b's program could refill the store only by shedding, in every period."""

    def b(large_mw):
        own = area(100, large=(large_mw, usual_price), peaker=(150, 250))
        own["shedding_price"] = shedding_price
        return own | OWN | {"solver": "program", "twin": own}

    a, engine = area([280] * 4 + [0] * 4), {"program": True, "improve_for_s": 0}
    return run(a, b(large_mw), run(a, b(300), **engine)[0], 4, **engine)


def test_nor_does_it_when_scarcity_raises_the_typical_price_itself(run):
    assert beside_a_twin(run, 30)[1].shed_mwh < 2


def test_nor_does_it_when_power_is_usually_dear(run):
    assert beside_a_twin(run, 200)[1].shed_mwh < 2


def test_a_program_that_sheds_nothing_spares_an_update_the_steps(run):
    done, checked, level_mwh = beside_a_twin(run, 200, 3000, 250)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((400, 0), abs=2)
    assert negotiates_once(done)


@pytest.mark.parametrize("solver", ["program", f"{__name__}:MeritOrder"], ids=["program", "class"])
def test_an_engine_sheds_none_although_a_levels_price_is_above_its_own(run, solver):
    """The unit at 400 puts that at 1,600."""
    a, engine = area([310] * 4 + [10] * 4, dear=(10, 400)), {"program": solver == "program"}
    if not engine["program"]:
        allow_solver(solver)
    b = OWN | {"solver": solver, "shedding_price": 1000}
    base = run(a, b | area(100, large=(300, 30), peaker=(150, 250)), improve_for_s=0, **engine)[0]
    after = b | area(100, large=(1e-3, 30), peaker=(150, 250))
    _, checked, level_mwh = run(a, after, base, 4, **engine, **HURRIED | {"deadline_s": 300})
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)


def test_an_areas_own_store_relieves_a_line_before_load_is_shed_behind_it(run):
    b = area(100, g=(500, 40))
    done, checked, level_mwh = run(with_pocket(170, "x"), b, run(with_pocket(100, "x"), b)[0], 4)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((400 - 40, 0), abs=2)
    assert max(done.result.end_prices["t"]["to"]) < 50


@pytest.mark.parametrize("setting", [{}, HURRIED], ids=["in time", "hurried"])
def test_so_does_a_neighbours_store(run, setting):
    a = area(0) | {"storage": {"s": PUMP | {"charge_mw": 0}}}
    base = run(a, with_pocket(100, "y"))[0]
    _, checked, level_mwh = run(a, with_pocket(170, "y"), base, 4, **setting)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((400 - 40, 0), abs=2)


def shed_in_a_far_pocket(run, share, short_mw, **setting):
    """Its unit can serve 100 * (1 + 2 * share) MW, and each MW at y adds `share` of one."""
    a = area(0) | {"storage": {"s": PUMP | {"charge_mw": 0}}}
    calm, short = with_pocket(100, "y"), with_pocket(100 * (1 + 2 * share) + short_mw, "y")
    for b in calm, short:
        b["network"]["lines"]["xy"]["reactance"] = share
        b["network"]["lines"]["yz"]["reactance"] = 1 - share
        b["network"]["lines"]["xz"]["reactance"] = 2 * share
    return run(a, short, run(a, calm)[0], 4, **setting)[1].shed_mwh


@pytest.mark.parametrize("setting", [{}, HURRIED], ids=["in time", "hurried"])
def test_even_if_only_a_twentieth_of_its_power_gets_there(run, setting):
    assert shed_in_a_far_pocket(run, 1 / 20, 3, **setting) < 2


def test_or_half_a_per_cent(run):
    assert shed_in_a_far_pocket(run, 1 / 200, 0.4) < 0.2


def test_without_time_for_that_the_run_is_refused(run):
    with pytest.raises(RefusedError, match="deadline"):
        shed_in_a_far_pocket(run, 1 / 200, 0.4, **HURRIED | {"deadline_s": 25})


@pytest.mark.parametrize("program", [False, True])
def test_a_hurried_run_that_must_shed_never_does_so_for_a_level(run, program):
    """The store is empty, and 50 MW are lacking in each period."""
    a, calm = area([300] * 4 + [0] * 4), area(100, large=(300, 30), peaker=(150, 250))
    b = area(100, large=(1e-3, 30), peaker=(50, 250))
    own = {"shedding_price": 500} | (OWN | {"solver": "program"} if program else {})
    base = run(a, calm | own, program=program, improve_for_s=0)[0]
    try:
        done = run(a, b | own, base, 4, program=program, **HURRIED | {"deadline_s": 40})
    except RefusedError as refusal:
        done = str(refusal)
    assert done == "deadline" or (done[2], done[1].shed_mwh) == pytest.approx((0, 200), abs=2)


def test_nor_is_load_shed_for_a_level_in_a_hurry(run):
    a = area([300] * 4 + [0] * 4)
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    done, checked, level_mwh = run(a, b | TRIP, run(a, b)[0], 4, **HURRIED)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((4 * 50, 0), abs=2)
    assert done.gap_bound is not None


@pytest.mark.parametrize("reactance", [None, 0.1])
def test_nor_is_it_behind_a_line_and_with_even_less_time_the_run_is_refused(run, reactance):
    a, hurried = area(0) | {"storage": {"s": PUMP | {"charge_mw": 0}}}, {"reactance": reactance}
    base = run(a, with_pocket(100, "y"), **hurried)[0]

    def shed_mwh(demand_mw, deadline_s):
        setting = HURRIED | hurried | {"deadline_s": deadline_s}
        return run(a, with_pocket(demand_mw, "y"), base, 4, **setting)[1].shed_mwh

    assert shed_mwh(170, 50) < 2
    assert shed_mwh(140, 16) < 2
    with pytest.raises(RefusedError, match="deadline"):
        shed_mwh(170, 16)


NO_TIME_FOR_THE_STEPS = known_issue(
    "known issue H2970: An update that would shed load for a store's final level is refused unless"
    " it has time for about 45 rounds, or up to twice that beside an engine, although a schedule"
    " without shedding can be agreed in half the time. Give it a later deadline."
)


@contextmanager
def expecting_a_version():
    try:
        yield
    except RefusedError as refusal:
        expect("deadline" not in str(refusal), refusal)
        raise


@NO_TIME_FOR_THE_STEPS
@pytest.mark.parametrize(("reactance", "deadline_s"), [(None, 22), (0.1, 22), (None, 40)])
def test_a_neighbours_store_relieves_a_line_in_a_great_hurry(run, reactance, deadline_s):
    a = area(0) | {"storage": {"s": PUMP | {"charge_mw": 0}}}
    base = run(a, with_pocket(100, "y"), reactance=reactance)[0]
    setting = HURRIED | {"reactance": reactance, "deadline_s": deadline_s}
    with expecting_a_version():
        _, checked, level_mwh = run(a, with_pocket(170, "y"), base, 4, **setting)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((400 - 40, 0), abs=2)


@NO_TIME_FOR_THE_STEPS
def test_a_program_sheds_nothing_for_a_level_in_a_great_hurry(run):
    with expecting_a_version():
        test_nor_does_a_neighbour_with_an_engine_shed_load_to_refill_it(run, "program", HURRIED)


def test_a_calm_update_with_lines_keeps_its_level_and_its_bound(run):
    a = area(0) | {"storage": {"s": PUMP | {"charge_mw": 0}}}
    done, checked, level_mwh = run(a, with_pocket(140, "y"), run(a, with_pocket(100, "y"))[0], 4)
    assert (level_mwh, checked.shed_mwh) == pytest.approx((400, 0), abs=0.1)
    assert checked.cost == pytest.approx(30 * (3 * 100 + 140), rel=0.001)
    assert done.gap_bound is not None
