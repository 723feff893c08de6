"""The work of one call on a fleet of identical units, counted in solves."""

import json

from tieline.area.engines.dive import Diver
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Brief, FixTask, Task, Terms
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

UNITS = 200


def test_rounding_up_half_a_unit_does_not_take_a_solve_for_each_of_its_like(monkeypatch):
    """The demand takes 100.5 units at full output, so any 101 of them are the answer."""
    curve = [{"mw": 50, "cost": 3000}, {"mw": 100, "cost": 5000}]
    unit = unit_document(50, 100, 40) | {"piecewise_production": curve}
    area = {"time_periods": 1, "demand": 10_050, "reserves": 0}
    area_json = json.dumps(area | {"thermal_generators": {f"g{n}": unit for n in range(UNITS)}})
    inputs = GetInputsResponse(area="a", brief=Brief(periods=1), area_json=area_json.encode())
    solved, solve = [], Diver.solve

    def counted(diver, fixings):
        solved.append(fixings)
        return solve(diver, fixings)

    monkeypatch.setattr(Diver, "solve", counted)
    fix = FixTask(terms=Terms(net_weights=[0]), share=1, rounding=FixTask.ROUNDING_UP)
    task = Task(typical_price=50, fix=fix)
    Responder(inputs, "default", SearchSettings()).answer(Job(task=task))
    assert len(solved) <= UNITS / 10
