"""A run round by round, as a solver's iteration log has it."""

from __future__ import annotations

from dataclasses import astuple, dataclass, fields
from typing import TYPE_CHECKING, Self

from tieline.v1.coordinator_pb2 import GetTraceResponse, Progress

if TYPE_CHECKING:
    from matplotlib.figure import Figure
    from pandas import DataFrame


@dataclass(frozen=True)
class Round:
    """Where a run stood when a round ended. docs/command-line.md explains each field."""

    round: int
    branch: int
    seconds: float
    stage: str
    task: str | None
    mismatch_mw: float
    primal_residual: float | None
    dual_residual: float | None
    gap_bound: float | None
    net_penalty: float | None
    tie_penalty: float | None
    waited_for: str | None

    @classmethod
    def from_message(cls, sample: Progress.Sample) -> Self:
        # A run has neither residuals nor penalties until it knows some prices.
        priced = bool(sample.net_weight or sample.tie_weight)
        return cls(
            round=sample.round,
            branch=sample.branch,
            seconds=round(sample.elapsed_s, 3),
            stage=Progress.Stage.Name(sample.stage).removeprefix("STAGE_").lower(),
            task=sample.task or None,
            mismatch_mw=_plain(sample.mismatch_mw),
            primal_residual=_plain(sample.primal_residual) if priced else None,
            dual_residual=_plain(sample.dual_residual) if priced else None,
            gap_bound=_plain(sample.gap_bound) if sample.HasField("gap_bound") else None,
            net_penalty=_plain(sample.net_weight) if priced else None,
            tie_penalty=_plain(sample.tie_weight) if priced else None,
            waited_for=sample.waited_for or None,
        )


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
        from tieline.api.trace_plot import plot_rounds

        return plot_rounds(self.rounds, self.run, against_time=against_time)


def _plain(single: float) -> float:
    """Drops the digits that a number of single precision never had."""
    return float(f"{single:.7g}")
