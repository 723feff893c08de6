"""Draws how the areas of a rehearsed run came to agree."""

from itertools import groupby
from pathlib import Path

from matplotlib.figure import Figure

from bench.rehearsal import Moment

PROMISED_MW = 0.5
LEAST_MW = 1e-3  # a logarithmic axis has no zero
COLOURS = {"price": "#0072b2", "commit": "#e69f00", "settle": "#009e73", "confirm": "#cc79a7"}


def plot(history: list[Moment], slow_areas: list[str], path: Path) -> None:
    """Plot the mismatch after each round: against time if some areas are slow, else by round."""

    def position(moment: Moment) -> float:
        return moment.seconds if slow_areas else moment.round

    figure = Figure(figsize=(7, 3.4), layout="constrained")
    axes = figure.subplots()
    ends = [list(answers)[-1] for _, answers in groupby(history, lambda moment: moment.round)]
    for stage, colour in COLOURS.items():
        rounds = [moment for moment in ends if moment.stage == stage]
        mismatches_mw = [max(moment.mismatch_mw, LEAST_MW) for moment in rounds]
        axes.plot([*map(position, rounds)], mismatches_mw, "o", ms=3, color=colour, label=stage)
    axes.axhline(PROMISED_MW, color="grey", lw=0.8, ls="--", label=f"{PROMISED_MW} MW")
    if answers_s := [moment.seconds for moment in history if moment.area in slow_areas]:
        axes.plot(answers_s, [LEAST_MW] * len(answers_s), "k|", label="a slow area answers")
    axes.set(yscale="log", ylabel="Widest mismatch on a tie (MW)")
    axes.set(xlabel="Seconds" if slow_areas else "Round")
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside upper center", ncols=6, frameon=False, handletextpad=0.2)
    figure.savefig(path, dpi=110)
