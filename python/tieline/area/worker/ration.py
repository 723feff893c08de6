"""What a background solver is due of a machine whose processors are all busy.

At idle priority it gets next to nothing there. One that starves is therefore replaced by one at the
foreground's priority, which its worker pauses whenever it has had its ration.
"""

import math
from typing import NamedTuple

# The part of the processors that all background solvers together are due while any worker solves
# for a publishing run, which they then slow by at most a twelfth, and at other times.
_BESIDE_PUBLISHING, _OTHERWISE = 1 / 13, 1 / 2
# No solver is due more of a processor than this. It shares one with a replica now and then.
_MOST_DUE = 1 / 2
# A solver starves if it gets less than half of its due while it wants a processor for so long.
# A short publishing run must not cost the what-ifs their warm solvers.
STARVED_AFTER_S = 5.0
# So many seconds' ration can be saved up, which lets a short call run without a pause.
_SAVED_S = 2.0
# Far more than a solver can overdraw between two looks. A program that ends during a look is
# counted twice, which would otherwise cost minutes of pause.
_MOST_OWED_S = 0.5
# A gateway's time slice of a second takes the place of the ration, until so long after its end.
_SLICE_LASTS_FOR_S = 12.0
# A ration then begins with a debt of one look, which takes about so long to repay.
_REPAYING_S = 0.7
# Solvers are paused so long before a slice ends, since the publishing run goes on at once.
HAND_BACK_S = 0.01


class Demand(NamedTuple):
    """Who wants the machine's processors."""

    processors: int
    publishing: bool
    background_solvers: int
    # Since the end of the last time slice on the machine, and negative during one.
    since_slice_s: float = math.inf
    # Whether as many workers solve for publishing runs as there are processors.
    crowded: bool = False
    # Whether a lull in the publishing runs has taken the place of the ration: see Lull.
    after_lull: bool = False

    def slice_left_s(self) -> float:
        """For how long background solvers may still use the present time slice, if any."""
        return max(0.0, -self.since_slice_s - HAND_BACK_S)

    def due(self) -> float:
        """To each background solver, in processors."""
        part = _BESIDE_PUBLISHING if self.publishing else _OTHERWISE
        return min(_MOST_DUE, part * self.processors / max(1, self.background_solvers))

    def due_at_once(self) -> float:
        """A solver that is paused between time slices must get all that it is due in them."""
        if self.crowded and self.slice_left_s():
            return min(1, self.processors / max(1, self.background_solvers))
        return self.due()


class Lull:
    """A second in which nobody solves for a publishing run counts as a time slice.

    Otherwise a run would pay for a ration in its first twelve seconds, and then for the slice that
    what-ifs have earned in them. A shorter lull counts for less, or many would starve what-ifs.
    """

    def __init__(self) -> None:
        self._counted_at_s: float | None = None
        self._lasts_for_s = 0.0

    def count(self, at_s: float, publishing: bool) -> None:
        passed_s = 0.0 if self._counted_at_s is None else at_s - self._counted_at_s
        self._counted_at_s = at_s
        lasts_for_s = self._lasts_for_s + passed_s * (-1 if publishing else _SLICE_LASTS_FOR_S)
        self._lasts_for_s = min(max(0.0, lasts_for_s), _SLICE_LASTS_FOR_S + _REPAYING_S)

    def lasts(self) -> bool:
        return self._lasts_for_s > _REPAYING_S


class Use(NamedTuple):
    """A solver, with the programs that it has started, at one moment."""

    at_s: float
    used_s: float
    # The call for which it has or wants a processor, if any.
    runnable_for: object


class Ration:
    """One solver process's account."""

    def __init__(self) -> None:
        self._last: Use | None = None
        self._credit_s = 0.0
        self._wanted_s = self._shortfall_s = 0.0
        self.starves = False

    def count(self, use: Use, demand: Demand) -> None:
        last, self._last = self._last or use, use
        passed_s, used_s = use.at_s - last.at_s, max(0.0, use.used_s - last.used_s)
        due = demand.due()
        credit_s = max(self._credit_s + due * passed_s - used_s, -_MOST_OWED_S)
        self._credit_s = min(credit_s, due * _SAVED_S) if demand.publishing else due * _SAVED_S
        if demand.publishing and (demand.after_lull or demand.since_slice_s < _SLICE_LASTS_FOR_S):
            # Afterwards it begins with the debt that it may leave unpaid at the next slice.
            self._credit_s = 0.0 if demand.slice_left_s() else -passed_s

        self._shortfall_s -= used_s
        # Between two calls it wanted nothing. Nor is a pause of the whole machine held against it.
        if use.runnable_for and use.runnable_for is last.runnable_for:
            wanted_s = min(passed_s, 1.0)
            self._wanted_s += wanted_s
            self._shortfall_s += demand.due_at_once() * wanted_s / 2
        if self._wanted_s >= STARVED_AFTER_S:
            self.starves = self._shortfall_s > 0
            self._wanted_s = self._shortfall_s = 0.0
        elif self._shortfall_s < -due * STARVED_AFTER_S / 2:  # It has had enough already.
            self._wanted_s = self._shortfall_s = 0.0

    def is_spent(self) -> bool:
        return self._credit_s < 0

    def is_exceeded_at_idle_priority(self, demand: Demand) -> bool:
        """Where Linux shares among sessions, even such a solver takes 4% from a foreground one.

        One that gets less than half of its due is left running, so that we can see it starve.
        """
        return demand.crowded and self.is_spent() and self._shortfall_s <= 0
