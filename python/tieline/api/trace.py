"""A run round by round, as a solver's iteration log has it."""

from __future__ import annotations

from dataclasses import astuple, dataclass, fields
from typing import TYPE_CHECKING, Self

from tieline.api.trace_round import Round
from tieline.common.named_code import import_without_settings
from tieline.v1.coordinator_pb2 import GetTraceResponse

if TYPE_CHECKING:
    from matplotlib.figure import Figure
    from pandas import DataFrame


@dataclass(frozen=True)
class Trace:
    """The rounds that a run has finished, in the order in which they ended."""

    run: str
    rounds: tuple[Round, ...]
    thinned: bool = False  # some rounds are missing
    redacted: bool = False  # it was read with an area's keys

    @classmethod
    def from_message(cls, message: GetTraceResponse) -> Self:
        rounds = tuple(map(Round.from_message, message.samples))
        return cls(message.run.id, rounds, message.thinned, message.redacted)

    @property
    def table(self) -> DataFrame:
        """A row for each round, and a column for each of its fields."""
        from pandas import DataFrame

        return DataFrame(map(astuple, self.rounds), columns=[field.name for field in fields(Round)])

    def plot(self, *, against_time: bool = False) -> Figure:
        import_without_settings("matplotlib")
        from tieline.api.trace_plot import plot_rounds

        return plot_rounds(self.rounds, self.run, against_time=against_time)
