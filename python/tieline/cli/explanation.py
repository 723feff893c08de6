"""An explanation of one period, for a person."""

from collections.abc import Sequence
from itertools import groupby

from tieline.area.explain.facts import Binding, Change, Explanation
from tieline.cli import screen

_MOST_ROWS = 10
_MARGINAL = {
    "thermal": "its own cost",
    "reserve": "its cost, plus the reserve that it gives up",
    "renewable": "it is curtailed",
    "store": "the worth of its energy at other times",
    "component": "its worth at another time or bus",
    "shedding": "load is shed",
}

Row = Sequence[str]


def show(found: Explanation, title: str, since: int | None, *, in_full: bool) -> None:
    most = None if in_full else _MOST_ROWS
    time = f" ({found.start:%Y-%m-%dT%H:%MZ})" if found.start else ""
    print(f"{title}, period {found.period}{time}")
    if found.price is not None:
        print(
            f"One more MWh of demand would cost {_price(found.price)}, "
            f"and a MW of reserve for an hour {_price(found.reserve_price)}."
        )
    for note in found.notes:
        print(note)
    marginal = [
        (each.name, each.bus or "", _MARGINAL[each.kind], _mw(each.mw), _price(each.cost, ""))
        for each in found.marginal
    ]
    screen.show_figures(["marginal", "bus", "why"], ["MW", "cost"], _first(marginal, most))
    binding = _first([_binding(each) for each in found.binding], most)
    screen.show_figures(["binding limit", "where"], ["limit", "shadow price"], binding)
    _show_buses(found, most)
    _show_ties(found)
    if since:
        _show_changes(found.changes, since, most)


def _binding(limit: Binding) -> Row:
    where = {"shared": "shared limit", "row": "row", "equation": "equation"}.get(limit.kind)
    loss = f", after the loss of {limit.after_loss_of}" if limit.after_loss_of else ""
    where = where or f"{limit.from_bus} to {limit.to_bus}{loss}"
    return limit.name, where, _mw(limit.limit_mw), _price(limit.shadow_price)


def _show_buses(found: Explanation, most: int | None) -> None:
    ranked = sorted(found.bus_prices.items(), key=lambda item: -item[1])
    rows = [(bus, _price(price)) for bus, price in ranked]
    if most and len({price for _, price in rows}) == 1:
        print("All the buses have the same price.")
        return
    if most and len(rows) > most:
        rows[most // 2 : -most // 2] = [(f"({len(rows) - most} more)", "")]
    screen.show_figures(["bus"], ["price"], rows)


def _show_ties(found: Explanation) -> None:
    rows = [
        (
            *(tie.tie, tie.neighbour, tie.held_by or "", _mw(tie.export_mw)),
            *map(_price, (tie.price, tie.neighbours_price, tie.congestion_income)),
        )
        for tie in found.ties
    ]
    figures = ["export MW", "your price", "their price", "congestion income"]
    screen.show_figures(["tie", "neighbour", "held by"], figures, rows)


def _show_changes(changes: list[Change] | None, since: int, most: int | None) -> None:
    if changes is None:
        print(f"Version {since} does not cover this period.")
    elif not changes:
        print(f"Nothing has changed since version {since}.")
    rows: list[Row] = []
    for _, of_kind in groupby(changes or (), lambda change: change.kind):
        rows += _first([_change(change) for change in of_kind], most)
    screen.show_figures([f"since version {since}", ""], ["was", "is", "change"], rows)


def _change(change: Change) -> Row:
    if change.kind == "outage":
        return change.name, "out of service" if change.after else "back in service", "", "", ""
    text, rise = _price if change.kind == "price" else _mw, change.after - change.before
    figures = text(change.before), text(change.after), "+" * (rise > 0) + text(rise)
    return change.name, change.note or change.kind, *figures


def _first(rows: Sequence[Row], most: int | None) -> list[Row]:
    more = len(rows) - (most or len(rows))
    return [*rows[:most], *[(f"({more} more)",)] * (more > 0)]


def _mw(mw: float | None) -> str:
    return "" if mw is None else f"{mw:z,.1f}"


def _price(price: float | None, unknown: str = "unknown") -> str:
    if price is None:
        return unknown
    return f"{price:z,.2f}" if abs(price) >= 1 else f"{price:.3g}"
