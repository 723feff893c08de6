"""An area's file in the operator's own format, which only the solver that it names can read."""

import math
import time
from collections.abc import Mapping
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from pkgutil import resolve_name
from typing import Any, Protocol, Self, runtime_checkable

import numpy as np
from numpy.typing import ArrayLike
from pydantic import ValidationError

from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.common.named_code import allow_solver, is_named
from tieline.common.pypsa_plans import budget_key
from tieline.common.solver_interface import Area, Dispatch, Engine, Solver
from tieline.common.time_limit import interrupted_if_hung, watched_while_loading
from tieline.external.engine import ProgramEngine
from tieline.external.program import SOLVER, ExternalProgram
from tieline.study.documents import list_lengths
from tieline.study.errors import FieldError
from tieline.study.events import Events
from tieline.study.fields import Model, Time
from tieline.study.timeline import Timeline, since_midnight_ms
from tieline.study.times import MS, start_of, time_text
from tieline.study.usual_values import lengthened
from tieline.v1 import border_pb2

# Reading a file may take this long, however quick an engine says that its calls are.
LEAST_READING_S = 10.0
SHIPPED = {
    "pypsa": "tieline.adapter.pypsa:PypsaSolver",
    "model-file": "tieline.adapter.model_file.solver:ModelFileSolver",
    SOLVER: "tieline.external.engine:ProgramEngine",
}


@runtime_checkable
class ChecksPlannable(Protocol):
    """An own solver that refuses some files for new plans, but still reads their stored ones."""

    def check_plannable(self) -> None: ...


@runtime_checkable
class ChecksPast(Protocol):
    """The same for a file that cannot continue the published plans."""

    def check_follows_past(self) -> None: ...


@runtime_checkable
class TakesOver(Protocol):
    """An own solver whose stored files may not say what a plan took over from the day before."""

    def take_over_as(self, dispatch: Dispatch) -> None: ...


@runtime_checkable
class ListsStores(Protocol):
    """An own solver that knows which of its series are levels."""

    @property
    def stores(self) -> list[str]: ...

    def levels(self, plan: Mapping[str, Floats]) -> dict[str, Floats]: ...


