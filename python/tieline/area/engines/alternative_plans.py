"""The alternatives of an engine that only takes bids."""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from tieline.area.engines.alternatives import as_bids, from_draws, on_draws, ranges_of, value_of
from tieline.area.engines.engine import Alternative
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.planner import Planner
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.common.arrays import Floats
from tieline.common.solver_interface import OutOfTimeError
from tieline.v1.border_pb2 import Answer, Task


class AlternativePlans:
    """Each takes one call. None is published, so it need keep no tie's ramp."""

    def __init__(
        self,
        inputs: AreaInputs,
        planner: Planner,
        planner_for: Callable[[AreaInputs], Planner | None],
    ) -> None:
        self._inputs, self._planner, self._planner_for = inputs, planner, planner_for
        has_losses = any(tie.loss_share for tie in planner.ties)
        self._needs_draws = has_losses and planner.alternatives == Answer.ALTERNATIVES_BY_DRAW

    def find(self, task: Task, near_mw: Floats) -> Alternative | None:
        inputs, planner = self._on_draws if self._needs_draws else (self._inputs, self._planner)
        ranges, ties = ranges_of(task.alternative, self._planner.terms), self._planner.ties
        bids, offset = as_bids(ranges, planner.ties, near_mw)
        try:
            found = planner.plan(bids, min(task.search_seconds or np.inf, planner.first_limit_s))
        except (NoSolutionError, OutOfTimeError):
            return None
        verdict = validate(inputs, found.plan)
        if verdict.cost is None or any(each.rule != "tie_ramp" for each in verdict.violations):
            return None
        exports_mw = from_draws(ties, found.exports_mw) if self._needs_draws else found.exports_mw
        value = verdict.cost + value_of(ranges, ties, exports_mw)
        bound = None if found.bound is None else found.bound + offset
        return Alternative(exports_mw, np.zeros((0, exports_mw.shape[1]), bool), value, bound)

    @cached_property
    def _on_draws(self) -> tuple[AreaInputs, Planner]:
        planner = self._planner_for(inputs := on_draws(self._inputs, self._planner.ties))
        assert planner, "the kind of engine does not depend on the ties"
        return inputs, planner
