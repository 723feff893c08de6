"""`report --from --to`, against figures that are worked out by hand.

North makes up to 300 MW at 20. South has 150 MW at 50, and a peaker of 100 MW at 90 that costs
1,000 to start. The tie is always full, so the end prices are 20 and 50.
"""

import json
import shutil
from datetime import datetime

import pytest
from tieline import Client
from tieline.client import Gateway

from tests.cluster.rig import Rig, tieline, write_json

HOURS, TIE_MW, START_COST = 6, 80, 1000
DAYS = ["2030-01-01T00:00Z", "2030-01-02T00:00Z", "2030-01-03T00:00Z", "2030-01-04T00:00Z"]
# What was in force in the twelve periods of the three days.
SOUTH_MW = [200, 200, 210, 220, 220, 220, 220, 190, 190, 190, 190, 190]
VERSIONS = [1, 1, 2, 3, 4, 4, 4, 5, 5, 5, 5, 5]

pytestmark = pytest.mark.xdist_group("benefit")


def unit(least_mw, most_mw, per_mwh, *, on):
    ramps = ("ramp_up_limit", "ramp_down_limit", "ramp_startup_limit", "ramp_shutdown_limit")
    return dict.fromkeys(ramps, most_mw) | {
        "must_run": int(on),
        "power_output_minimum": least_mw,
        "power_output_maximum": most_mw,
        "time_up_minimum": 1,
        "time_down_minimum": 1,
        "power_output_t0": 100 * on,
        "unit_on_t0": int(on),
        "time_up_t0": int(on),
        "time_down_t0": int(not on),
        "startup": [{"lag": 1, "cost": START_COST}],
        "piecewise_production": [
            {"mw": mw, "cost": HOURS * per_mwh * mw} for mw in (least_mw, most_mw)
        ],
    }


def pglib_south(demand_mw):
    units = {"base": unit(0, 150, 50, on=True), "peaker": unit(10, 100, 90, on=False)}
    return {"time_periods": 8, "demand": demand_mw, "reserves": 0, "thermal_generators": units}


def pypsa_south(demand_mw):
    peaker: dict[str, object] = {
        "p_nom": 100,
        "marginal_cost": 90,
        "committable": True,
        "p_min_pu": 0.1,
    }
    peaker |= {"bus": "bus"}
    peaker |= {"start_up_cost": START_COST, "up_time_before": 0, "down_time_before": 1}
    generators = {"base": {"p_nom": 150, "marginal_cost": 50, "bus": "bus"}, "peaker": peaker}
    return {
        "solver": "pypsa",
        "snapshot_hours": HOURS,
        "tie_bus": {"link": "bus"},
        "buses": {"bus": {}},
        "loads": {"load": {"bus": "bus", "p_set": demand_mw}},
        "generators": generators,
    }


def write_study(study, south):
    shutil.rmtree(study)
    ties = {"link": {"from": "north", "to": "south", "limit_mw": TIE_MW}}
    grid = {"periods": 8, "period_minutes": 60 * HOURS, "start": DAYS[0], "ties": ties}
    write_json(study / "grid.json", grid | {"areas": ["north", "south"]})
    north = {"demand": 100, "thermal_generators": {"hydro": unit(0, 300, 20, on=True)}}
    write_json(study / "areas/north.json", pglib_south(0) | north)
    write_json(study / "areas/south.json", south(200))


def operate(scratch, south):
    rig = Rig(scratch, 1, "--replicas", 1)
    write_study(rig.study, south)

    def run(demand_mw, *options):
        write_json(file := scratch / "south.json", south(demand_mw))
        assert rig("revise", file, "--area", "south").status == 0
        rig.run(*options).json()

    with rig.running():
        rig.run().json()
        run(210, "--from-period", 2)
        run(220, "--from-period", 3)
        run(220, "--start", DAYS[1], "--from-period", 0)
        run(190, "--from-period", 3)
        yield rig


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    yield from operate(tmp_path_factory.mktemp("benefit"), pglib_south)


@pytest.fixture(scope="module")
def pypsa_rig(tmp_path_factory):
    yield from operate(tmp_path_factory.mktemp("benefit-pypsa"), pypsa_south)


def ask(rig, area, *options, start=DAYS[0], end=DAYS[3]):
    return rig("report", "--area", area, "--from", start, "--to", end, *options)


def report(rig, area, *options, **times):
    return ask(rig, area, "--json", *options, **times).json()


def table(rig, flows_mw):
    path = rig.new_result().with_suffix(".csv")
    rows = (f"2030-01-0{1 + k // 4} {HOURS * (k % 4):02}:00Z,{mw}" for k, mw in enumerate(flows_mw))
    path.write_text("\n".join(["time,link", *rows]))
    return path


