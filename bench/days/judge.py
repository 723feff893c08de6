"""Checks each answer as the end of one long plan that began on the first day.

The long plan and its study have no times, and the study has the first day's initial conditions. So
nothing that places a file in time or carries a unit across a roll takes part in the verdict.
"""

import json
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from tieline.client import Access
from tieline.client.results import ask_gateways, flows_by_tie, start_of
from tieline.reference.audit import audit
from tieline.study import Result, load_study, write_result
from tieline.study.documents import merge_patch, write_json
from tieline.v1.coordinator_pb2 import Run
from tieline.v1.worker_pb2 import GetInputsResponse

from bench.days.world import HORIZON, Document, World, cut, encoded, is_series
from bench.main_job import objections


@dataclass(frozen=True)
class Story:
    """Everything up to the end of one version's horizon: forecasts as they were, and plans."""

    files: dict[str, Document]
    flows: Document
    plans: dict[str, Document]


def spliced(before: Any, kept: int, after: Any) -> Any:
    """Each series of `before` for `kept` periods, and then that of `after`."""
    if isinstance(after, dict):
        return {key: spliced(before[key], kept, value) for key, value in after.items()}
    return before[:kept] + after if is_series(after) else after


class Judge:
    """Remembers the recent versions' stories, and lists all that is wrong with an answer."""

    def __init__(self, world: World, access: Access, scratch: Path, checker: str | None) -> None:
        self._world, self._access, self._scratch, self._checker = world, access, scratch, checker
        self._stories: dict[int, Story] = {}

    def check(self, run: Run) -> tuple[list[str], dict[str, GetInputsResponse]]:
        """Returns the faults of a run's schedule, and what each area made its plan from."""
        what_if = "" if run.version else run.id
        replies = ask_gateways(
            self._access, self._access.areas, lambda g, _: g.plan_with_inputs(run.version, what_if)
        )
        inputs = {area: reply.inputs for area, reply in replies.items()}
        plans = {area: json.loads(reply.json) for area, reply in replies.items()}
        base = self._stories.get(next(iter(inputs.values())).brief.base_version)
        story = self._story(run, base, inputs, plans)
        if run.version:
            self._stories[run.version] = story
            self._stories.pop(run.version - 50, None)
        faults = self._changed_past(run, base, story) + self._violations(story, self._first(run))
        for area, plan in story.plans.items():
            faults += self._ignored_outages(run, json.loads(inputs[area].area_json), plan)
        return faults, inputs

    def _first(self, run: Run) -> int:
        return self._world.period_at(start_of(run) or self._world.dawn)

    def _story(
        self, run: Run, base: Story | None, inputs: dict[str, GetInputsResponse], plans: Document
    ) -> Story:
        first, kept, files = self._first(run), run.request.from_period, {}
        for area, used in inputs.items():
            file = merge_patch(json.loads(used.area_json), json.loads(used.patch_json or b"{}"))
            begins = self._world.period_at(datetime.fromisoformat(file.pop("start")))
            file.pop("outages", None)
            ahead = cut(file, first + kept - begins, HORIZON - kept)
            files[area] = spliced(base.files[area], first + kept, ahead) if base else ahead
            files[area]["time_periods"] = first + HORIZON
            del plans[area]["start"], plans[area]["initial"]
        flows = flows_by_tie(run.flows)
        if base is None:
            return Story(files, flows, plans)
        return Story(files, spliced(base.flows, first, flows), spliced(base.plans, first, plans))

    def _changed_past(self, run: Run, base: Story | None, story: Story) -> list[str]:
        past = self._first(run) + run.request.from_period
        if base is None:
            return ["it has no base version"] if past else []
        pairs = ((base.flows, story.flows), (base.plans, story.plans))
        return ["the past has changed" for a, b in pairs if cut(a, 0, past) != cut(b, 0, past)]

    def _violations(self, story: Story, first: int) -> list[str]:
        study, folder = self._scratch / "long-study", self._scratch / "long-result"
        write_json(study / "grid.json", cut(self._world.grid, 0, first + HORIZON))
        for area, file in story.files.items():
            write_json(study / f"areas/{area}.json", file)
        result = Result(None, story.flows, {a: encoded(plan) for a, plan in story.plans.items()})
        faults = [str(violation) for violation in audit(load_study(study), result).violations]
        if self._checker:
            write_result(folder, result)
            faults += objections(self._checker, study, folder)
        return faults

    def _ignored_outages(self, run: Run, file: Document, plan: Document) -> list[str]:
        faults = []
        for unit, outage in file.get("outages", {}).items():
            begins, ends = (
                self._world.period_at(datetime.fromisoformat(outage[key]))
                for key in ("from", "until")
            )
            begins = max(begins, self._first(run) + run.request.from_period)
            if any(plan["thermal"][unit]["on"][begins:ends]):
                faults.append(f"{plan['area']}/{unit} runs during its outage")
        return faults
