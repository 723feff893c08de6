"""An area's benefit as a picture."""

from collections.abc import Sequence
from datetime import timedelta, tzinfo
from itertools import accumulate, groupby

import matplotlib.pyplot as plt
from matplotlib.dates import AutoDateLocator, ConciseDateFormatter, date2num
from matplotlib.figure import Figure

from tieline.area.explain.benefit import Entry


def plot_benefit(area: str, entries: Sequence[Entry], zone: tzinfo) -> Figure:
    figure, (above, below) = plt.subplots(
        2, sharex=True, figsize=(9, 5.5), height_ratios=(3, 2), layout="constrained"
    )
    edges = date2num([entries[0].start, *(entry.end for entry in entries)])  # type: ignore[no-untyped-call]
    for label, colour, width, amounts in (
        ("Gain", "tab:green", 2.4, [entry.gain for entry in entries]),
        ("Cost saved", "tab:blue", 1.2, [entry.baseline_cost - entry.cost for entry in entries]),
        ("Extra income", "tab:orange", 1.2, [entry.extra_income for entry in entries]),
    ):
        counted = (0 if e.apart else amount for e, amount in zip(entries, amounts, strict=True))
        above.plot(edges, [0, *accumulate(counted)], label=label, color=colour, linewidth=width)
    above.set_title(f"{area} against its baseline", parse_math=False)
    above.set_ylabel("Money so far")
    above.yaxis.set_major_formatter("{x:,.0f}")
    mw = [e.extra_export_mwh / ((e.end - e.start) / timedelta(hours=1)) for e in entries]
    below.stairs(mw, edges, fill=True, color="tab:gray")
    below.set(ylabel="Extra net export (MW)", xlabel=str(zone))
    below.xaxis.set_major_locator(locator := AutoDateLocator(zone))  # type: ignore[no-untyped-call]
    below.xaxis.set_major_formatter(ConciseDateFormatter(locator, zone))  # type: ignore[no-untyped-call]
    runs = groupby(range(len(entries)), lambda k: bool(entries[k].apart))
    apart = [[*places] for is_apart, places in runs if is_apart]
    for axes in (above, below):
        axes.axhline(0, color="black", linewidth=0.6)
        axes.grid(alpha=0.25)
        axes.set_xlim(edges[0], edges[-1])
        for own in apart:
            name = "Not counted" if own is apart[0] else None
            axes.axvspan(edges[own[0]], edges[own[-1] + 1], color="black", alpha=0.08, label=name)
    above.legend(frameon=False)
    return figure
