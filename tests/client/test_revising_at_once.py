"""A whole file replaces the revision that was in force when its check began."""

import json
from unittest import mock

import pytest
from tieline.client import revising
from tieline.study.documents import Source
from tieline.v1.gateway_pb2 import GetAreaResponse

OUTAGE = {"recorded_outages": {"g": [{"from": 2}]}}


@pytest.mark.parametrize(("change", "replaces"), [({"demand": 2}, 1), (OUTAGE, 2)])
def test_only_a_recorded_outage_may_come_in_during_the_check(monkeypatch, change, replaces):
    gateway = mock.Mock()

    def hold(revision, file):
        held = GetAreaResponse(
            revision=revision, mark=str(revision), json=json.dumps(file).encode()
        )
        gateway.area.return_value = held

    hold(1, {"demand": 1})
    monkeypatch.setattr(
        revising, "_check_revision", lambda *_, **__: hold(2, {"demand": 1} | change)
    )
    revising.replace_file(gateway, Source("file", b'{"demand": 3}'))
    (sent,), options = gateway.load_area.call_args
    assert (options["replaces"], options["mark"]) == (replaces, str(replaces))
    # The gateway keeps the recorded outages, unless it is told of a change.
    assert (json.loads(sent), options.get("outage_changes")) == ({"demand": 3}, None)
