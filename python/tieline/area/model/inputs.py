"""All that an area knows about one run."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from typing import Self

from tieline.area.model import as_recorded, lapse, real_state
from tieline.area.model.border import border_of
from tieline.area.model.change_of_format import check_format_of_past
from tieline.area.model.gap import after_a_gap, is_gap_after
from tieline.area.model.gap_rules import Standing
from tieline.area.model.level_price import Caps, HasLevels, PutsSheddingFirst
from tieline.area.model.mesh import Mesh, shifters_flows_mw
from tieline.area.model.overhead import overhead
from tieline.area.model.plan import Initial, Plan, UnitPlan
from tieline.area.model.ramp_start import RampStart, ramp_start
from tieline.area.model.rolling import (
    carry_ties,
    carry_units,
    corrected,
    initial_of,
    roll,
    series_before,
)
from tieline.area.model.starting_state import Before
from tieline.area.model.store_levels import (
    carry_stores,
    check_levels_known,
    check_levels_stated,
    check_own_levels_known,
    final_level_prices,
    has_scheduled_past,
)
from tieline.area.model.track import State
from tieline.common.arrays import Floats
from tieline.common.border import Border
from tieline.common.solver_interface import Engine
from tieline.external.program import ExternalProgram
from tieline.study import AreaFile, InputError, OwnFile, Study, parse_area
from tieline.study.documents import validated
from tieline.study.meshed import base_of_ties, check_listed_ties
from tieline.study.network import Network
from tieline.study.own_file import ChecksPast
from tieline.study.own_network import own_network
from tieline.study.placing import place
from tieline.study.times import DAY_MS
from tieline.v1 import border_pb2, worker_pb2

# Every run that follows a version reads the same two plans, of a hundred thousand numbers each.
_read_base_plan = lru_cache(maxsize=2)(Plan.from_json)


@dataclass(frozen=True)
class AreaInputs:
    """What an area's problem is built from, and what its plan is checked against."""

    name: str
    content: AreaFile | OwnFile  # of the area's file, with the scenario's patch applied
    brief: border_pb2.Brief
    base: Plan | None = None  # the plan of the version that the run starts from
    initial: Initial | None = None  # the true record
    program: ExternalProgram | None = None  # the area's engine, if its operator has named one
    keeps_own_ramps: bool = True  # see `as_published`
    insists_on_levels: bool = False  # even if the run continues a version
    # For the steps of tasks/shedding_steps.py
    ignores_levels: bool = False
    caps: Caps | None = None
    stored: bool = False  # They only serve to read a plan that has been published.
    reaches: Mapping[str, Standing] = field(default_factory=dict)  # by unit, after a gap

    def __post_init__(self) -> None:
        if self.brief.from_period > 0 and self.base is None:
            reason = "there is no version to take the past from"
            if version := self.brief.back_to_version or self.brief.base_version:
                reason = (
                    f"the area has no plan of version {version} to keep, as after a restore: run "
                    "from period 0"
                )
            raise InputError("", "from_period", reason)

    @classmethod
    def over_horizon(
        cls,
        name: str,
        file: AreaFile | OwnFile,
        brief: border_pb2.Brief,
        base: Plan | None = None,
        *,
        stored: bool = False,
        made: Plan | None = None,
        as_planned: bool = False,
        tail: Plan | None = None,
        kept_flows: Iterable[border_pb2.Flow] = (),
    ) -> Self:
        """Bring a file and a base plan to the run's horizon, or raise InputError.

        A run starts from the real state. Whoever only reads plans takes the openings that they
        record: those of the plan that was `made` in that run, or else of the base, if that is
        `stored` or to be continued `as_planned`. An adopted `tail` continues the base plan, and the
        published `kept_flows` stand in for those of one that is lost.
        """
        is_reader, published = stored or as_planned or made is not None, base
        if base and tail:
            base = lapse.with_tail(base, tail, brief)
        if base and not is_reader:
            check_levels_stated(name, file.events, brief, base)
        stated, earlier = file, base if base and is_gap_after(base, file, brief) else None
        planned = lapse.planned_periods(base, brief)
        followed, base = base, roll(base, brief) if base else None
        has_plan = base is not None
        before = Before.of(published, followed, brief, leads_here=bool(base or earlier))
        initial = base.initial if base else None
        if earlier:
            initial = after_a_gap(earlier, file, brief)
        # An area that has lost its plan in a restore learns of a roll from the brief.
        rolled = brief.rolled or bool(initial and initial.carried)
        if isinstance(file, AreaFile):
            file = place(name, file, brief)
        if not (brief.start_unix_ms or brief.from_period):
            initial = None  # Without times, a run from period 0 takes nothing from the past.
        record = initial_of(file, brief, initial)
        if brief.start_unix_ms and planned * has_plan < brief.from_period:
            base = lapse.through_a_lapse(name, stated, brief, base, record, planned * has_plan)
            base = lapse.with_flows(base, kept_flows, brief.periods)
            record = base.initial or record
        file = as_recorded.told_lapse(file, record, brief.from_period)
        if made:
            record = as_recorded.as_it_began(record, made, file, brief, stored=stored)
        elif not is_reader:
            engine = cls(name, file, brief, base, record, stored=True).own_solver
            record = real_state.replayed(stated, engine, brief, record, base, before)
        if isinstance(file, AreaFile) and (rolled or brief.from_period > 0):
            file = carry_units(file, record, brief.from_period)
        file = as_recorded.in_real_state(file, record, base, brief)
        if isinstance(file, AreaFile) and isinstance(stated, AreaFile) and record.storage:
            if not (has_plan or earlier) and has_scheduled_past(brief):
                check_levels_known(name, stated, brief, record)
            follows_on = rolled or brief.from_period > 0
            known = initial.storage if initial and follows_on else {}
            file = carry_stores(file, brief, record, base, known, follows_on=follows_on)
        if isinstance(file, OwnFile) and not (has_plan or stored):
            check_own_levels_known(name, file, brief, has_past=bool(earlier))
        reaches = lapse.reaches(name, stated, brief, record, base)
        brief = carry_ties(brief, record)
        return cls(name, file, brief, base, record, stored=stored, reaches=reaches)

    @classmethod
    @overhead
    def from_message(
        cls,
        inputs: worker_pb2.GetInputsResponse,
        only_solver: str | None = None,
        *,
        stored: bool = False,
        plan: Plan | None = None,
    ) -> Self:
        """Read what a worker gets from its gateway, or what a `stored` `plan` was made from.

        Raise InputError if it is unusable.
        """
        name, brief = inputs.area, inputs.brief
        file = parse_area(
            name, brief, inputs.area_json, inputs.patch_json, only_solver, stored=stored
        )
        try:
            held = inputs.base_plan_json
            base = _read_base_plan(name, brief.periods, held) if held else None
        except InputError:
            if brief.from_period > 0 or brief.start_unix_ms:
                raise
            base = None  # Without times, a run from period 0 takes nothing from the past.
        if base and (held := inputs.rolled_from_plan_json):
            base = corrected(base, _read_base_plan(name, brief.periods, held), brief)
        program = ExternalProgram.from_solver(only_solver or "")
        if base and plan and plan.initial and is_gap_after(base, file, brief):
            base = base if plan.initial.carried else None  # Earlier builds began afresh.
        held = inputs.adopted_tail_json
        tail = Plan.from_json(name, brief.periods, held) if held else None
        read = cls.over_horizon(
            name,
            file,
            brief,
            base,
            stored=stored,
            made=plan,
            tail=tail,
            kept_flows=inputs.kept_flows,
        )
        if base and read.initial and (read.base or read.rolled) and not stored:
            past = read.base or replace(base, initial=read.initial)
            check_format_of_past(file, brief, past, read.initial)
        return replace(read, program=program)

    @classmethod
    def from_study(
        cls,
        study: Study,
        name: str,
        from_period: int = 0,
        base: Plan | None = None,
        starting_flows: Iterable[border_pb2.Flow] = (),
        *,
        day_ms: int = DAY_MS,
        unscheduled: Iterable[int] = (),
        made: Plan | None = None,
    ) -> Self:
        brief = study.brief(name, from_period)
        brief.day_ms, brief.unscheduled[:] = day_ms, unscheduled
        brief.starting_flows.extend(starting_flows)
        brief.rolled = from_period == 0 and bool(brief.starting_flows)
        study.add_outside(name, brief)
        inputs = cls.over_horizon(name, study.areas[name], brief, base, made=made)
        return replace(inputs, program=study.programs.get(name))

    @property
    def file(self) -> AreaFile:
        """The file, for whatever knows the pglib-uc model and no other."""
        if isinstance(self.content, OwnFile):
            reason = "the area brings its own solver, and this needs a pglib-uc file"
            raise InputError(f"areas/{self.name}.json", "solver", reason)
        return self.content

    @property
    def own(self) -> bool:
        """Whether the area brings its own model and solver."""
        return isinstance(self.content, OwnFile)

    def own_solver(self) -> Engine:
        """Have the area's own solver read its file for this run, or raise InputError."""
        assert isinstance(self.content, OwnFile)
        file, past = self.content, self.own_past()

        def opened(_: object) -> Engine:
            engine = file.open(self.brief, past, self.program)
            if not self.stored and isinstance(engine, ChecksPast):
                engine.check_follows_past()
            return engine

        engine = validated(opened, {}, f"areas/{self.name}.json")
        if self.levels_give_way and isinstance(engine, HasLevels):
            engine.let_levels_give_way(self.past.typical_per_mwh)
        if self.ignores_levels and isinstance(engine, PutsSheddingFirst):
            engine.ignore_levels()
        if self.caps and isinstance(engine, PutsSheddingFirst):
            engine.cap_series(self.caps.series)
        return engine

    @cached_property
    def level_prices(self) -> dict[str, float]:
        """For each built-in store whose final level may give way, the price of a missing MWh."""
        if not (self.levels_give_way and self.file.storage):
            return {}
        prices = final_level_prices(self.file, self.brief, self.past.typical_per_mwh)
        return dict.fromkeys(prices, 0.0) if self.ignores_levels else prices

    @property
    def levels_give_way(self) -> bool:
        return self.follows_on and not self.insists_on_levels

    def own_past(self) -> dict[str, Floats]:
        """What was committed of each of the own solver's series, up to the first open period."""
        past = self.base or replace(self.past, initial=self.initial)
        return series_before(past, self.brief.from_period)

    @cached_property
    def mesh(self) -> Mesh | None:
        """None unless its dispatch can change its market flows."""
        return Mesh.of(self.network, self.brief)

    @cached_property
    def shifters_flows_mw(self) -> Floats:
        """[tie that has one, open period]: the constant part of each market flow."""
        return shifters_flows_mw(self.name, self.network, self.mesh, self.brief)

    @cached_property
    def border(self) -> Border | None:
        """None unless its contingencies concern its ties. Raise InputError if they cannot."""
        if self.own or not (network := self.network):
            return None
        if not self.stored:
            validated(
                lambda _: check_listed_ties(network, self.brief), {}, f"areas/{self.name}.json"
            )
        return border_of(self.name, network, self.brief)

    @cached_property
    def network(self) -> Network | None:
        """On the ties' base. An own solver is asked for it only if a tie has a reactance."""
        if not self.own:
            return self.file.network and self.file.network.on_base(base_of_ties(self.brief))
        has_reactance = any(tie.HasField("reactance") for tie in self.brief.ties)
        return own_network(self.own_solver(), self.brief) if has_reactance else None

    @property
    def rolled(self) -> bool:
        """Whether the initial conditions come from an earlier horizon."""
        return self.initial is not None and self.initial.carried

    @property
    def follows_on(self) -> bool:
        """Whether the run continues an earlier version, which the files may now contradict."""
        return self.brief.from_period > 0 or self.rolled or self.brief.rolled

    @cached_property
    def real_states(self) -> dict[str, State]:
        """As the first open period begins, for the units whose kept plans do not lead there."""
        return as_recorded.real_states(self.initial, self.base, self.brief) if self.initial else {}

    def as_it_was(self, name: str, unit: UnitPlan) -> UnitPlan:
        """A unit's plan, whose kept periods lead from the file's conditions to its real state."""
        if (state := self.real_states.get(name)) is None:
            return unit
        rows = unit.on.copy(), unit.output_mw.copy(), unit.reserve_mw.copy()
        for row, value in zip(rows, (state.on, state.mw, state.reserve_mw), strict=True):
            row[: self.brief.from_period] = value
        return UnitPlan(*rows)

    def real_stops(self, name: str) -> list[int]:
        """The first period off of a unit that is really off, since that plan does not show it."""
        state = self.real_states.get(name)
        return [self.brief.from_period - state.periods] if state and not state.on else []

    def reach_mw(self, unit: str) -> tuple[float, float] | None:
        """After a gap, the least and the most that a unit may give before the first open period."""
        generator = self.file.thermal_generators[unit]
        low, high = generator.power_output_minimum, generator.power_output_maximum
        state = self.reaches.get(unit)
        if not (state and (reach_mw := state.reach_mw) and high):
            return None
        # Today's data may contradict the record, as they may a known output.
        lowest, highest = low - generator.ramp_up_limit, high + generator.ramp_down_limit
        least, most = (min(max(mw, lowest), highest) for mw in reach_mw)
        if state.on:
            return min(max(low, least), most), min(max(high, least), most)
        return (low, min(most, high)) if min(most, generator.ramp_startup_limit) >= low else None

    def flow_before_mw(self, tie: border_pb2.Tie) -> float | None:
        """The area's own flow on a tie in the period before the first open one, if it is known."""
        if (start := self.brief.from_period) == 0:
            return tie.flow_t0_mw if tie.HasField("flow_t0_mw") else None
        flows_mw = self.past.flows_mw.get(tie.name)
        return 0.0 if flows_mw is None else float(flows_mw[start - 1])

    @cached_property
    def ramp_starts(self) -> dict[str, RampStart]:
        """For each tie that has a ramp. Unless the brief says otherwise, the area's own flows are
        taken to be the published ones."""
        published_mw = {flow.tie: flow.mw[0] for flow in self.brief.starting_flows}
        starts = {}
        for tie in (tie for tie in self.brief.ties if tie.ramp_mw):
            own_mw = self.flow_before_mw(tie)
            committed_mw = published_mw.get(tie.name, own_mw if self.follows_on else None)
            starts[tie.name] = ramp_start(tie, self.brief.from_period, own_mw, committed_mw)
        return starts

    def as_published(self) -> Self | None:
        """The same, but with ramps from the published flows alone, or None if that is no different.

        Bounds and proofs are made on these, since they are claims about the published schedule.
        """
        differs = any(start.differs for start in self.ramp_starts.values())
        return replace(self, keeps_own_ramps=False) if differs else None

    @property
    def past(self) -> Plan:
        """The base plan, or an empty one. Only its periods before `from_period` bind the run."""
        return self.base or Plan(self.name, {}, {}, {})
