"""A unit's or a store's real plans, beside those of a baseline."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Generic

from tieline.area.explain.term import Term
from tieline.area.model.eras import Eras
from tieline.area.model.plan import Initial, Plan
from tieline.area.model.replay import Facts, Missed, Rules, replay
from tieline.area.model.track import S, Track
from tieline.study.outages import Span

_Continued = Callable[[Track[S], str, Initial, Plan | None, int], Track[S]]


@dataclass(frozen=True)
class Step:
    """From one term to the next."""

    real: Plan  # The two plans of the earlier,
    own: Plan
    until: int  # and its end.
    term: Term

    @property
    def first(self) -> int:
        return self.term.periods.start

    @property
    def shift(self) -> int:
        return self.until - self.first

    @cached_property
    def units(self) -> set[str]:
        return {*self.term.units}

    @cached_property
    def stores(self) -> dict[str, str]:
        """By their names in plans."""
        return {key: name for name, key in self.term.stores.items()}


@dataclass
class Pair(Generic[S]):
    """The two tracks, and what they share."""

    real: Track[S]
    own: Track[S]
    eras: Eras[Any]
    outages: Sequence[Span] = field(default_factory=list)

    @classmethod
    def beginning(cls, period: int, state: S, eras: Eras[Any]) -> "Pair[S]":
        return cls(track := Track(period, period, state, state), track, eras)

    def catch_up(self, key: str, step: Step, continued: _Continued[S]) -> None:
        def on(track: Track[S], plan: Plan) -> Track[S]:
            assert plan.initial
            return continued(track, key, plan.initial, plan, step.until).seen_later(step.shift)

        self.real, self.own = on(self.real, step.real), on(self.own, step.own)
        self.eras = self.eras.seen_later(step.shift)

    def learn(self, todays: Eras[Any], first: int) -> None:
        """Once it has caught up, or if the horizon has not rolled."""
        self.eras = self.eras.since(self.real.period).then(todays, first)

    def hear(self, name: str, step: Step) -> bool:
        """Takes the term's outages. Says whether any, now or before, is of the last horizon."""
        brief, shift = step.term.brief, step.shift
        earlier = [
            each._replace(begins=each.begins - shift, ends=each.ends - shift)
            for each in self.outages
        ]
        # A gateway drops the older ones, about which nothing more can be stated.
        settled = [each for each in earlier if each.ends <= -brief.periods]
        self.outages = settled + step.term.file.events.spans(name, brief, 0, -brief.periods)
        return max(len(earlier), len(self.outages)) > len(settled)

    def opening(
        self,
        first: int,
        began: S | None,
        rules: Rules[S],
        corrected: Callable[[S, S, S], S],
        missed: tuple[Sequence[Missed], Sequence[Missed]] = ((), ()),
    ) -> S | None:
        """The baseline's, unless its plans lead there. The real run has recorded how it `began`."""
        expected, planned, _ = replay(self.real, Facts((), self.outages, missed[0]), rules, first)
        own, as_planned, _ = replay(self.own, Facts((), self.outages, missed[1]), rules, first)
        real = planned if began is None else began
        if not rules.is_same(real, expected):
            own = corrected(own, expected, real)
            self.real, self.own = Track(first, first, real, real), Track(first, first, own, own)
        return None if rules.is_same(own, as_planned) else own