@dataclass(frozen=True)
class OwnFile:
    """A file with a `solver` key. Its other keys but `start` and `twin` are that solver's."""

    document: dict[str, Any]
    twin: Model | str | None = None  # as in an AreaFile
    events: Events = field(default_factory=Events)
    began_as: Dispatch | None = None  # a stored plan that shows it instead

    @property
    def initial_state(self) -> object:
        return self.document.get("initial_state") if self.solver == "pypsa" else None

    def with_events(self, events: Events) -> Self:
        return replace(self, events=events)

    @property
    def solver(self) -> str:
        return str(self.document["solver"])

    @property
    def always_finishes(self) -> bool | None:
        return self.document.get("always_finishes")

    def check_solver(self, configured: str) -> None:
        """To import a module is to run it, so no loaded file may choose one for a worker."""
        if ExternalProgram.from_solver(configured):
            if self.solver != SOLVER:
                reason = f"is {self.solver!r}, but the worker's node.json names a program"
                raise FieldError(reason, "solver")
        elif self.solver == SOLVER:
            raise FieldError(f"is {SOLVER!r}, but the worker's node.json names none", "solver")
        elif self.solver not in (configured, *SHIPPED):
            reason = f"is {self.solver!r}, but the worker's node.json names {configured!r}"
            raise FieldError(reason, "solver")
        allow_solver(configured)

    def check(self, brief: border_pb2.Brief) -> Engine:
        """Have the solver read the file, as for a run that begins where the file does."""
        for key in "standing_vote", "always_finishes":
            if not isinstance(self.document.get(key, False), bool):
                raise FieldError("must be true or false", key)
        if "outages" in self.document:
            raise FieldError("is for pglib-uc files: revise this file in its own terms", "outages")
        periods = brief.periods - brief.from_period if self.start else brief.periods
        trial = border_pb2.Brief(periods=periods, period_ms=brief.period_ms, ties=brief.ties)
        return self._read_whole(trial) if self.start and not brief.run else self.open(trial, {})

    def budgets(self) -> dict[str, str]:
        """By budget of a PyPSA file, the key under which plans keep its past."""
        stated = self.document.get("global_constraints") if self.solver == "pypsa" else None
        return {name: budget_key(name, each) for name, each in (stated or {}).items()}

    def level_series(self) -> dict[str, str]:
        """By store of a PyPSA file, the series of a plan that has its level."""
        if self.solver != "pypsa":
            return {}
        stores = self.document.get("stores") or ()
        units = self.document.get("storage_units") or ()
        levels = {name: f"storage_units/{name}/state_of_charge" for name in units}
        return levels | {f"stores/{n}" if n in units else n: f"stores/{n}/e" for n in stores}

    def stores_with_stated_levels(self, brief: border_pb2.Brief) -> list[str]:
        """Those whose level the file gives for its own start, in the formats that Tieline knows."""
        if self.solver == "model-file" and isinstance(engine := self.open(brief, {}), ListsStores):
            return engine.stores
        cyclic = {"storage_units": "cyclic_state_of_charge", "stores": "e_cyclic"}
        return [
            name
            for kind in (cyclic if self.solver == "pypsa" else ())
            for name, store in self.document.get(kind, {}).items()
            if not store.get(cyclic[kind])
        ]

    def has_relaxation(self, engine: Engine) -> bool:
        """A model file has one even if some of its integers are no decisions that can be fixed."""
        return isinstance(engine, Solver) and (engine.can_relax or self.solver == "model-file")

    def _read_whole(self, horizon: border_pb2.Brief) -> Engine:
        """Outside a run, nobody knows which periods of a file with a `start` will be used.

        Only the solver's calls of `series` tell how many it has.
        """
        lengths: list[int] = []

        def read(periods: int, skipped: int = 0) -> Engine:
            brief = deepcopy(horizon)
            brief.periods = periods
            return self.open(brief, {}, lengths=lengths, skipped=skipped)

        try:
            engine = read(horizon.periods)
        except (FieldError, ValidationError):
            if lengths and max(lengths) < horizon.periods:
                engine = read(min(lengths))
                if len(set(lengths)) == 1:  # Otherwise one series has been cut short by mistake.
                    return engine
            raise
        later = min(lengths, default=0) - horizon.periods
        if later > 0 and self.solver in SHIPPED:
            with suppress(EngineError):  # A solver need not read a year in the time for a day.
                read(min(lengths))
        elif later > 0:  # An operator's class may rightly reject more periods than a run asks for.
            until_s = time.monotonic() + LEAST_READING_S
            for skipped in (*range(horizon.periods, later, horizon.periods), later):
                if time.monotonic() > until_s:
                    break
                try:
                    read(horizon.periods, skipped)
                except FieldError as error:
                    reason = f"{error}, in the horizon from period {skipped}"
                    raise FieldError(reason, *error.path) from None
        return engine

    def open(
        self,
        brief: border_pb2.Brief,
        past: Mapping[str, Floats],
        program: ExternalProgram | None = None,
        lengths: list[int] | None = None,
        skipped: int = 0,
    ) -> Engine:
        """Have the solver read the file for one run, or raise what `validated` expects.

        The length of each series that it reads is added to `lengths`, and so many of its first
        values are then `skipped`. That shows a later horizon without inventing a past for it.
        """
        period, start, first = brief.period_ms * MS, start_of(brief), self.first_period(brief)
        document = deepcopy(self.document)  # The next engine must read the same file.
        document.pop("always_finishes", None)  # It is for engines that cannot be changed.
        timeline = None
        if not self.start and since_midnight_ms(brief):
            timeline = Timeline.of(None, brief.periods, brief)
        if start:
            start += brief.from_period * period
        if start and timeline:
            document["start"] = time_text(start - first * period)
        if self.start and lengths is None:
            document = lengthened(document, first + brief.periods - brief.from_period)
        area = Area(
            file=document,
            ties=[tie.name for tie in brief.ties],
            periods=brief.periods - brief.from_period,
            from_period=first,
            period_hours=period / timedelta(hours=1),
            past=past,
            start=start,
            closed_ties=closed_ties(brief),
        )
        if timeline:
            area = _DailyArea(**vars(area), timeline=timeline)
        elif lengths is not None:
            area = _MeasuringArea(**vars(area), lengths=lengths, skipped=skipped)
        try:
            found = find_solver(self.solver)
            with interrupted_if_hung(_reading_limit_s(found)):
                solver = ProgramEngine(area, program) if found is ProgramEngine else found(area)
        except (FieldError, ValidationError):
            raise
        except KeyError as error:
            raise FieldError("is missing", *map(str, error.args[:1])) from None
        except ValueError as error:
            raise FieldError(str(error)) from None
        except (TypeError, IndexError, AttributeError) as error:
            raise FieldError(f"cannot be read by {self.solver}: {error}") from None
        if isinstance(area, _DailyArea):
            area.check_asked()
        if self.began_as and isinstance(solver, TakesOver):
            solver.take_over_as(self.began_as)
        if not getattr(solver, "typical_price", 0) > 0:
            raise FieldError(f"{self.solver} must set typical_price above 0", "solver")
        if not 0 < solver.time_limit_s < math.inf:
            raise FieldError(f"{self.solver} must have a finite time_limit_s above 0", "solver")
        return solver

    def check_reach(self, horizon: border_pb2.Brief) -> None:
        """Raise FieldError if a file without a start ends too soon, as far as is known unopened.

        Only `Area.series` can go on past the file's end. A model file and a program do not use
        it, and a PyPSA budget is for the file's own periods.
        """
        ends = self.solver in ("model-file", SOLVER) or self.document.get("global_constraints")
        if ends and not self.start and since_midnight_ms(horizon):
            _check_within(Timeline.of(None, horizon.periods, horizon))

    def first_period(self, brief: border_pb2.Brief) -> int:
        """What the solver calls a run's first open period."""
        if self.start:
            return self.first_open_period(brief) if brief.start_unix_ms else brief.from_period
        if since_midnight_ms(brief):
            return self._first_since_midnight(Timeline.of(None, brief.periods, brief))
        return brief.from_period

    def first_open_period(self, horizon: border_pb2.Brief) -> int:
        """Where a dated horizon's first open period is in a dated file."""
        period, start = horizon.period_ms * MS, start_of(horizon)
        assert start and self.start
        start += horizon.from_period * period
        first, rest = divmod(start - self.start, period)
        if rest or first < 0:
            raise FieldError(f"leads to no period that begins at {time_text(start)}", "start")
        return first

    def _first_since_midnight(self, timeline: Timeline) -> int:
        """Where the first open period is in a file without a start."""
        horizon = timeline.horizon
        self.check_reach(horizon)
        after_ms = since_midnight_ms(horizon) + horizon.from_period * horizon.period_ms
        return after_ms % timeline.repeats_ms // horizon.period_ms

    @property
    def start(self) -> datetime | None:
        return Start.model_validate(self.document).start


