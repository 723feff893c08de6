"""The order of a holder's keys, from what their certificates say.

A grant follows those that it knew of. Clocks decide only between the others. No grant takes its
time from another, so a wrong clock does not outlast the grant that it dated.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

_MOST_LATER = 16  # Each that is named takes room in a certificate.


@dataclass(frozen=True)
class Granted:
    """When a key was granted by the signer's clock, and the times of grants that it replaced."""

    at_us: int
    after_us: tuple[int, ...] = ()


def following(known: Sequence[Granted], now_us: int) -> Granted:
    """A grant after those, of which the last is the newest.

    It names that one, and the latest of those that the clock alone would not put before it.
    """
    times = {at for each in known for at in (each.at_us, *each.after_us)}
    while now_us in times:  # Its time also identifies a grant.
        now_us += 1
    later = sorted(at for at in times if at > now_us)
    named = {*later[-_MOST_LATER:], *(each.at_us for each in known[-1:])}
    return Granted(now_us, tuple(sorted(named)))


def in_order(grants: Iterable[Granted]) -> list[int]:
    """Their times, oldest first. The newest is the latest that no other has replaced."""
    left, order = set(grants), []
    while left:
        times = {each.at_us for each in left}
        replaced = {at for each in left for at in each.after_us}
        # Copies may have ordered the keys of an earlier release differently, which makes a circle.
        order.append(newest := max(times - replaced or times))
        left = {each for each in left if each.at_us != newest}
    return order[::-1]
