"""`tieline explain`, for three areas in a row that have networks, stores, losses and limits."""

import json
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pytest
from tieline import Client
from tieline.generate import Networks, Settings, generate

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json
from tests.page.room import ask
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("explanations")

START = datetime(2090, 1, 1, tzinfo=UTC)
KEPT = 3


class Row(Rig):
    tie: str  # which the limits weigh
    ends: list[str]
    unit: str  # which goes out


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Version 2 keeps three periods, and loses its largest unit."""
    rig = Row(tmp_path_factory.mktemp("explanations"), 1, "--replicas", 1)
    rig.study = rig.study.with_name("row")
    features: Any = {"storage": True, "losses": True, "contingencies": True, "start": START}
    settings = Settings(3, (12, 16), 2, PERIODS, 1, 30, Networks.ALL, **features)
    grid = generate(rig.study, settings).grid
    rig.tie = next(name for name, tie in grid["ties"].items() if NORTH in tie.values())
    rig.ends = [grid["ties"][rig.tie][end] for end in ("from", "to")]
    limits = {n: {"ties": {rig.tie: w}, "limit_mw": 5} for n, w in (("to", 1), ("fro", -1))}
    grid["ties"][rig.tie].pop("ramp_mw", None)
    write_json(rig.study / "grid.json", grid | {"limits": limits})
    with rig.running():
        client = Client(rig.folder)
        client.run(improve_for=timedelta(0))
        units = client.report(area=NORTH).plan.thermal
        rig.unit = max(units, key=lambda name: units[name].output_mw[-1])
        assert rig("outage", rig.unit, "--area", NORTH, "--from", PERIODS - 1).status == 0
        client.run(from_period=KEPT, improve_for=timedelta(0))
        yield rig


def explain(rig, *options, area=NORTH):
    return tieline("explain", "--dir", rig.folder / "credentials/areas" / area, *options)


@pytest.mark.parametrize("version", [1, 2])
def test_the_prices_at_the_ties_buses_give_the_published_end_prices(rig, version):
    client = Client(rig.folder)
    schedule = client.schedule(version)
    for name, tie in schedule.ties.items():
        for area, end, sign in (tie.from_area, "from", 1), (tie.to_area, "to", -1):
            file = json.loads((rig.study / f"areas/{area}.json").read_bytes())
            periods = list(client.explain(version, area=area))
            prices = [found.bus_prices[file["network"]["tie_bus"][name]] for found in periods]
            mw, share = sign * np.array(schedule.flows_mw[name]), tie.loss_factor / 2
            stated = np.array(schedule.end_prices_per_mwh[name][end])
            allowed = np.abs(stated) * (1e-4 + 2 * share * (np.abs(mw) < 1)) + 1e-6
            assert (np.abs(prices * (1 + share * np.sign(mw)) - stated) <= allowed).all()
            assert not any("end price" in note for found in periods for note in found.notes)


def test_it_says_what_replaced_a_unit(rig):
    last = START + timedelta(minutes=30 * PERIODS - 1)
    found = explain(rig, "--period", last.isoformat(), "--json").json()
    assert (found["version"], found["since"], found["period"]) == (2, 1, PERIODS - 1)
    changes = {(each["kind"], each["name"]): each for each in found["changes"]}
    assert next(iter(changes)) == ("outage", rig.unit)
    assert changes["thermal", rig.unit]["note"] == "stopped"
    signs = {"thermal": 1, "renewable": 1, "store": 1, "export": -1}
    balance = sum(signs.get(c["kind"], 0) * (c["after"] - c["before"]) for c in changes.values())
    assert abs(balance) < 0.05 * changes["thermal", rig.unit]["before"]
    assert "out of service" in explain(rig, "--period", PERIODS - 1).stdout


def test_a_kept_period_is_explained_by_the_version_that_planned_it(rig):
    first, second = (Client(rig.folder).explain(n, area=NORTH)[KEPT - 1] for n in (1, 2))
    assert (second.bus_prices, second.marginal) == (first.bus_prices, first.marginal)
    assert (first.changes, second.changes) == (None, [])
    assert "last planned by version 1" in second.notes[0]


def test_a_what_if_is_compared_with_the_version_in_force(rig):
    what_if = Client(rig.folder).run(scenario="cold-snap", what_if=True, improve_for=timedelta(0))
    found = explain(rig, what_if.run, "--period", PERIODS - 1, "--json").json()
    assert (found["version"], found["since"]) == (None, 2)
    assert "demand" in {change["kind"] for change in found["changes"]}


def test_only_the_ends_of_its_ties_learn_of_a_shared_limit(rig):
    prices = Client(rig.folder).schedule().shadow_prices
    limit = prices.max().idxmax()
    period = int(prices[limit].argmax())
    assert prices[limit].max() > 0
    for area in json.loads((rig.study / "grid.json").read_bytes())["areas"]:
        found = explain(rig, "--period", period, "--json", area=area).json()
        shared = {b["name"]: b["shadow_price"] for b in found["binding"] if b["kind"] == "shared"}
        expected = {limit: prices[limit].max()} if area in rig.ends else {}
        assert shared == pytest.approx(expected)


def test_a_limit_on_others_ties_too_is_only_counted(rig):
    ties = json.loads((rig.study / "grid.json").read_bytes())["ties"]
    weights = {"to": dict.fromkeys(ties, 1), "fro": dict.fromkeys(ties, -1)}
    patch = {"limits": {name: {"ties": each} for name, each in weights.items()}}
    write_json(rig.study / "scenarios/wider/grid.json", patch)
    what_if = Client(rig.folder).run(scenario="wider", what_if=True, improve_for=timedelta(0))
    prices = what_if.shadow_prices.max(axis=1)
    assert prices.max() > 0
    found = explain(rig, what_if.run, "--period", prices.argmax(), "--json").json()
    assert "shared" not in {each["kind"] for each in found["binding"]}
    assert found["notes"][-1].endswith("hidden: 2.")


def test_it_takes_the_areas_own_keys(rig):
    for keys in "coordination", f"areas/{BASIN}":
        done = tieline("explain", "--dir", rig.folder / "credentials" / keys, "--area", NORTH)
        assert (done.status, done.stdout) == (2, "")


def test_an_area_that_is_cut_off_is_still_answered(rig):
    with rig.paused("coordinator-0"):
        found = explain(rig, "--json").json()
    assert found["bus_prices"]
    assert "coordinator did not answer" in found["notes"][-1]


def test_bad_input_is_named(rig):
    explain(rig, "--period", PERIODS).assert_bad_input("--period", f"0 to {PERIODS - 1}")
    explain(rig, "--period", "noon").assert_bad_input("--period", "'noon'")
    explain(rig, "--since", 9).assert_bad_input("version 9")
    explain(rig, 9).assert_bad_input("version 9")


def test_a_worker_gives_the_page_the_same_answer(rig):
    link = rig("login", "--gateway", "--area", NORTH, "--json").json()["links"][0]

    def answer(version):
        question = {"topic": "TOPIC_DISPATCH", "version": version, "sinceVersion": 1}
        return ask(link, "/tieline.v1.ExplanationService/GetExplanation", question)[1]

    document = json.loads(eventually(lambda: answer(2).get("json")))
    page, command = document["periods"][-1], explain(rig, "--period", PERIODS - 1, "--json").json()
    page["bus_prices"] = dict(zip(document["buses"], page["bus_prices"], strict=True))
    command["binding"] = [each for each in command["binding"] if each["kind"] != "shared"]
    assert page == {key: command[key] for key in page}
    assert "version 9" in eventually(lambda: answer(9).get("failure"))


@pytest.mark.in_order
def test_a_held_area_keeps_its_explanation(rig):
    rig.kill(f"{NORTH}-worker-0")
    client = Client(rig.folder)
    held = client.run(from_period=KEPT + 1, allow_hold=True, improve_for=timedelta(0))
    assert held.held == (NORTH,)
    for was, found in zip(*(client.explain(n, area=NORTH) for n in (2, 3)), strict=True):
        assert found.bus_prices == pytest.approx(was.bus_prices)
        assert found.changes == []
