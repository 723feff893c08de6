"""What the page's port tells whom. These tests need no browser."""

import json
import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from tieline import Client
from tieline.client import ControlRoom, Coordinator
from tieline.operations.cluster import Cluster
from tieline.operations.party.party import Party

from tests.cluster.rig import BASIN, NORTH, PERIODS, tieline, write_json
from tests.page.room import COORDINATOR, SERVICE, Room, ask, read
from tests.waiting import eventually

READS = "GetOverview", "ListVersions", "GetDetail", "GetHealth"


def priced(link: str, **request: object) -> set[str]:
    return {price["tie"] for price in read(link, "GetDetail", **request)["prices"]}


def test_nothing_is_read_without_a_login(room: Room) -> None:
    link = room.links()[0]
    near_miss = link[:-1] + ("1" if link.endswith("0") else "0")
    for stranger in (link.partition("/#")[0], near_miss, link.rpartition(".")[0] + "."):
        assert {ask(stranger, SERVICE + call, {})[0] for call in READS} == {401}
        assert ask(stranger, "/login")[0] == 401


def test_an_area_gets_the_prices_of_its_own_ties_only(room: Room) -> None:
    viewers = [(room.links()[0], set(room.ties()))]
    viewers += [(room.links(area)[0], room.ties_of(area)) for area in room.outer_areas()]
    first = read(viewers[0][0], "ListVersions")["runs"][-1]["id"]
    # All at once and at one replica, which shares what answers it can.
    viewers = [(viewers[0][0].split("#")[0] + "#" + link.split("#")[1], t) for link, t in viewers]
    requests: list[dict[str, object]] = [{}, {"version": 1}, {"run": first}, {"run": room.what_if}]
    cases = [(link, request, ties) for request in requests for link, ties in viewers * 4]
    with ThreadPoolExecutor(len(cases)) as pool:
        assert list(pool.map(lambda c: priced(c[0], **c[1]), cases)) == [c[2] for c in cases]

    area = room.outer_areas()[0]
    with ControlRoom(room.keys(area).endpoint()) as api:
        assert {price.tie for price in api.detail().prices} == room.ties_of(area)


def test_an_area_exports_its_own_ties_only(room: Room) -> None:
    area, other = room.outer_areas()
    schedule = Client(room.keys(area).folder).schedule()
    assert set(schedule.flows) == set(schedule.ties) == room.ties_of(area)
    assert list(schedule.net_exports) == [area]
    assert schedule.to_csv() == schedule.of_area(area).to_csv()
    tieline("export", "--dir", room.keys(area).folder, "--area", other).assert_bad_input("--area")


def test_power_flows_to_the_dearer_end_and_the_past_keeps_its_prices(room: Room) -> None:
    link = room.links()[0]
    first, second = (read(link, "GetDetail", version=number) for number in (1, 2))
    rents: list[float] = []
    for flow, price, later in zip(first["flows"], first["prices"], second["prices"], strict=True):
        assert len(price["perMwh"]) == PERIODS
        assert min(price["perMwh"]) > 0
        assert later["perMwh"][:2] == price["perMwh"][:2]
        assert later["perMwh"][2:] != price["perMwh"][2:]
        rents += map(math.prod, zip(flow["mw"], price["spreadPerMwh"], strict=True))
    assert sum(rents) > 0.9 * sum(map(abs, rents)) > 0


def test_a_run_keeps_its_convergence(room: Room) -> None:
    link = room.links()[0]
    run = read(link, "GetDetail", version=1)["run"]
    progress, trace = run["progress"], ask(link, COORDINATOR + "GetTrace", {"run": run["id"]})[1]
    history, lines = progress["history"], trace["samples"]
    assert (history[0], history[-1]) == (lines[0], lines[-1])
    assert all(sample in lines for sample in history)
    assert len(history) >= min(len(lines), 200)  # Only beyond that is it thinned.
    # Each branch counts its own rounds, so the one that ends last need not have got furthest.
    first, highest = lines[0], max(sample["round"] for sample in lines)
    assert (first["round"], first["stage"], highest) == (1, "STAGE_PRICE", progress["round"])
    # The last round may belong to a search for a cheaper agreement, which was cut short.
    assert max(sample.get("mismatchMw", 0) for sample in history) > 0.5
    confirmed = [s for s in lines if s["stage"] == "STAGE_CONFIRM"]
    assert min(s.get("mismatchMw", 0) for s in confirmed) <= 0.5
    assert progress.get("mismatchMw", 0) <= 0.5


