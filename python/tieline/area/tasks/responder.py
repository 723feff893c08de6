"""An area's side of a run: one answer for each job, whatever goes wrong."""

import traceback
from copy import copy, deepcopy
from functools import cached_property, partial
from typing import Self

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.builtin_planner import BranchingPlanner, DivingPlanner
from tieline.area.engines.engine import Engine
from tieline.area.engines.own.planner import planner_for
from tieline.area.engines.planner import Planner
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.engines.solver_choice import BIDS_ONLY, BIDS_ONLY_MILP
from tieline.area.engines.translated_engine import engine_for_own_file
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.outage_note import OutageNote, note_of, with_note
from tieline.area.tasks.answers import Tasks
from tieline.area.tasks.band import BandTasks, has_band
from tieline.area.tasks.files_note import files_note, with_files_note
from tieline.area.tasks.frozen import FrozenJob
from tieline.area.tasks.meshed import MeshedTasks, check_bids_suffice, survey
from tieline.area.tasks.numbers import check_task
from tieline.area.tasks.plans_only import PlansOnlyTasks, PlanState
from tieline.area.tasks.shedding_steps import Do, SheddingSteps
from tieline.area.tasks.state import State
from tieline.area.tasks.twinned import TwinnedTasks
from tieline.area.tasks.unfit_openings import measured_ahead, with_unfit_openings
from tieline.common.engine_error import EngineError
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import AreaFile, InputError, OwnFile, parse_area
from tieline.study.meshed import meshed_ties
from tieline.v1.border_pb2 import Answer, Brief, Task
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

_BUILT_IN_PLANNERS = {BIDS_ONLY: DivingPlanner, BIDS_ONLY_MILP: BranchingPlanner}


