"""Final levels that give way in an intraday run, of which other checkers know nothing."""

import json
from collections.abc import Mapping
from copy import deepcopy
from dataclasses import replace

from tieline.area.model.build_store import MISSED
from tieline.solvers.problem import AreaProblem, Component
from tieline.study import Result

from tests.differential.studies import Document, Draw

# The least that docs/formats.md puts on a MWh which a store could have given.
_LEAST_PRICE = 900
_NOISE_MWH = 1e-3


class Misses:
    """What a result's stores lack at the end."""

    def __init__(self, draw: Draw, result: Result) -> None:
        self._draw = draw
        self.mwh: dict[tuple[str, str], float] = {}  # by area and store
        for area, file in draw.areas.items():
            for name, store in file["storage"].items():
                level_mwh = json.loads(result.plan_json[area])["storage"][name]["level_mwh"][-1]
                if (mwh := _final_mwh(store) - max(level_mwh, 0)) > _NOISE_MWH:
                    self.mwh[area, name] = mwh

    @property
    def least_penalty(self) -> float:
        return sum(self._price(*store) * mwh for store, mwh in self.mwh.items())

    def excused(self) -> Draw:
        """The study whose final levels are those that were reached."""
        draw = deepcopy(self._draw)
        for (area, name), mwh in self.mwh.items():
            store = draw.areas[area]["storage"][name]
            store["final_mwh"] = max(_final_mwh(store) - mwh, 0)
        return draw

    def allowed(
        self, problems: Mapping[str, AreaProblem], *, priced: bool
    ) -> dict[str, AreaProblem]:
        """The problems in which each store may lack as much, for nothing or at the least price."""

        def allow(area: str, store: Component) -> Component:
            if not (miss := store.quantities.get(MISSED)):
                return store
            most_mwh = miss.maximum.clip(max=self.mwh.get((area, store.name), 0) + _NOISE_MWH)
            miss = replace(miss, maximum=most_mwh, price=priced * self._price(area, store.name))
            return replace(store, quantities={**store.quantities, MISSED: miss})

        return {
            area: replace(problem, components=tuple(allow(area, c) for c in problem.components))
            for area, problem in problems.items()
        }

    def _price(self, area: str, name: str) -> float:
        store = self._draw.areas[area]["storage"][name]
        return _LEAST_PRICE * float(store.get("discharge_efficiency", 1))


def _final_mwh(store: Document) -> float:
    return float(store["final_mwh" if "final_mwh" in store else "initial_mwh"])
