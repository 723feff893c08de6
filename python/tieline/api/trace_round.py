"""One line of a run's trace."""

from dataclasses import dataclass
from typing import Self

from tieline.v1.coordinator_pb2 import Progress


@dataclass(frozen=True)
class Round:
    """Where a run stood when a round ended. `tieline trace --help` explains each field."""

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


def _plain(single: float) -> float:
    """Drops the digits that a number of single precision never had."""
    return float(f"{single:.7g}")
