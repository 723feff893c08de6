"""A schedule as the client returns it: its data, and the forms in which it can be shown."""

from __future__ import annotations

from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from tieline.api.schedule_data import ScheduleData
from tieline.common.named_code import import_without_settings

if TYPE_CHECKING:
    from matplotlib.figure import Figure


@dataclass(frozen=True, repr=False)
class Schedule(ScheduleData):
    """The agreed flows and their prices, which can be plotted and exported."""

    # For a day: the whole version or what-if as of which it was read.
    as_of: Schedule | None = field(default=None, compare=False)

    def plot(self) -> Figure:
        """Each area's net export, and the border prices."""
        import_without_settings("matplotlib")
        from tieline.api.plot import plot_schedule

        return plot_schedule(self)

    def to_csv(self) -> str:
        from tieline.api.exports.tables import schedule_csv

        return schedule_csv(self)

    def limits_to_csv(self) -> str:
        """The shared limits' shadow prices."""
        from tieline.api.exports.tables import limits_csv

        return limits_csv(self)

    def to_market_document(self, area: str, codes: Path | str | None = None) -> str:
        """One area's IEC 62325-451-2 document. Without a file of EICs, names stand in for them."""
        from tieline.api.exports.codes import Codes, RegisteredCodes
        from tieline.api.exports.market_document import market_document

        return market_document(self, area, RegisteredCodes(Path(codes)) if codes else Codes())
