"""A run's trace as a picture."""

from __future__ import annotations

from collections.abc import Sequence
from operator import attrgetter
from typing import TYPE_CHECKING

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure

if TYPE_CHECKING:
    from tieline.api.trace_round import Round

_PROMISED_MW = 0.5
_LEAST_MW = 1e-3  # a logarithmic axis has no zero
_PANELS = {
    "Residuals and gap": ("primal_residual", "dual_residual", "gap_bound"),
    "Penalties": ("net_penalty", "tie_penalty"),
}


def plot_rounds(rounds: Sequence[Round], title: str, *, against_time: bool) -> Figure:
    """The mismatch, coloured by stage, and below it whatever else the rounds have."""
    position = attrgetter("seconds" if against_time else "round")
    panels = {
        label: known
        for label, names in _PANELS.items()
        if (known := [name for name in names if any(getattr(r, name) for r in rounds)])
    }
    rows = len(panels) + 2
    figure, (top, *middle, bottom) = plt.subplots(
        rows, sharex=True, figsize=(9, 2.2 * rows), layout="constrained"
    )
    for stage in dict.fromkeys(r.stage for r in rounds):
        points = [(position(r), max(r.mismatch_mw, _LEAST_MW)) for r in rounds if r.stage == stage]
        _dots(top, points, stage)
    top.axhline(_PROMISED_MW, color="grey", lw=0.8, ls="--", label=f"{_PROMISED_MW} MW")
    top.set(title=title, ylabel="Widest mismatch (MW)")
    for axes, (label, names) in zip(middle, panels.items(), strict=True):
        for name in names:
            points = [(position(r), value) for r in rounds if (value := getattr(r, name))]
            _dots(axes, points, name.replace("_", " "))
        axes.set(ylabel=label)
    for axes in (top, *middle):
        axes.set(yscale="log")
        axes.grid(alpha=0.25)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    named = sorted((r.waited_for, position(r)) for r in rounds if r.waited_for)
    bottom.plot([x for _, x in named], [area for area, _ in named], "k|")
    bottom.set(ylabel="Waited for", xlabel="Seconds" if against_time else "Round")
    bottom.tick_params(axis="y", labelsize="x-small")
    return figure


def _dots(axes: Axes, points: Sequence[tuple[float, float]], label: str) -> None:
    axes.plot(*zip(*points, strict=True), "o", ms=3, label=label)
