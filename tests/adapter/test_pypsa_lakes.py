"""A PyPSA lake with several outlets, or with a river that has a cost."""

import pytest

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs

pytest.importorskip("pypsa", reason="`make test` installs it")
pytestmark = pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])


def link(origin, to, efficiency=1, p_nom=100):
    return {"bus0": origin, "bus1": to, "p_nom": p_nom, "efficiency": efficiency}


def valley(links, gas_mw=500):
    return {
        "solver": "pypsa",
        "shedding": {"generators/load shedding/p": 1},
        "tie_bus": {"t": "x"},
        "buses": {"x": {}} | {each[end]: {} for each in links for end in ("bus0", "bus1")},
        "loads": {"town": {"bus": "x", "p_set": 200}},
        "generators": {
            "gas": {"bus": "x", "p_nom": gas_mw, "marginal_cost": 80},
            "load shedding": {"bus": "x", "p_nom": 500, "marginal_cost": 1000},
        },
        "links": {f"l{n}": each for n, each in enumerate(links)},
        "stores": {
            "lake": {"bus": "water", "e_nom": 4000, "e_initial": 3000, "e_set": [None] * 7 + [3000]}
        },
    }


def replanned(solve, links, gas_mw):
    base = solve(inputs(valley(links), limit_mw=0))
    return solve(inputs(valley(links, gas_mw), base, 4, limit_mw=0)).series


def test_a_plant_behind_a_tunnel_keeps_its_lake_from_being_drained(solve):
    links = [link("water", "x", 0.05), link("water", "forebay"), link("forebay", "x")]
    assert replanned(solve, links, 500)["stores/lake/e"][-1] == pytest.approx(3000)


@pytest.mark.parametrize(
    ("bus", "poor"),
    [("water", 0.8), ("forebay", 0.5), ("water", 0.2), ("forebay", 0.05)],
)
def test_both_turbines_run_before_load_is_shed(solve, bus, poor):
    links = [link("water", "forebay", p_nom=200), link(bus, "x", 0.92), link(bus, "x", poor)]
    series = replanned(solve, links, 200 - 92 - 100 * poor)
    assert series["generators/load shedding/p"].sum() == pytest.approx(0, abs=1e-3)
    assert series["stores/lake/e"][-1] == pytest.approx(3000 - 4 * 200)


def test_a_closed_tie_does_not_put_a_lake_on_the_grid(solve):
    links = [link("water", "x", 0.8)]
    first: dict[str, object] = {"buses": {"water": {}, "x": {}}}
    base = solve(inputs(valley(links) | first, limit_mw=0))
    plan = solve(inputs(valley(links, 200 - 80) | first, base, 4, limit_mw=0))
    assert plan.series["generators/load shedding/p"].sum() == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize(("out", "kept_mw"), [(["lake"], 130 - 100), (["lake", "l0"], 130)])
def test_a_lake_that_is_out_keeps_the_inflow_that_its_turbine_cannot_take(solve, out, kept_mw):
    file = valley([link("water", "x")])
    file["stores"] = {"lake": {"bus": "water", "e_nom": 4000}}
    file["generators"]["river"] = {"bus": "water", "p_nom": 130, "p_min_pu": 1}
    file["recorded_outages"] = {name: {"from": 0, "until": 3} for name in out}
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(3 * kept_mw)


def flooded_valley(links, **river):
    file = valley(links) | {"stores": {"lake": {"bus": "water", "e_nom": 4000}}}
    file["generators"]["river"] = {"bus": "water", "p_nom": 130} | river
    return file | {"recorded_outages": {"lake": {"from": 0, "until": 3}}}


@pytest.mark.parametrize(
    ("river", "turbine", "kept_mw"),
    [
        ({"p_set": 120}, {}, 120 - 100),
        ({"p_set": 80}, {}, 0),
        ({"p_min_pu": 1}, {"p_set": 60}, 130 - 60),
    ],
)
def test_a_lake_that_is_out_keeps_what_set_points_force_on_it(solve, river, turbine, kept_mw):
    file = flooded_valley([link("water", "x") | turbine], **river)
    level_mwh = solve(inputs(file)).series["stores/lake/e"][2]
    assert level_mwh == pytest.approx(3 * kept_mw, abs=1e-3)


def test_a_lake_that_is_out_keeps_what_a_turbine_behind_a_tunnel_cannot_take(solve):
    file = flooded_valley([link("water", "forebay", p_nom=200), link("forebay", "x")], p_min_pu=1)
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(3 * (130 - 100))


TUNNEL, TURBINE = link("water", "forebay", p_nom=200), link("forebay", "x")


