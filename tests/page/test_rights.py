"""Who may act through the page's port, and from where. These tests need no browser."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tieline.operations.party.party import Party

from tests.cluster.rig import BASIN, NORTH, tieline
from tests.page.room import COORDINATOR, SERVICE, Room, ask
from tests.waiting import eventually

ACTIONS = "SubmitRun", "CancelRun", "ChangeTieOutages"
GET_PLAN = "/tieline.v1.GatewayService/GetPlan"


def statuses(link: str, **headers: Any) -> list[int]:
    """Each action with an empty request, which changes nothing even where it is allowed."""
    return [ask(link, COORDINATOR + action, {}, **headers)[0] for action in ACTIONS]


ALLOWED, DENIED = [400, 404, 200], [403] * 3


def link_of(room: Room, role: str, name: str) -> str:
    Party(room.keys(None).folder).enrol(room.folder / name, role, name)
    link: str = tieline("login", "--dir", room.folder / name, "--json").json()["links"][0]
    return link


def test_only_a_dispatchers_login_acts(room: Room) -> None:
    link = room.links()[0]
    assert statuses(link) == ALLOWED
    assert statuses(link.partition("/#")[0]) == [401] * 3
    for other in (room.link("--read-only"), room.links(NORTH)[0], link_of(room, "reader", "rita")):
        assert statuses(other) == DENIED
    for call in (COORDINATOR + "LoadGrid", COORDINATOR + "SetTimetable", SERVICE + "CreateLogin"):
        assert ask(link, call, {})[0] == 405


def test_even_a_login_does_not_act_from_a_strangers_page(room: Room) -> None:
    link, second, _ = room.links()
    origin, _, login = link.partition("/#login=")
    assert statuses(origin, Cookie=f"login={login}") == [401] * 3
    assert statuses(link, Origin="https://evil.example") == DENIED
    assert statuses(link, Origin="null") == DENIED
    assert statuses(link, Host="evil.example:80", Origin="http://evil.example:80") == DENIED
    assert statuses(link, Origin=origin) == statuses(second, Origin=origin) == ALLOWED
    assert statuses(link, Host="localhost:8080", Origin="http://localhost:8080") == ALLOWED


def test_dispatchers_who_ask_the_same_at_once_are_each_recorded(room: Room) -> None:
    replica = room.links()[0].partition("#")[0]
    names = ["ann", "bob"]
    links = [replica + "#" + link_of(room, "dispatcher", n).partition("#")[2] for n in names]
    request = {"deadline": "0.001s", "whatIf": True}
    with ThreadPoolExecutor(4) as pool:
        replies = pool.map(lambda link: ask(link, COORDINATOR + "SubmitRun", request), links * 2)
        runs = [reply["run"] for _, reply in replies]
    assert [run["submittedBy"] for run in runs] == [f"dispatcher {name}" for name in names * 2]
    assert len({run["id"] for run in runs}) == 4


def test_a_late_copy_of_a_change_does_not_undo_the_next(room: Room) -> None:
    link, outages = room.links()[0], [{"tie": min(room.ties()), "fromPeriod": 3}]
    revision = int(ask(link, COORDINATOR + "ListTieOutages", {})[1]["gridRevision"])
    take_out = {"add": outages, "gridRevision": revision}
    put_back = {"remove": outages, "gridRevision": revision + 1}
    changes = [take_out, take_out, put_back, take_out, put_back]
    answers = [ask(link, COORDINATOR + "ChangeTieOutages", change)[0] for change in changes]
    assert answers == [200, 200, 200, 400, 200]
    listed = ask(link, COORDINATOR + "ListTieOutages", {})[1]
    assert (listed.get("outages"), int(listed["gridRevision"])) == (None, revision + 2)


def test_every_replica_of_its_own_gateway_explains_a_plan_and_nobody_else(room: Room) -> None:
    path = "/tieline.v1.ExplanationService/GetExplanation"
    question = {"topic": "TOPIC_DISPATCH", "version": 1}
    own = room("login", "--json", "--gateway", "--area", NORTH).json()["links"]
    eventually(lambda: ["json" in ask(link, path, question)[1] for link in own] == [True] * 3)
    assert ask(own[0], path.replace("GetExplanation", "AnswerQuestion"), {})[0] == 405
    assert ask(room.links(NORTH)[0], path, question)[0] == 405
    for other in (room.links()[0], room.link("--gateway", "--area", BASIN)):
        assert (
            ask(own[0].partition("#")[0] + "#" + other.partition("#")[2], path, question)[0] == 401
        )


def test_a_plan_is_read_only_at_its_own_gateway_with_a_login_from_there(room: Room) -> None:
    own = room.link("--gateway", "--area", NORTH)
    assert ask(own, GET_PLAN, {})[0] == 200
    assert ask(own, "/tieline.v1.GatewayService/LoadArea", {})[0] == 405
    at_coordinator = room.links(NORTH)[0]
    assert ask(at_coordinator, GET_PLAN, {})[0] == 405
    for other in (at_coordinator, room.links()[0], room.link("--gateway", "--area", BASIN)):
        assert ask(own.partition("#")[0] + "#" + other.partition("#")[2], GET_PLAN, {})[0] == 401
