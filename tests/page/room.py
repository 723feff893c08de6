"""A cluster with something to look at, and calls to its page as a browser makes them."""

import json
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from tieline.client import Access, ControlRoom
from tieline.generate import Networks, Settings, generate
from tieline.operations.cluster import Cluster, processes

from tests.cluster.rig import PERIODS, Rig, write_json
from tests.waiting import PATIENCE_S

SERVICE = "/tieline.v1.ControlRoomService/"
COORDINATOR = "/tieline.v1.CoordinatorService/"


class Room(Rig):
    """Three areas in a row, so that the outer two each have a tie that is not their own."""

    @contextmanager
    def furnished(self) -> Iterator["Room"]:
        """With two versions, and a what-if."""
        self.study = self.study.with_name("row")
        settings = Settings(3, (5, 8), ties=2, periods=PERIODS, seed=1, networks=Networks.NONE)
        generate(self.study, settings)
        with self.running():
            self.run().json()
            self.run("--scenario", "cold-snap", "--from-period", 2).json()
            self.what_if = self.run("--scenario", "tie-outage", "--what-if").json()["run"]
            yield self

    def ties(self) -> dict[str, dict[str, Any]]:
        ties: dict[str, dict[str, Any]] = json.loads((self.study / "grid.json").read_bytes())[
            "ties"
        ]
        return ties

    def ties_of(self, area: str) -> set[str]:
        return {name for name, tie in self.ties().items() if area in (tie["from"], tie["to"])}

    def outer_areas(self) -> list[str]:
        one, other = ({tie["from"], tie["to"]} for tie in self.ties().values())
        return sorted(one ^ other)

    def restart(self, name: str) -> None:
        cluster = Cluster.open(self.folder)
        processes.stop(processes.find([cluster.node(name)]).values())
        self.up()

    def keys(self, area: str | None) -> Access:
        return Access.open(Cluster.open(self.folder).organisation(area))

    def link(self, *options: object) -> str:
        link: str = self("login", "--json", *options).json()["links"][0]
        return link

    def links(self, area: str | None = None) -> list[str]:
        with ControlRoom(self.keys(area).endpoint()) as control_room:
            return list(control_room.login().links)


class TimedRoom(Room):
    """Two areas with one replica each, and a day whose third period is under way."""

    PERIOD = timedelta(hours=3)

    @contextmanager
    def furnished(self) -> Iterator["TimedRoom"]:
        now = datetime.now(UTC)
        begun = now.replace(hour=now.hour // 3 * 3, minute=0, second=0, microsecond=0)
        self.start = begun - 2 * self.PERIOD
        grid = json.loads((self.study / "grid.json").read_bytes())
        timed = {"start": self.start.isoformat(), "period_minutes": 180}
        write_json(self.study / "grid.json", grid | timed)
        with self.running():
            self.run().json()
            yield self

    def time(self, period: float) -> datetime:
        """By the first horizon."""
        return self.start + period * self.PERIOD


def ask(
    link: str,
    path: str,
    body: object = None,
    method: str | None = None,
    ca: Path | None = None,
    **headers: str,
) -> tuple[int, Any]:
    """The status and the JSON of a call that carries the link's login, if it has one."""
    origin, _, login = link.partition("/#login=")
    headers |= {"Authorization": f"Bearer {login}"} if login else {}
    data = None if body is None else json.dumps(body).encode()
    opener = build_opener(
        ProxyHandler({}), HTTPSHandler(context=ssl.create_default_context(cafile=ca))
    )
    try:
        with opener.open(
            Request(origin + path, data, headers, method=method), timeout=PATIENCE_S
        ) as reply:
            return reply.status, json.loads(reply.read() or "{}")
    except HTTPError as refusal:
        return refusal.code, None


def read(link: str, procedure: str, **request: object) -> Any:
    status, reply = ask(link, SERVICE + procedure, request)
    assert status == 200
    return reply