def costs(flows_mw, south_mw=SOUTH_MW):
    """Of both areas, if the peaker is off at first."""
    own_mw = [demand - mw for demand, mw in zip(south_mw, flows_mw, strict=True)]
    starts = sum(now > 150 >= was for was, now in zip([0, *own_mw], own_mw, strict=False))
    south = sum(50 * min(mw, 150) + 90 * max(mw - 150, 0) for mw in own_mw)
    return HOURS * sum(20 * (100 + mw) for mw in flows_mw), HOURS * south + START_COST * starts


def assert_adds_up(rig, flows_mw, *options):
    real, baseline = costs([TIE_MW] * 12), costs(flows_mw)
    found = [report(rig, area, *options) for area in ("north", "south")]
    assert [each["cost"] for each in found] == pytest.approx(real, abs=20)
    assert [each["baseline_cost"] for each in found] == pytest.approx(baseline, abs=1)
    rent = HOURS * sum(TIE_MW - mw for mw in flows_mw) * (50 - 20)
    assert [each["congestion_income"] for each in found] == pytest.approx([rent] * 2, rel=1e-3)
    saving = sum(baseline) - sum(real)
    assert sum(each["gain"] for each in found) + rent == pytest.approx(saving, rel=1e-3)
    assert found[0]["gain"] == pytest.approx(0, abs=1e-3 * saving)  # It sells at its cost.
    return found[1]


@pytest.mark.parametrize("flows_mw", [None, [20, 20, 80, 80, 20, 20, 20, 20, 50, 50, -10, -10]])
def test_the_gains_and_the_congestion_income_add_up_to_the_saving(rig, flows_mw):
    options = ("--baseline", table(rig, flows_mw)) if flows_mw else ()
    south = assert_adds_up(rig, flows_mw or [0] * 12, *options)
    assert [period["version"] for period in south["periods"]] == VERSIONS
    assert sum(day["gain"] for day in south["days"]) == pytest.approx(south["gain"])
    assert (len(south["days"]), south["apart"]) == (3, [])


def test_they_add_up_with_an_own_solver_too(pypsa_rig):
    assert_adds_up(pypsa_rig, [0] * 12)
    flows_mw = [20] * 5 + [80] * 5 + [-10] * 2
    assert_adds_up(pypsa_rig, flows_mw, "--baseline", table(pypsa_rig, flows_mw))


def test_the_baseline_begins_with_the_report(rig):
    found = report(rig, "south", start="2030-01-01T07:00+01:00", end="2030-01-02T06:00Z")
    assert found["baseline_cost"] == pytest.approx(costs([0] * 4, SOUTH_MW[1:5])[1], abs=1)


def test_the_last_versions_time_in_force_has_the_figures_of_its_own_report(rig):
    one = rig("report", "--area", "south", "--json").json()
    found = report(rig, "south", start="2030-01-02T18:00Z")
    assert (found["cost"], found["baseline_cost"]) == pytest.approx(
        (one["cost"], one["alone"]["cost"])
    )
    assert found["gain"] + found["congestion_income"] / 2 == pytest.approx(one["gain"])


def test_a_shortage_counts_only_at_a_stated_value(rig):
    flows_mw = [0] * 4 + [-40] + [0] * 7  # South can make 250 MW, and then needs 260.
    baseline = "--baseline", table(rig, flows_mw)
    found = report(rig, "south", *baseline, "--shortage-value", 3000)
    assert found["baseline_shortage_mwh"] == pytest.approx(10 * HOURS)
    assert found["baseline_cost"] == pytest.approx(costs(flows_mw)[1] + 10 * HOURS * (3000 - 90))

    unpriced = report(rig, "south", *baseline)
    ((apart,), lost) = unpriced["apart"], found["periods"][4]
    assert (apart["start"], apart["end"], apart["gain"]) == (lost["start"], lost["end"], None)
    assert unpriced["gain"] == pytest.approx(found["gain"] - lost["gain"])
    assert "--shortage-value" in ask(rig, "south", *baseline).stdout


def test_a_period_without_a_price_is_listed_apart_unless_its_flow_is_the_baselines(
    rig, monkeypatch
):
    def without_prices(gateway, version):
        schedule = read(gateway, version)
        if version == 2:
            schedule.flows[0].ClearField("prices")
        return schedule

    read, (start, end) = Gateway.schedule, map(datetime.fromisoformat, DAYS[::3])
    whole = Client(rig.folder).benefit(start, end, "south")
    monkeypatch.setattr(Gateway, "schedule", without_prices)
    found = Client(rig.folder).benefit(start, end, "south")
    ((apart,), third) = found.apart, whole.entries[2]
    assert (apart.start, apart.end, apart.cost) == (third.start, third.end, third.cost)
    assert found.gain == pytest.approx(whole.gain - third.gain)
    assert found.table["gain"].isna().sum() == 1
    same = table(rig, [0, 0, read_flow_mw(rig, 2), *[0] * 9])
    assert not Client(rig.folder).benefit(start, end, "south", baseline=same).apart