def _check_within(timeline: Timeline) -> None:
    """The open periods must lie in the file, one after another."""
    index, found = (row[timeline.horizon.from_period :] for row in timeline.locate())
    if not (found.all() and index[0] <= index[-1]):
        reason = (
            f"is missing, so the file's {timeline.periods} periods begin at midnight UTC, and "
            "end before the run does: give the file a start, and periods that cover the run"
        )
        raise FieldError(reason, "start")


@dataclass(frozen=True, kw_only=True)
class _DailyArea(Area):
    """For a file without a start, on a horizon that begins after midnight."""

    timeline: Timeline
    asked: list[ArrayLike] = field(default_factory=list)

    def check_asked(self) -> None:
        """An engine that cuts the file's lists by itself would run off their end."""
        if not any(map(np.ndim, self.asked)) and self.timeline.periods in list_lengths(self.file):
            _check_within(self.timeline)

    def series(self, value: ArrayLike) -> Floats:
        self.asked.append(value)
        values, periods = np.asarray(value, dtype=float), self.timeline.periods
        if values.ndim == 0:
            return super().series(value)
        if values.shape != (periods,):
            raise ValueError(f"a series must have {periods} periods, not {len(values)}")
        if (gap := self.timeline.gap()) and len(np.unique(values)) > 1:
            raise ValueError(f"{gap}: give the file a start, and series that cover the run")
        return values[self.timeline.locate()[0][-self.periods :]]


@dataclass(frozen=True, kw_only=True)
class _MeasuringArea(Area):
    lengths: list[int]
    skipped: int

    def series(self, value: ArrayLike) -> Floats:
        if (values := np.asarray(value, dtype=float)).ndim == 1 and len(values):
            self.lengths.append(len(values))
            return super().series(values[self.skipped :])
        return super().series(value)


def repeats_daily(area: Area) -> bool:
    """Whether the operator's file has no start, and so begins again at midnight."""
    return area.file.get("start") is None or isinstance(area, _DailyArea)


def _reading_limit_s(engine: type[Engine]) -> float:
    """There is no instance yet, so only a limit that its class states can count."""
    stated = engine.time_limit_s
    is_number = isinstance(stated, int | float) and stated < math.inf
    return max(stated if is_number else Engine.time_limit_s, LEAST_READING_S)


def closed_ties(brief: border_pb2.Brief) -> list[str]:
    """The ties that can carry nothing in any period.

    An intraday run has a tie that the grid has lost in this form, for the sake of its past flows.
    """
    limits = {tie.name: [*tie.limit_mw, *tie.reverse_limit_mw] for tie in brief.ties}
    return [name for name, mw in limits.items() if mw and not any(mw)]


class Start(Model):
    """When the first period of an area's file begins, if it says so."""

    start: Time | None = None


def find_solver(name: str) -> type[Engine]:
    """Import a solver's class. Nothing else that a file may name is ever called."""
    if name not in {*SHIPPED, *SHIPPED.values()} and not is_named(name):
        raise FieldError(
            f"{name!r} cannot be loaded: it is not the MODULE:CLASS of a module in a folder on "
            "PYTHONPATH, and a file alone never makes Tieline run code. If you trust the module, "
            "put its folder on PYTHONPATH",
            "solver",
        )
    try:
        with watched_while_loading():
            found = resolve_name(SHIPPED.get(name, name))
    except (ImportError, AttributeError, ValueError) as error:
        raise FieldError(f"{name!r} cannot be loaded: {error}", "solver") from None
    if not (isinstance(found, type) and issubclass(found, Engine)):
        raise FieldError(f"{name!r} is not a subclass of tieline.adapter.Engine", "solver")
    if missing := sorted(found.__abstractmethods__):
        raise FieldError(f"{name!r} lacks {', '.join(missing)}", "solver")
    return found