class Responder:
    """Answers the jobs of one run. The first reads the files, so their faults are answers too."""

    def __init__(
        self,
        inputs: GetInputsResponse,
        solver: str = "default",
        settings: SearchSettings = DEFAULT_SETTINGS,
    ) -> None:
        self._message, self._solver_name, self._settings = inputs, solver, settings
        self._builtin: BuiltinEngine | None = None
        # The last task and its reply, if that was a run's first and searched for nothing.
        self._opening: tuple[Task, FinishJobRequest] | None = None

    def twin(self) -> Self | None:
        """A responder for another run on the same inputs, whose solver starts where this one's is.

        There is none unless the built-in engine has been set up, and has not failed.
        """
        if self._builtin is None:
            return None
        twin = copy(self)
        vars(twin).pop("_band", None)
        twin._builtin, twin._steps = self._builtin.twin(), SheddingSteps(self._inputs)
        twin._tasks = Tasks(
            self._inputs, twin._builtin, self._message.base_plan_json, self._prover()
        )
        return twin

    def answer(self, job: Job) -> FinishJobRequest:
        """Do the job. An error becomes a bare status; its text goes only to the gateway."""
        try:
            check_task(job.task, self._message.brief)
            if job.HasField("frozen"):
                reply = self._do(job)
            else:
                if job.task.keep.unchanged_only and self._files in self._message.base_plan_json:
                    job.task.keep.unchanged_only = False  # The condition is met.
                reply = self._steps.do(job, self._do_or_repeat, self._doer_for)
                if reply.plan_json:
                    plan_json = with_unfit_openings(reply.plan_json, self._inputs, self._file)
                    reply.plan_json = with_files_note(plan_json, self._files)
            if reply.plan_json:
                reply.plan_json = with_note(reply.plan_json, self._note_for(job))
        except InputError as error:
            reply = _failure(Answer.STATUS_BAD_INPUT, str(error))
        except InfeasibleAreaError as error:
            reply = _failure(Answer.STATUS_INFEASIBLE, str(error))
        except Exception as error:  # an operator's own solver may raise anything
            text = str(error) if isinstance(error, EngineError) else traceback.format_exc()
            reply = _failure(Answer.STATUS_SOLVER_FAILED, text)
            vars(self).pop("_tasks", None)  # its warm state may be what failed
            vars(self).pop("_steps", None)
            self._builtin = None
        if reply.answer.status == Answer.STATUS_SOLVER_FAILED:  # nothing of a faulty plan may leave
            reply = _failure(Answer.STATUS_SOLVER_FAILED, reply.failure)
        reply.job = job.id
        return reply

    def _doer_for(self, inputs: AreaInputs) -> Do:
        other = Responder(self._message, self._solver_name, self._settings)
        other._inputs = inputs
        return other._do

    @cached_property
    def _steps(self) -> SheddingSteps:
        return SheddingSteps(self._inputs)

    @cached_property
    def _files(self) -> bytes:
        ahead = measured_ahead(self._inputs)
        return files_note(self._message, ahead, levels_give_way=self._steps.has_levels)

    def _file(self) -> AreaFile | OwnFile:
        sent = self._message
        return parse_area(sent.area, sent.brief, sent.area_json, sent.patch_json, self._solver_name)

    def _note_for(self, job: Job) -> OutageNote:
        """A frozen job's ties allow only their flows, so an idle one need not be out."""
        if job.HasField("frozen"):
            return note_of(self._message.area_json, self._message.patch_json, Brief())
        return self._note

    @cached_property
    def _note(self) -> OutageNote:
        return note_of(self._message.area_json, self._message.patch_json, self._message.brief)

    def _do_or_repeat(self, job: Job) -> FinishJobRequest:
        """A twin's first task is often the very one that its original has just solved."""
        opening, self._opening = self._opening, None
        is_opening = not job.state and job.task.WhichOneof("kind") in ("keep", "price")
        if not (is_opening and self._message.brief.what_if):
            return self._do(job)
        task = deepcopy(job.task)
        task.ClearField("search_seconds")
        reply = opening[1] if opening and opening[0] == task else self._do(job)
        if self._builtin:
            self._opening = task, reply
        return deepcopy(reply)

    def _do(self, job: Job) -> FinishJobRequest:
        if job.HasField("frozen"):
            solvers = self._solver_name, self._planner, self._engine
            return FrozenJob(self._message, job.frozen, *solvers).do()
        if self._solver_name in _BUILT_IN_PLANNERS or self._inputs.program:
            check_bids_suffice(self._inputs)
        if job.task.HasField("survey"):
            return survey(self._inputs)
        if meshed_ties(self._inputs.brief):
            return MeshedTasks(self._inputs, self._do_task).do(job)
        return self._do_task(job)

    def _do_task(self, job: Job) -> FinishJobRequest:
        if job.task.in_band:
            return self._band.do(job)
        reply = self._tasks.do(job)
        has_answered = reply.answer.status in (Answer.STATUS_SOLVED, Answer.STATUS_NOT_CONFIRMED)
        if has_answered and job.task.WhichOneof("kind") in ("price", "plan"):
            reply.answer.alternatives = self._tasks.alternatives(job.task)
        if has_answered and job.task.HasField("price") and self._builtin:
            reply.answer.descends = self._builtin.descends
        if has_answered and job.task.WhichOneof("kind") in ("plan", "confirm"):
            reply.answer.has_band = self._has_band()
        return reply

    def _has_band(self) -> bool:
        """Beside a twin, the engine itself redispatches."""
        return has_band(self._inputs) and not isinstance(self._tasks, TwinnedTasks)

    @cached_property
    def _band(self) -> BandTasks:
        if not self._has_band():
            raise EngineError("the coordinator sent a task for a band, and this area has none")
        kind = PlanState if isinstance(self._tasks, PlansOnlyTasks) else State
        return BandTasks(self._inputs, kind, self._settings)

    @cached_property
    def _inputs(self) -> AreaInputs:
        return AreaInputs.from_message(self._message, self._solver_name)

    @cached_property
    def _tasks(self) -> Tasks | PlansOnlyTasks | TwinnedTasks:
        tasks = self._engines_tasks()
        if not (self._message.twin or self._inputs.content.twin):
            return tasks
        self._builtin = None
        return TwinnedTasks(self._inputs, tasks, self._message.base_plan_json, self._settings)

    def _engines_tasks(self) -> Tasks | PlansOnlyTasks:
        inputs, base_plan_json = self._inputs, self._message.base_plan_json
        if planner := self._planner(inputs, self._settings):
            for_others = partial(self._planner, settings=self._settings)
            return PlansOnlyTasks(inputs, planner, base_plan_json, self._settings, for_others)
        engine = self._engine(inputs, self._settings)
        self._builtin = engine if isinstance(engine, BuiltinEngine) else None
        return Tasks(inputs, engine, base_plan_json, self._prover())

    def _planner(self, inputs: AreaInputs, settings: SearchSettings) -> Planner | None:
        planner = planner_for(inputs)
        if not planner and not inputs.own and self._solver_name in _BUILT_IN_PLANNERS:
            return _BUILT_IN_PLANNERS[self._solver_name](inputs, settings)
        return planner

    def _prover(self) -> Engine | None:
        inputs = self._inputs.as_published()
        return self._engine(inputs, self._settings) if inputs else None

    def _engine(self, inputs: AreaInputs, settings: SearchSettings) -> Engine:
        if inputs.own:
            return engine_for_own_file(inputs, settings)
        return BuiltinEngine(inputs, self._solver_name, settings)


def _failure(status: Answer.Status.ValueType, text: str) -> FinishJobRequest:
    return FinishJobRequest(answer=Answer(status=status), failure=text)