def test_physical_flows_divide_by_reactance_and_an_area_gets_its_own_only(room: Room) -> None:
    name, tie = min(room.ties().items())
    twins = {"a": 0.1, "b": 0.3}
    ends = {"from": tie["from"], "to": tie["to"], "kind": "ac", "limit_mw": 500}
    ties = {name: None} | {twin: ends | {"reactance": x} for twin, x in twins.items()}
    write_json(room.study / "scenarios/loop/grid.json", {"ties": ties})
    for area in (tie["from"], tie["to"]):
        write_json(room.study / f"scenarios/loop/areas/{area}.json", {"share_market_flows": True})
    assert room("load").status == 0
    run = room.run("--scenario", "loop", "--what-if", "--improve-for", 0).json()["run"]

    detail = read(room.links()[0], "GetDetail", run=run)
    scheduled, physical = (
        {f["tie"]: f["mw"] for f in detail[k]} for k in ("flows", "physicalFlows")
    )
    total_mw = np.add(scheduled["a"], scheduled["b"])
    assert np.abs(total_mw).max() > 10
    assert physical == {"a": pytest.approx(0.75 * total_mw), "b": pytest.approx(0.25 * total_mw)}
    for area in room.outer_areas():
        shown = read(room.links(area)[0], "GetDetail", run=run)
        assert ("physicalFlows" in shown) == (area in (tie["from"], tie["to"]))


def test_an_area_is_not_told_which_other_was_short(room: Room) -> None:
    write_json(room.study / f"scenarios/dark/areas/{BASIN}.json", {"demand": [1e5] * PERIODS})
    assert room("load").status == 0
    refused = room.run("--scenario", "dark", "--what-if").json(status=3)
    assert BASIN in refused["reason"]

    link = room.links(NORTH)[0]
    shown = [
        read(link, "GetOverview")["whatIfs"][0],
        read(link, "GetDetail", run=refused["run"])["run"],
    ]
    assert [(run["id"], run["refusal"]) for run in shown] == [
        (refused["run"], "REFUSAL_NO_AGREEMENT")
    ] * 2
    own_keys = room.keys(NORTH)
    with Coordinator(own_keys.endpoint()) as coordinator:
        listed = coordinator.runs(1)[0]
    followed = tieline("follow", refused["run"], "--dir", own_keys.folder, "--json").json(status=3)
    assert BASIN not in json.dumps([shown, followed]) + str(listed)
    assert followed["solves"] == {NORTH: refused["solves"][NORTH]}


def test_areas_that_ask_at_once_each_get_their_own_entries(room: Room) -> None:
    replica = room.links()[0].partition("#")[0]
    areas = [NORTH, BASIN]
    links = [replica + "#" + room.links(area)[0].partition("#")[2] for area in areas]
    with ThreadPoolExecutor(40) as pool:
        overviews = list(pool.map(lambda link: read(link, "GetOverview"), links * 20))
    assert [list(o["whatIfs"][-1]["progress"]["solves"]) for o in overviews] == [
        [area] for area in areas * 20
    ]


def test_a_login_ends_when_it_expires_or_is_logged_out(room: Room) -> None:
    brief, links = room("login", "--for", "0.2s", "--json").json()["links"], room.links()
    assert [ask(link, "/login")[0] for link in links] == [200] * 3
    assert ask(links[0], "/login", method="DELETE")[0] == 200
    eventually(lambda: {ask(link, "/login")[0] for link in brief + links} == {401})
    room("login", "--for", "169h").assert_bad_input("lifetime")


def test_a_login_ends_when_its_certificate_is_revoked(room: Room) -> None:
    party, alice = room.keys(NORTH).folder, room.folder / "alice"
    Party(party).enrol(alice, "operator", "alice")
    theirs = tieline("login", "--dir", alice, "--json").json()["links"]
    others = room("login", "--area", NORTH, "--json").json()["links"]
    assert [ask(link, "/login")[1]["name"] for link in theirs] == ["alice"] * 3
    fingerprint = tieline("party", "revoke", party, "alice", "--json").json()["fingerprint"]
    coordination, card = room.keys(None).folder, party / "card.json"
    assert tieline("party", "admit", coordination, card, "--fingerprint", fingerprint).status == 0
    eventually(lambda: {ask(link, SERVICE + "GetDetail", {})[0] for link in theirs} == {401})
    assert [ask(link, "/login")[1]["area"] for link in others] == [NORTH] * 3


def test_the_page_is_served_over_tls_if_its_url_says_so(room: Room) -> None:
    cluster = Cluster.open(room.folder)
    node = cluster.node("coordinator-2")
    plain = json.loads(node.config.read_bytes())
    write_json(node.config, plain | {"page": {"listen": node.page, "url": f"https://{node.page}"}})
    try:
        room.restart(node.name)
        link = next(link for link in room.links() if link.startswith("https://"))
        assert ask(link, "/login", ca=cluster.organisation(None) / "ca.pem")[0] == 200
    finally:
        write_json(node.config, plain)
        room.restart(node.name)


def test_only_an_areas_own_operator_is_told_of_its_replicas(room: Room) -> None:
    def areas(viewer: str | None) -> dict[str, dict[str, object]]:
        return {area["name"]: area for area in read(room.links(viewer)[0], "GetHealth")["areas"]}

    eventually(lambda: "replica" in areas(BASIN)[BASIN])
    for other in (None, NORTH):
        assert f"{BASIN}-gateway" not in json.dumps(areas(other)[BASIN])
