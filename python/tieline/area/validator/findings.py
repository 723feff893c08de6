"""Violations, and the collecting of them."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from tieline.common.arrays import Bools, Floats

TOLERANCE_MW = 0.005  # on every limit and balance


@dataclass(frozen=True)
class Violation:
    """One rule that one item breaks."""

    rule: str
    where: str
    period: int | None  # the first at fault
    message: str

    def __str__(self) -> str:
        period = "" if self.period is None else f", period {self.period}"
        return f"{self.where}{period}: {self.message}"


@dataclass
class Findings:
    """Collects violations. Tables are [item, period], and count from `from_period` on."""

    owner: str
    from_period: int
    violations: list[Violation] = field(default_factory=list)

    def add(self, rule: str, item: str, message: str, period: int | None = None) -> None:
        where = f"{self.owner}/{item}" if item else self.owner
        self.violations.append(Violation(rule, where, period, message))

    def forbid(self, rule: str, items: Sequence[str], faulty: Bools, message: str) -> None:
        for item, _, period in self._first_faults(items, faulty):
            self.add(rule, item, message, period)

    def limit(
        self, rule: str, items: Sequence[str], excess_mw: Floats, message: str, unit: str = "MW"
    ) -> None:
        """Require `excess_mw` to be at most zero, within the tolerance."""
        excess_mw = np.atleast_2d(excess_mw)
        for item, row, period in self._first_faults(items, excess_mw > TOLERANCE_MW):
            self.add(rule, item, f"{message} by {excess_mw[row, period]:.4f} {unit}", period)

    def _first_faults(self, items: Sequence[str], faulty: Bools) -> list[tuple[str, int, int]]:
        judged = np.atleast_2d(faulty)[:, self.from_period :]
        rows = np.flatnonzero(judged.any(axis=1)).tolist()
        return [(items[row], row, self.from_period + int(judged[row].argmax())) for row in rows]