def read_flow_mw(rig, period):
    return rig.schedule("--version", VERSIONS[period])["flows"]["link"][period]


def test_a_person_gets_a_table_and_a_plot_and_is_told_what_is_left_out(rig, tmp_path):
    own = "--dir", rig.folder / "credentials/areas/south"
    times = "--from", "2029-12-31T00:00Z", "--to", "2199-01-01T00:00Z"
    done = tieline("report", *own, *times, "--plot", plot := tmp_path / "gain.png")
    (total,) = (line for line in done.stdout.splitlines() if "total" in line)
    assert f"{round(report(rig, 'south')['gain']):,}" in total
    assert done.stdout.count("no version was in force") == 2
    assert "1 of 5" in done.stderr
    assert plot.read_bytes().startswith(b"\x89PNG")


def test_bad_input_is_named(rig):
    short = table(rig, [0] * 11)
    ask(rig, "south", "--baseline", short).assert_bad_input(str(short), "link", "01-03T18:00")
    ask(rig, "south", start="2030-01-01T01:00Z").assert_bad_input("--from", "within a period")
    ask(rig, "south", end=DAYS[0]).assert_bad_input("--to")
    ask(rig, "south", "--shortage-value", "nan").assert_bad_input("--shortage-value")
    rig("report", "--area", "south", "--from", DAYS[0]).assert_bad_input("--to")
    ask(rig, "south", start=DAYS[3], end="2031-01-01T00:00Z").assert_bad_input("no version")


@pytest.mark.in_order  # It adds a version, which changes what was in force.
def test_versions_that_were_gone_back_from_do_not_count(rig):
    rig.run("--back-to", 3, "--from-period", 5).json()
    found = json.loads(ask(rig, "south", "--json", end=DAYS[2]).stdout)
    assert [period["version"] for period in found["periods"]] == [1, 1, 2, 3, 3, 6, 6, 6]


def test_the_baseline_meets_the_same_trip_and_finds_the_same_water(tmp_path):
    """South has an empty lake, in which a gauge then finds 120 MWh. Its peaker trips."""

    def south(demand_mw):
        lake = {"discharge_mw": 50, "capacity_mwh": 900, "initial_mwh": 0, "final_mwh": 0}
        return pglib_south(demand_mw) | {"storage": {"lake": lake | {"inflow_mw": 0}}}

    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig.study, south)
    with rig.running():
        rig.run("--out", first := rig.new_result()).json()
        lake = json.loads((first / "dispatch/south.json").read_text())["storage"]["lake"]
        measured = {"at": "2030-01-01T06:00Z", "level_mwh": lake["level_mwh"][0] + 120}
        write_json(patch := tmp_path / "patch.json", {"storage": {"lake": {"measured": measured}}})
        assert rig("revise", patch, "--patch", "--area", "south").status == 0
        assert rig("outage", "peaker", "--area", "south", "--from", 1, "--until", 2).status == 0
        rig.run("--from-period", 1).json()
        rig.run("--start", DAYS[1], "--from-period", 0).json()
        found = report(rig, "south", "--shortage-value", 1000)
    short_mwh = HOURS * 50 - 120  # It spends the water on the outage.
    assert found["baseline_shortage_mwh"] == pytest.approx(short_mwh)
    assert found["extra_stored_mwh"] == {"lake": pytest.approx(0, abs=0.1)}
    peaker_mwh = 11 * HOURS * 50
    expected = 12 * HOURS * 150 * 50 + 90 * peaker_mwh + 2 * START_COST + 1000 * short_mwh
    assert found["baseline_cost"] == pytest.approx(expected)