@pytest.mark.parametrize(
    ("links", "brook", "kept_mw"),
    [
        ([TUNNEL | {"efficiency": 0.8}, TURBINE], {}, 130 - 100 / 0.8),
        ([TUNNEL, link("forebay", "pipe", p_nom=300), link("pipe", "x")], {}, 130 - 100),
        ([TUNNEL, TURBINE, link("forebay", "x", p_nom=50)], {}, 0),
        ([TUNNEL, TURBINE], {"p_nom": 10, "p_min_pu": 1}, 130 + 10 - 100),
        ([TUNNEL, TURBINE], {"p_nom": 10, "p_min_pu": 1, "committable": True}, 130 - 100),
        ([TUNNEL, TURBINE], {"p_nom": 20, "p_min_pu": -1, "p_max_pu": 0}, 130 - 20 - 100),
    ],
    ids=["losses", "two tunnels in a row", "two turbines", "a brook", "one that can stop", "spill"],
)
def test_all_that_lies_behind_a_tunnel_says_what_a_lake_keeps(solve, links, brook, kept_mw):
    file = flooded_valley(links, p_min_pu=1)
    if brook:
        file["generators"]["brook"] = {"bus": "forebay"} | brook
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(3 * kept_mw, abs=1e-3)


def test_a_lake_that_is_out_keeps_what_a_turbine_behind_parallel_tunnels_cannot_take(solve):
    file = flooded_valley([TUNNEL, TUNNEL, TURBINE], p_min_pu=1)
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(3 * (130 - 100))


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("until", [2, 3])
def test_two_lakes_in_a_row_that_are_out_keep_what_their_turbine_cannot_take(solve, order, until):
    file = flooded_valley([TUNNEL, TURBINE], p_min_pu=1)
    stores = [*file["stores"].items(), ("lower", {"bus": "forebay", "e_nom": 4000})]
    file["stores"] = dict(stores[::order])
    file["recorded_outages"]["lower"] = {"from": 0, "until": until}
    series = solve(inputs(file)).series
    assert series["stores/lake/e"][1] + series["stores/lower/e"][1] == pytest.approx(2 * 30)


@pytest.mark.parametrize("order", [1, -1])
def test_a_lake_that_is_out_makes_no_room_for_a_set_point_that_has_lapsed(solve, order):
    file = flooded_valley([TUNNEL, TURBINE | {"p_nom": 150}], p_min_pu=1)
    lower = {"bus": "forebay", "e_nom": 4000, "e_initial": 2000, "p_set": [60] * 3 + [0] * 5}
    file["stores"] = dict([*file["stores"].items(), ("lower", lower)][::order])
    file["recorded_outages"]["lower"] = {"from": 0, "until": 3}
    assert solve(inputs(file)).series["links/l1/p"][:3] == pytest.approx(130)


@pytest.mark.parametrize("order", [1, -1])
def test_a_lake_that_is_out_keeps_the_water_that_a_pond_was_set_to_pass_on(solve, order):
    file = flooded_valley([TUNNEL, TURBINE], p_min_pu=1)
    pond = {"bus": "forebay", "e_nom": 50, "e_initial": 25, "p_set": 0}
    file["stores"] = dict([*file["stores"].items(), ("pond", pond)][::order])
    file["recorded_outages"]["pond"] = {"from": 0, "until": 3}
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(3 * (130 - 100))


def test_a_lake_that_is_out_keeps_what_a_small_pond_below_it_cannot_take(solve):
    file = flooded_valley([TUNNEL, TURBINE], p_min_pu=1)
    file["stores"]["pond"] = {"bus": "forebay", "e_nom": 20}
    assert solve(inputs(file)).series["stores/lake/e"][2] >= 3 * (130 - 100) - 20 - 1e-3


def test_a_full_lake_that_is_out_passes_its_water_to_a_basin_that_is_out_too(solve):
    file = flooded_valley([TUNNEL, TURBINE], p_min_pu=1)
    flood = [1] * 3 + [0] * 5  # After the outages nothing would have room for it.
    file["generators"]["river"] |= {"p_min_pu": flood, "p_max_pu": flood}
    file["stores"]["lake"]["e_nom"] = 50
    file["stores"]["basin"] = {"bus": "forebay", "e_nom": 4000, "p_set": [-30] * 3 + [0] * 5}
    file["recorded_outages"]["basin"] = {"from": 0, "until": 3}
    assert solve(inputs(file)).series["stores/basin/e"][2] >= 3 * (130 - 100) - 50 - 1e-3


@pytest.mark.parametrize(
    ("pond", "turbine", "kept_mwh"),
    [
        ({"e_nom": 500}, {}, 0),
        ({"e_nom": 500, "e_set": [None, None, 10] + [None] * 5}, {}, 3 * 30 - 10),
        ({}, {"p_init": 0, "ramp_limit_up": 0.4}, 3 * 130 - 40 - 80 - 100),
    ],
)
def test_a_lake_that_is_out_keeps_no_more_than_it_must(solve, pond, turbine, kept_mwh):
    file = flooded_valley([TUNNEL, TURBINE | turbine], p_min_pu=1)
    file["stores"]["lake"]["e_set"] = [None] * 7 + [600]
    file["stores"]["pond"] = {"bus": "forebay"} | pond
    assert solve(inputs(file)).series["stores/lake/e"][2] == pytest.approx(kept_mwh, abs=1e-3)


