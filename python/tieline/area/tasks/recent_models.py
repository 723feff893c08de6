"""Sparing a what-if the cold start in an area whose inputs an earlier what-if had too.

Most what-ifs change one or two areas, and all start from the same version at the same prices. So
their first calls in the other areas are the same work: read the files, build the model, and solve
it from nothing. A worker keeps a few models as they were after that call, each with its answer.
Every later call is solved.
"""

from tieline.area.tasks.responder import Responder
from tieline.v1.worker_pb2 import GetInputsResponse

# The model of a large area takes up to 50 MB.
_MODELS_KEPT = 4


class RecentModels:
    """Makes the responders of one solver process."""

    def __init__(self, solver: str) -> None:
        self._solver = solver
        self._models: list[tuple[GetInputsResponse, Responder]] = []  # the last used is last

    def responder(self, inputs: GetInputsResponse) -> Responder:
        # No later what-if starts from a version that has been superseded.
        version = inputs.brief.base_version
        self._models = [each for each in self._models if each[0].brief.base_version >= version]
        earlier = self._take(_content(inputs)) if inputs.brief.what_if else None
        return (earlier and earlier.twin()) or Responder(inputs, self._solver)

    def keep(self, inputs: GetInputsResponse, responder: Responder) -> None:
        """Call it after a run's first job. A publishing run's answers depend on no other run."""
        is_new = inputs.brief.what_if and not self._take(_content(inputs))
        if is_new and (twin := responder.twin()):
            self._models = [*self._models, (_content(inputs), twin)][-_MODELS_KEPT:]

    def _take(self, content: GetInputsResponse) -> Responder | None:
        for index, (known, responder) in enumerate(self._models):
            if known == content:
                self._models.append(self._models.pop(index))
                return responder
        return None


def _content(inputs: GetInputsResponse) -> GetInputsResponse:
    """The inputs without the names of the run and its scenario, on which no model depends."""
    content = GetInputsResponse()
    content.CopyFrom(inputs)
    content.brief.run = content.brief.scenario = ""
    return content
