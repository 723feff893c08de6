"""The client's requests are safe to deliver again after later changes."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any

import pytest
from tieline.client import (
    Access,
    BadRequestError,
    Coordinator,
    Gateway,
    group_client,
    outages,
    revising,
)
from tieline.client.outage_change import Change
from tieline.operations.cluster import Cluster, folder_load
from tieline.study import load_study
from tieline.v1.acceptance_pb2 import WhatIfCap
from tieline.v1.gateway_pb2 import LoadAreaResponse

from tests.cluster.rig import NORTH, Rig

pytestmark = pytest.mark.xdist_group("late-copies")  # They share one cluster.


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("late"), 1, "--replicas", 1).running() as rig:
        yield rig


def tapped(client: Any, change: Callable[[], object], *, delivered: bool = True) -> Any:
    """Makes a change, and returns a function that delivers a copy of its request."""
    send, copies = client.call, []

    def call(method: Any, request: Any, *rest: Any) -> Any:
        if not type(request).__name__.startswith(("Get", "List")):
            copies.append(lambda: send(method, request, *rest))
            if not delivered:
                return LoadAreaResponse()  # No other reply is looked at.
        return send(method, request, *rest)

    client.call = call
    change()
    del client.call
    (copy,) = copies
    return copy


def test_a_late_copy_of_any_change_succeeds_and_undoes_nothing(rig: Rig) -> None:
    cluster, study = Cluster.open(rig.folder), load_study(rig.study)
    grid, narrow = study.grid.message(), study.grid.message()
    narrow.ties[0].limit_mw[0] -= 1
    tie, file = grid.ties[0].name, study.area_json[NORTH]
    with Coordinator(cluster.endpoint()) as public, Gateway(cluster.endpoint(NORTH)) as own:
        undone: list[tuple[Any, Callable[[], object], Callable[[], object]]] = [
            (public, lambda: public.load_grid(narrow), lambda: public.load_grid(grid)),
            (public, lambda: public.load_scenario("x"), lambda: public.delete_scenario("x")),
            (public, lambda: public.delete_scenario("x"), lambda: public.load_scenario("x")),
            (
                public,
                lambda: outages.change_tie(public, tie, Change()),
                lambda: outages.change_tie(public, tie, Change(over=True)),
            ),
            (own, lambda: own.load_area(file + b" "), lambda: own.load_area(file)),
            (
                own,
                lambda: revising.load_keeping_outages(own, file + b" "),
                lambda: own.load_area(file),
            ),
            (own, lambda: own.load_area(b"{}", "x"), lambda: own.delete_scenario("x")),
            (own, lambda: own.accept_ties({"": narrow}), lambda: own.accept_ties({"": grid})),
            (own, lambda: own.cap_what_ifs(WhatIfCap()), lambda: own.cap_what_ifs(None)),
        ]
        for client, change, undo in undone:
            copy = tapped(client, change)
            undo()
            before = client.audit(1)
            copy()
            assert client.audit(1) == before


def test_an_outage_that_is_recorded_again_outlives_a_repair_that_was_held_up(rig: Rig) -> None:
    with Coordinator(Cluster.open(rig.folder).endpoint()) as public:
        tie, over = public.tie_outages().ties[1], Change(over=True)
        outages.change_tie(public, tie, Change())
        repair = tapped(public, lambda: outages.change_tie(public, tie, over), delivered=False)
        outages.change_tie(public, tie, Change())
        with pytest.raises(BadRequestError, match="in between"):
            repair()
        assert [outage.tie for outage in public.tie_outages().outages] == [tie]


@pytest.mark.parametrize("area", [None, NORTH])
def test_a_scenario_that_was_held_up_does_not_outlast_a_load_without_it(
    rig: Rig, area: str | None
) -> None:
    cluster = Cluster.open(rig.folder)
    group: Any = group_client(area, cluster.endpoint(area))
    with group:
        group.delete_scenario("late")
        load = partial(group.load_area, b"{}") if area else group.load_scenario
        late = tapped(group, lambda: load("late"), delivered=False)
        folder_load.load_own_part(Access.open(cluster.organisation(area)), rig.study)
        with suppress(BadRequestError):
            late()
        assert "late" not in group.scenarios().scenarios


def test_a_load_does_not_stop_a_revised_patch(rig: Rig) -> None:
    cluster = Cluster.open(rig.folder)
    with Gateway(cluster.endpoint(NORTH)) as own:
        late = tapped(own, lambda: own.load_area(b"{}", "own", revised=True), delivered=False)
        folder_load.load_own_part(Access.open(cluster.organisation(NORTH)), rig.study)
        late()
        assert "own" in own.scenarios().scenarios
