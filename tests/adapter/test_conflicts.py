"""An area without any schedule is told the series and the period, however it is modelled."""

import json
import re

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Answer, Brief, QuoteTask, Task, Tie
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.adapter.test_model_file import MODEL, valley

GAS = {"bus": "b", "p_nom": 100, "marginal_cost": 50}


def failure(brief, area_json):
    responder = Responder(
        GetInputsResponse(area="valley", brief=brief, area_json=area_json), "default"
    )
    quote = QuoteTask(targets_mw=[0] * brief.periods * len(brief.ties))
    reply = responder.answer(Job(task=Task(quote=quote)))
    assert reply.answer == Answer(status=Answer.STATUS_INFEASIBLE), reply.failure
    return reply.failure


def test_in_an_lp_file(tmp_path):
    model = MODEL.replace("Bounds", " off: on_5 <= 0\n heat: gas_5 >= 10\nBounds")
    study = valley(tmp_path, model)
    assert "gas_{t}, on_{t} conflict in period 5" in failure(
        study.brief("valley"), study.area_json["valley"]
    )


@pytest.mark.parametrize("gas", [GAS, GAS | {"committable": True, "shut_down_cost": 1}])
@pytest.mark.parametrize(
    ("battery", "period"),
    [
        ({"state_of_charge_set": [None, None, 35, None]}, "[012]"),
        ({"state_of_charge_set": [None, None, None, 99]}, "3"),
    ],
)
def test_in_a_pypsa_network_with_either_solver(gas, battery, period):
    tie = Tie(name="t", from_area="valley", to_area="b", limit_mw=[9] * 4, reverse_limit_mw=[9] * 4)
    file = {
        "solver": "pypsa",
        "shedding": {},
        "buses": {"b": {}},
        "tie_bus": {"t": "b"},
        "generators": {"gas": gas},
        "storage_units": {"battery": {"bus": "b", "p_nom": 10, "max_hours": 4} | battery},
    }
    text = failure(Brief(periods=4, period_ms=3_600_000, ties=[tie]), json.dumps(file).encode())
    assert re.search(f"storage_units/battery/state_of_charge conflict in period {period}", text)
