"""An area with a standing vote, from that vote to a run that goes on without it.

The gateway's word that its vote is revoked, or has no tail, excuses a refusal only if the judge
finds no plan either.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from itertools import pairwise

from tests.chains.central import cheapest
from tests.chains.chain import Chain, Request
from tests.chains.history import Period, read_periods, with_plan_of
from tests.chains.problem import TOLERANCE_MW, Problem, problem_of
from tests.chains.system import PERIOD_HOURS, PERIODS
from tests.waiting import eventually

# If new files leave no tail, an area plans so many of the horizon's last periods again with it.
PERIODS_TO_PREPARE = 12 // PERIOD_HOURS


class Absence:
    """It begins just after a version for which the area has voted."""

    def __init__(self, chain: Chain, area: str) -> None:
        self._chain, self._cluster, self._area = chain, chain.cluster, area
        self._base = self._in_force = chain.latest
        self.roll = (PERIODS - self._base.offset % PERIODS) * chain.system.timed
        self._ended: dict[str, str] = {}  # why the vote covers no run, as in Request.uncovered
        self._voted_on = chain.system
        self._has_new_files = self._has_adopted = False
        self._vote = self._cluster.own_vote(area)
        self._has_tail = self._vote.HasField("rolled_start")
        chain.counts["votes with a tail" if self._has_tail else "votes without a tail"] += 1
        if self.roll and not self._has_tail:
            has_data = not chain.system.lacks_limits(self._base.offset + self.roll)
            assert not (has_data and self._ties_follow_tail() and self._can_meet_tail()), (
                f"the vote has no tail, although a plan exists: {self._vote}"
            )

    @property
    def has_departed(self) -> bool:
        """Whether the area's plan in force is in no version."""
        return self._chain.latest.version == self._base.version and self._in_force != self._base

    @contextmanager
    def changing_files(self, *, cut_off: bool, adopts: bool) -> Iterator[None]:
        """Afterwards the area has planned again, or the coordinator has its revocation."""
        cluster, area, base = self._cluster, self._area, self._base
        before = self._chain.system
        with cluster.without(None) if cut_off else nullcontext():
            yield
            eventually(lambda: not cluster.own_vote(area).replanning)
            if adopts and cluster.own_vote(area).awaits_adoption:
                cluster.command("adopt", "--area", area)
                self._has_adopted = True
                self._chain.counts["adoptions"] += 1
            own = read_periods(cluster.save_in_force(area), base.signs)
        self._has_new_files |= self._chain.system != before
        pairs = zip(own, base.periods[base.offset :], strict=True)
        followed = (with_plan_of(area, self._chain.system, *pair) for pair in pairs)
        self._in_force = replace(base, periods=(*base.periods[: base.offset], *followed))
        if self._has_adopted:
            real = problem_of(self._chain.system, base, base.offset, base.first).past
            self._in_force = replace(self._in_force, counted=real.counted)
        kept = base.offset + base.first if self._has_adopted else None
        assert self._in_force.periods[:kept] == base.periods[:kept], "that was never adopted"
        self._chain.note_followed(self._in_force)
        if (vote := cluster.own_vote(area)).revoked:
            self._chain.counts["votes revoked"] += 1
            assert not self._has_a_plan(), f"the vote is revoked, although a plan exists: {vote}"
            eventually(lambda: cluster.is_revoked(area))
            self.end("its vote is revoked", "has been revoked|on other files")

    def end(self, why: str, refusal: str) -> None:
        self._ended[why] = refusal

    def run(self, shift: int = 0, first: int = 0, *, held: bool = False) -> bool:
        """Says whether the run went on without the area, or else without its worker."""
        area, base, opens = self._area, self._base, self._base.offset + shift + first
        uncovered = dict(self._ended)
        if shift and not self._has_tail:
            uncovered["its vote has no tail"] = "does not cover"
        # A vote may reach back into kept periods, but a held area's plan for new files does not.
        if shift + first < base.first and (held or shift + first < self._vote.from_period):
            uncovered["it has not confirmed the first periods"] = "only from period|does not cover"
            if held and self._has_new_files:
                uncovered["only its old plan has the first periods"] = "on other files"
        is_unread = self._has_new_files and not self._has_adopted
        if held and is_unread and shift + first > base.first:
            uncovered["its new plan may have another past"] = "on other files"
        if used := self._removed_ties_in(base.periods[opens:]):
            said = "|".join(["for other ties", *(f"on {name} in period" for name in used)])
            uncovered["its plan uses a tie that has been removed"] = said
        request = Request(self._in_force, shift, first, uncovered=uncovered)
        if held:
            self._cluster.kill_worker(area)
            went_on = self._chain.run(replace(request, held=area, reopens=is_unread))
        elif self._has_adopted and shift + first >= base.first:
            went_on = self._chain.run(replace(request, absent=area))
        else:
            went_on = self._run_on_own_plans(replace(request, base=base, absent=area))
        self._cluster.up()
        self._chain.counts["frozen at a new plan"] += went_on and self._in_force != base
        return went_on

    def _removed_ties_in(self, periods: Sequence[Period]) -> list[str]:
        """The central solve knows no such tie, so it cannot tell that a frozen flow needs one."""
        return [
            name
            for name, tie in self._chain.system.ties.items()
            if tie.removed and self._area in tie.ends and any(p.flow_mw(name) for p in periods)
        ]

    def _run_on_own_plans(self, request: Request) -> bool:
        """The version has the vote's plan, for the files of that time. The record stays."""
        chain, area, today, then = self._chain, self._area, self._chain.system, self._voted_on
        adopted = list(self._in_force.periods[request.offset :])
        if self._has_adopted and request.shift:
            adopted = read_periods(
                self._cluster.save_in_force(area) / "next-roll", chain.latest.signs
            )
        units = today.units | {n: unit for n, unit in then.units.items() if unit.area == area}
        chain.system = replace(today.with_area(area, then.areas[area]), units=units)
        went_on = chain.run(request)
        chain.system, latest = today, chain.latest
        if went_on and self._has_adopted:
            pairs = zip(adopted, latest.periods[latest.offset :], strict=True)
            followed = (with_plan_of(area, today, *pair) for pair in pairs)
            periods = (*latest.periods[: latest.offset], *followed)
            chain.note_followed(replace(latest, periods=periods))
        return went_on

    def _has_a_plan(self) -> bool:
        base = self._base
        problem = problem_of(self._chain.system, base, base.offset, base.first)
        meets = _can_meet(problem, self._area, base.periods[problem.periods.start :])
        return meets and (not self._has_tail or self._can_meet_tail(may_prepare=True))

    def _ties_follow_tail(self) -> bool:
        """No vote rests on a trip, since nobody knows which periods the roll will keep."""
        periods = [self._base.periods[-1], *self._chain.tail(self._area, self.roll)]
        return all(
            abs(after.flow_mw(name) - before.flow_mw(name)) <= tie.ramp_mw + TOLERANCE_MW
            for name, tie in self._chain.system.ties.items()
            if self._area in tie.ends and tie.ramp_mw is not None
            for before, after in pairwise(periods)
        )

    def _can_meet_tail(self, *, may_prepare: bool = False) -> bool:
        """A unit may trip in it only if it would in the earliest roll that the vote covers."""
        past, system = self._in_force, self._chain.system
        ahead = range(past.offset + past.first + 1, past.offset + self.roll + 1)
        for name, stated in system.measurements.items():
            if system.owner(name) == self._area and any(each.period in ahead for each in stated):
                return False  # The roll would begin from it, and the plan in force has not.
        past = problem_of(system, past, past.offset, past.first).past
        problem = problem_of(system, past, past.offset + self.roll, PERIODS - self.roll, self._area)
        earliest = problem_of(
            system, past, past.offset + self.roll, max(past.first - self.roll, 0), self._area
        )
        # This rival would not keep the stores' final levels in the horizon, as the area must.
        has_stores = any(each.store.area == self._area for each in problem.stores.values())
        # Nor would it start a must-run unit that could not stop for an outage beyond the horizon.
        has_duty = any(problem.units[name].unit.must_run for name, _ in _trips(problem))
        if may_prepare and not (has_stores or has_duty) and not _trips(problem) <= _trips(earliest):
            first = max(PERIODS - self.roll - PERIODS_TO_PREPARE, past.first - self.roll, 0)
            problem = problem_of(system, past, past.offset + self.roll, first, self._area)
        if not _trips(problem) <= _trips(earliest):
            self._chain.counts["tails that need other last periods (known issue H203)"] += 1
            return False
        flows = [*past.periods[problem.periods.start :], *self._chain.tail(self._area, self.roll)]
        if not _can_meet(problem, self._area, flows):
            return False
        # The old plan runs a unit through its new outage, after which it may still have to rest.
        first = PERIODS - len(problem.periods)
        rested = problem_of(system, past, past.offset + self.roll, first)
        if may_prepare and not _can_meet(rested, self._area, flows):
            self._chain.counts["tails that need an earlier stop (known issue H1752)"] += 1
            return False
        return True


def _trips(problem: Problem) -> set[tuple[str, int]]:
    units = problem.units.items()
    return {(name, problem.periods[unit.trip]) for name, unit in units if unit.trip is not None}


def _can_meet(problem: Problem, name: str, flows: Sequence[Period]) -> bool:
    """Whether an area has a plan for the schedule's flows, without any shortage."""
    area = problem.system.areas[name]
    demand_mw = list(area.demand_mw)
    for label, each in problem.ties.items():
        if outward := each.tie.outward(name):
            for period, scheduled in zip(problem.periods, flows, strict=True):
                mw = scheduled.flow_mw(label)
                demand_mw[period] += outward * mw + abs(mw) * each.tie.loss_factor / 2
    alone = replace(area, demand_mw=tuple(demand_mw), prices_shortage=False)
    island = Problem(
        replace(problem.system, areas={name: alone}, position_mw=None),
        problem.periods,
        units={label: each for label, each in problem.units.items() if each.unit.area == name},
        ties={},
        stores={label: each for label, each in problem.stores.items() if each.store.area == name},
    )
    return cheapest(island) is not None
