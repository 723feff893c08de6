"""What one planner with every area's files would have made of a run."""

from collections.abc import Iterable

from tieline.area.build import build_problem
from tieline.area.inputs import AreaInputs
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.v1.worker_pb2 import GetInputsResponse

TIME_LIMIT_S = 60


def best_known_cost(inputs: Iterable[GetInputsResponse]) -> float:
    """Of the periods that the run could change. Infinite if no schedule was found in time."""
    model = JointModel({m.area: build_problem(AreaInputs.from_message(m)) for m in inputs})
    return model.commit(model.nothing_fixed(), Effort(TIME_LIMIT_S, gap=2e-4)).objective