def test_a_battery_that_is_out_is_not_charged_by_the_sun_beside_it(solve):
    file = valley([link("cells", "x")])
    file["stores"] = {"battery": {"bus": "cells", "e_nom": 4000}}
    file["generators"]["sun"] = {"bus": "cells", "p_nom": 130, "p_max_pu": [1] * 3 + [0] * 5}
    file["recorded_outages"] = {"battery": {"from": 0, "until": 3}}
    assert solve(inputs(file)).series["stores/battery/e"][2] == pytest.approx(0, abs=1e-3)


def test_a_leaking_cyclic_store_may_be_out_all_day(solve):
    tank = {"bus": "x", "e_nom": 100, "e_min_pu": 0.1, "standing_loss": 0.001, "e_cyclic": True}
    file = valley([]) | {"stores": {"tank": tank}, "recorded_outages": {"tank": {"from": 0}}}
    assert solve(inputs(file)).series["generators/gas/p"] == pytest.approx([200] * 8)


@pytest.mark.parametrize(
    ("poor", "least_pu", "brook_mw"),
    [(0.8, -1, 0), (0.2, -1, 0), (0.8, 0, 10), (0.2, 0, 10)],
)
def test_a_turbine_that_pumps_or_shares_its_forebay_runs_before_load_is_shed(
    solve, poor, least_pu, brook_mw
):
    second = link("forebay", "x", poor) | {"p_min_pu": least_pu}
    file = valley([link("water", "x", 0.92), link("water", "forebay"), second])
    if brook_mw:
        file["generators"]["brook"] = {"bus": "forebay", "p_nom": brook_mw}
    base = solve(inputs(file, limit_mw=0))
    file["generators"]["gas"]["p_nom"] = 200 - 92 - 100 * poor
    series = solve(inputs(file, base, 4, limit_mw=0)).series
    assert series["generators/load shedding/p"].sum() == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("is_short", [True, False])
@pytest.mark.parametrize(
    ("outlets", "mw"),
    [
        ([link("forebay", "x", 0.2, 50), link("forebay", "x", 0.1, 50)], 15),
        ([link("forebay", "x", 0.05) | {"p_min_pu": 0.05}], 5),
    ],
    ids=["two ways out", "a minimum flow"],
)
def test_so_does_one_whose_forebay_has_a_brook_and_more(solve, outlets, mw, is_short):
    file = valley([link("water", "x", 0.92), link("water", "forebay"), *outlets])
    file["generators"]["brook"] = {"bus": "forebay", "p_nom": 10}
    base = solve(inputs(file, limit_mw=0))
    file["generators"]["gas"]["p_nom"] = 200 - 92 - mw if is_short else 500
    series = solve(inputs(file, base, 4, limit_mw=0)).series
    assert series["generators/load shedding/p"].sum() == pytest.approx(0, abs=1e-3)
    assert 3000 - series["stores/lake/e"][-1] == pytest.approx(4 * 190 * is_short, abs=1e-2)


@pytest.mark.parametrize(("gas_mw", "missed_mwh"), [(500, 0), (88, 4 * (100 + 60))])
def test_a_brook_in_a_poor_turbines_forebay_excuses_no_miss(solve, gas_mw, missed_mwh):
    """The brook gives 40 of the 100 MW that the turbine takes, and it may run in any case."""
    file = valley([link("water", "x", 0.92), link("water", "forebay"), link("forebay", "x", 0.2)])
    file["generators"]["brook"] = {"bus": "forebay", "p_nom": 40}
    base = solve(inputs(file, limit_mw=0))
    file["generators"]["gas"]["p_nom"] = gas_mw
    series = solve(inputs(file, base, 4, limit_mw=0)).series
    assert series["generators/load shedding/p"].sum() == pytest.approx(0, abs=1e-3)
    assert 3000 - series["stores/lake/e"][-1] == pytest.approx(missed_mwh, abs=1e-3)


def test_a_grid_bus_is_no_forebay(solve):
    """Gas can serve the town, so the lake keeps its final level."""
    file = valley(
        [link("water", "x", 0.92), link("water", "plant", 0.05), link("plant", "x", 0.97)]
    )
    file["lines"] = {"ac": {"bus0": "plant", "bus1": "x", "x": 1, "s_nom": 50}}
    file["generators"]["wind"] = {"bus": "plant", "p_nom": 5}
    file["generators"]["gas"]["marginal_cost"] = 120
    base = solve(inputs(file, limit_mw=0))
    series = solve(inputs(file, base, 1, limit_mw=0)).series
    assert series["stores/lake/e"][-1] == pytest.approx(3000)
