"""What a node can still do once its own party has revoked it."""

import json
from functools import partial
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from tieline.client import Access, Coordinator, UnavailableError
from tieline.operations.party.enrolment import monitor_at

from tests.cluster.rig import write_json
from tests.deploy.parties import new_host
from tests.waiting import eventually


def test_a_revoked_group_of_one_serves_nothing(parties):
    service, _ = parties
    service.open_for_business()
    service.enrol("desk", "dispatcher")
    service.party("move", *service.replicas, new_host())
    desk = Coordinator(Access.open(service.machines["desk"]).endpoint(), patience_s=1)
    with desk, pytest.raises(UnavailableError, match="has been revoked"):
        desk.scenarios()


def metrics_status(address, token):
    request = Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        with build_opener(ProxyHandler({})).open(request) as response:
            return response.status
    except HTTPError as error:
        with error:
            return error.code
    except OSError:
        return None


def test_a_nodes_token_opens_no_other_node(parties):
    _, north = parties
    north.open_for_business()
    for name, machine in north.machines.items():
        north.stop(name)
        monitor = monitor_at(address := f"{new_host()}:7402")
        write_json(
            north.config(name), json.loads(north.config(name).read_bytes()) | {"monitor": monitor}
        )
        north.start(name)
        eventually(partial(metrics_status, address, ""))
        assert metrics_status(address, "wrong") == 401
        for folder in (north.folder, *north.machines.values()):
            token = (folder / "monitor.token").read_text()
            assert (metrics_status(address, token) == 200) == (folder in (north.folder, machine))
            assert metrics_status(address, token.partition(".")[2]) == 401
