"""An area's change from one plan to another, in the middle of a horizon."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol, runtime_checkable


class Switch(NamedTuple):
    """Some series, which have the new plan's values in these periods and the old one's before."""

    periods: range
    series: Mapping[str, list[float]]
    # For each: the new plan's value in the period before those, and the old one's in their first.
    unfollowed: Mapping[str, list[float]]

    def carry(self, name: str, least: float, most: float, *, is_opening: bool = False) -> None:
        """Have a total go on from its true value by the new plan's changes, within its range.

        It is counted as a period ends, unless it `is_opening`.
        """
        if name not in self.unfollowed:
            return
        row, (planned, opening) = self.series[name], self.unfollowed[name]
        if is_opening:
            planned, row[self.periods[0]] = row[self.periods[0]], opening
        for period in self.periods[is_opening:]:
            change, planned = row[period] - planned, row[period]
            row[period] = float(min(max(row[period - 1] + change, least), most))
            if is_opening:  # A run that opens here adds that change itself.
                row[period - 1] = row[period] - change


@runtime_checkable
class FollowsSwitches(Protocol):
    """An own solver that knows which of its series accumulate."""

    def follow(self, switch: Switch) -> None: ...
