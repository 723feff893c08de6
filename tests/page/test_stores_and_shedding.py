"""An area's page knows when a store is in use, and when an own solver sheds load."""

from playwright.sync_api import expect

from tests.cluster.rig import write_json
from tests.page.browser import IN_BROWSER, alarm
from tests.page.pair import OWN, PERIODS, area, grid, running_pair

pytestmark = IN_BROWSER

NETWORK = {
    "solver": "pypsa",
    "shedding": {},
    "snapshot_hours": 1,
    "tie_bus": {"one": "x", "two": "x"},
    "buses": {"x": {}},
    "loads": {"town": {"bus": "x", "p_set": 200}},
}


def test_a_store_that_only_holds_reserve_is_in_use(page, tmp_path):
    powers = {"discharge_mw": 200, "charge_mw": 200, "holds_reserve": True, "cost_per_mwh": 500}
    store = powers | {"capacity_mwh": 800, "initial_mwh": 800}
    own = area(coal=20) | {"reserves": [180] * PERIODS, "storage": {"battery": store}}
    with running_pair(tmp_path, own) as room:  # At 300 MW, coal has room for only 100 of it.
        assert room("outage", "battery", "--area", "a", "--from", 0).status == 0
        page.goto(room.link(*OWN))
        expect(alarm(page, "OUTAGE")).to_contain_text("still runs battery")
        room.run().json()
        expect(page.locator(".alarm")).to_have_count(0)


def test_a_lake_may_take_its_river_in_an_outage_that_its_plan_allows_for(page, tmp_path):
    gas, river = {"bus": "x", "p_nom": 400, "marginal_cost": 50}, {"p_nom": 30, "p_min_pu": 1}
    network = NETWORK | {
        "buses": {"x": {}, "water": {}},
        "generators": {"gas": gas, "river": river | {"bus": "water"}},
        "stores": {"lake": {"bus": "water", "e_nom": 5000, "e_initial": 1000}},
        "links": {"turbine": {"bus0": "water", "bus1": "x", "p_nom": 100}},
    }
    with running_pair(tmp_path, network) as room:
        assert room("outage", "turbine", "--area", "a", "--from", 0).status == 0
        room.run().json()
        assert room("outage", "lake", "--area", "a", "--from", 0).status == 0
        page.goto(room.link(*OWN))
        expect(alarm(page, "OUTAGE")).to_contain_text("still runs lake")
        room.run().json()
        expect(page.locator(".alarm")).to_have_count(0)
        room.run("--from-period", 1).json()
        write_json(room.study / "areas/a.json", network | {"mip_gap": 0.001})
        assert room("load").status == 0
        expect(alarm(page, "OUTDATED")).to_contain_text("your files")
        expect(alarm(page, "OUTAGE")).to_have_count(0)


def test_a_tripped_store_that_is_to_charge_in_a_kept_period_is_noticed(page, tmp_path):
    network = NETWORK | {
        "loads": {"town": {"bus": "x", "p_set": [100, 500, 500, 500]}},
        "generators": {
            "coal": {"bus": "x", "p_nom": 300, "marginal_cost": 20},
            "oil": {"bus": "x", "p_nom": 400, "marginal_cost": 200},
        },
        "stores": {"battery": {"bus": "x", "e_nom": 200}},
    }
    times = {"start": "2090-01-01T00:00Z"}  # So the kept period has yet to end.
    with running_pair(tmp_path, network) as room:
        write_json(room.study / "grid.json", grid() | times)
        write_json(room.study / "areas/a.json", network | times)
        assert room("load").status == 0
        room.run().json()
        assert room("outage", "battery", "--area", "a", "--from", 0).status == 0
        room.run("--from-period", 1).json()
        page.goto(room.link(*OWN))
        expect(alarm(page, "OUTAGE")).to_contain_text("Its run kept that period", timeout=20_000)


def test_the_operator_is_told_that_pypsa_sheds_load(page, tmp_path):
    generators = {
        "gas": {"bus": "x", "p_nom": 60, "marginal_cost": 50},
        "x load shedding": {"bus": "x", "p_nom": 500, "marginal_cost": 3000},
    }
    own = {"generators": generators, "shedding": {"generators/{bus} load shedding/p": 1}}
    with running_pair(tmp_path, NETWORK | own) as room:
        page.goto(room.link(*OWN))  # Its ties bring 100 MW, so it lacks 40.
        expect(alarm(page, "SHED")).to_contain_text("at most 40")
        report = room("report", "--area", "a", "--no-alone", "--json").json()
        assert (round(report["shed_mwh"]), report["shortage_cost"]) == (40 * PERIODS, None)
        warnings = room("schedule", "--out", tmp_path / "out").stderr
        assert "LOAD SHEDDING of up to 40.00 MW" in warnings
