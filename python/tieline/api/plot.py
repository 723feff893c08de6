"""A schedule as a picture."""

import matplotlib.pyplot as plt
from matplotlib.figure import Figure

from tieline.api.schedule_data import ScheduleData

_MOST_NAMED_AREAS = 20  # as many as there are colours


def plot_schedule(schedule: ScheduleData) -> Figure:
    with plt.rc_context({"date.converter": "concise"}):
        return _draw(schedule)


def _draw(schedule: ScheduleData) -> Figure:
    figure, (above, below) = plt.subplots(
        2, sharex=True, figsize=(9, 5.5), height_ratios=(3, 2), layout="constrained"
    )
    edges = [schedule.time_of(k) if schedule.start else k for k in range(schedule.periods + 1)]
    colours = plt.colormaps["tab10" if len(schedule.areas) <= 10 else "tab20"]
    for index, (area, mw) in enumerate(schedule.net_exports.items()):
        colour = colours(index % colours.N)
        above.stairs(mw, edges, baseline=None, label=area, color=colour, linewidth=1.8)
    above.axhline(0, color="black", linewidth=0.6)
    above.set(title=schedule.name.capitalize(), ylabel="Net export (MW)")

    for prices in schedule.prices_per_mwh.values():
        below.stairs(prices, edges, baseline=None, color="dimgray", alpha=0.6, linewidth=1.2)
    below.set(ylabel="Each tie's price per MWh", xlabel="UTC" if schedule.start else "Period")
    for axes in (above, below):
        axes.grid(alpha=0.25)
        axes.set_xlim(edges[0], edges[-1])
        if schedule.from_period:
            kept = edges[0], edges[schedule.from_period]
            axes.axvspan(*kept, color="black", alpha=0.06, label="kept as it was")
    if len(schedule.areas) <= _MOST_NAMED_AREAS:
        figure.legend(*above.get_legend_handles_labels(), loc="outside right upper", frameon=False)
    return figure