def test_a_fixed_flow_is_no_saving_even_while_an_area_is_held(tmp_path):
    """The link must carry 30 MW, and may carry 80. The second run holds north, and so the link."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig.study, pglib_south)
    grid = json.loads((rig.study / "grid.json").read_text())
    grid["ties"]["link"]["reverse_limit_mw"] = -30
    write_json(rig.study / "grid.json", grid)
    with rig.running():
        rig.run().json()
        rig.kill("north-worker-0")
        assert rig.run("--from-period", 2, "--allow-hold").json()["held"] == ["north"]
        found = report(rig, "south", end=DAYS[2])
    assert [period["version"] for period in found["periods"]] == [1, 1, *[2] * 6]
    assert found["baseline_cost"] == pytest.approx(costs([30] * 8, [200] * 8)[1], abs=1)


def looped(scratch, tie_mw, contingencies, rewrite=lambda north: north):
    """North sends hydro to its load over two lines of 300 MW, with a tie at each end.

    The ties carry a fifth, and a third after a line's loss.
    """
    rig = Rig(scratch, 1, "--replicas", 1)
    write_study(rig.study, pglib_south)
    line = {"from": "X", "to": "Y", "reactance": 0.1, "limit_mw": 300}
    network = {
        "load_share": {"X": 0, "Y": 1},
        "lines": {"first": line, "second": line},
        "generator_bus": {"hydro": "X", "oil": "Y"},
        "tie_bus": {"at-x": "X", "at-y": "Y"},
        "contingencies": contingencies,
    }
    units = {"hydro": unit(0, 600, 20, on=True), "oil": unit(0, 600, 100, on=True)}
    consents = {"share_market_flows": True, "share_equivalent": True}
    north = pglib_south(480) | {"thermal_generators": units, "network": network}
    write_json(rig.study / "areas/north.json", rewrite(north | consents))
    write_json(rig.study / "areas/south.json", pglib_south(100) | consents)
    tie = {"from": "north", "to": "south", "reactance": 0.1, "limit_mw": tie_mw}
    grid = json.loads((rig.study / "grid.json").read_text())
    write_json(rig.study / "grid.json", grid | {"ties": {"at-x": tie, "at-y": tie}})
    return rig.running()


def against(rig, x_mw, y_mw, start=DAYS[0]):
    path = rig.new_result().with_suffix(".csv")
    rows = (f"2030-01-01 {HOURS * k:02}:00Z,{x_mw[k]},{y_mw[k]}" for k in range(4))
    path.write_text("\n".join(["time,at-x,at-y", *rows]))
    return report(rig, "north", "--baseline", path, start=start, end=DAYS[1])


def test_the_baselines_contingencies_take_their_detours_over_the_ties(tmp_path):
    with looped(tmp_path, 400, ["first", "second"]) as rig:
        rig.run().json()
        flows = rig.schedule()["flows"]
        assert against(rig, flows["at-x"], flows["at-y"])["gain"] == 0
        found = against(rig, [90] * 4, [-90] * 4, start="2030-01-01T06:00Z")
    # So 450 MW are secure.
    assert found["baseline_cost"] == pytest.approx(3 * HOURS * (450 * 20 + 30 * 100), rel=1e-3)


def with_gas_beside_less_hydro(north):
    """Without the law, the baseline would send gas that is not worth its loop flow."""
    north["thermal_generators"] |= {
        "hydro": unit(0, 300, 20, on=True),
        "gas": unit(0, 300, 60, on=True),
    }
    north["network"]["generator_bus"]["gas"] = "X"
    return north


def the_same_in_pypsa(north):
    line = {"bus0": "X", "bus1": "Y", "x": 0.1, "s_nom": 300}
    units = {"hydro": ("X", 300, 20), "gas": ("X", 300, 60), "oil": ("Y", 600, 100)}
    return pypsa_south(0) | {
        "share_market_flows": True,
        "tie_v_nom": 1,
        "tie_bus": north["network"]["tie_bus"],
        "buses": {"X": {}, "Y": {}},
        "lines": {"first": line, "second": line},
        "loads": {"load": {"bus": "Y", "p_set": 480}},
        "generators": {
            name: {"bus": bus, "p_nom": mw, "marginal_cost": per_mwh}
            for name, (bus, mw, per_mwh) in units.items()
        },
    }


@pytest.mark.parametrize("rewrite", [dict, with_gas_beside_less_hydro, the_same_in_pypsa])
def test_flows_near_the_published_ones_give_a_gain_near_zero_in_a_loop(tmp_path, rewrite):
    """North's costs are linear there, and its prices are its marginal costs."""
    with looped(tmp_path, 50, [], rewrite) as rig:
        rig.run().json()
        flows = rig.schedule()["flows"]
        assert against(rig, flows["at-x"], flows["at-y"])["gain"] == 0
        for x_share, y_share in (0.99, 0.99), (0.8, 1), (1, 0.7):
            x_mw, y_mw = (
                [share * mw for mw in flows[tie]]
                for tie, share in (("at-x", x_share), ("at-y", y_share))
            )
            found = against(rig, x_mw, y_mw, start=f"2030-01-01T{HOURS * (x_share == 1):02}:00Z")
            assert not found["apart"]
            assert abs(found["gain"]) < 1e-3 * found["cost"], (x_share, y_share)
