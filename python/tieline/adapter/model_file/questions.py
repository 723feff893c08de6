"""What the area's file must still state, with the lines to add."""

import json
from collections.abc import Iterator, Mapping, Sequence

from tieline.adapter.model_file.carried import Carried
from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.objective import possible_totals, stated_totals
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.study.statements import Question

_MOST_LINES = 12


def questions(
    file: ModelFile, shape: Shape, levels: Mapping[str, Level], carried: Carried, *, has_times: bool
) -> Iterator[Question]:
    if file.totals is None and (totals := possible_totals(shape)):
        lines = [f"{json.dumps(name)}: {json.dumps(row)}" for name, row in totals.items()]
        advice = (
            "is missing, and a variable with a cost has no period. List each that is only a sum of "
            f"costs, with its row, as in {_key('totals', lines)}. Leave out any other, such as a "
            'priced slack, and write "totals": {} if none is left'
        )
        yield Question("totals", advice)
    if has_times and file.stores is None:
        advice = (
            "is missing, and a study with times needs to know which series are levels. Add "
            '"stores": {"NAME_{t}": {"mwh": 1}}, with the MWh that a unit gives, or "stores": {}'
        )
        yield Question("stores", advice)
    for name, level in levels.items():
        fields = [*level.doubts(), *(_ends(file, shape, level, carried) if has_times else ())]
        if fields:
            lines = [f'"{field}": {value}' for field, value in fields]
            advice = f"needs more than its name. In `stores`, write {_key(name, lines)}"
            if any(field.endswith("inflow") for field, _ in fields):
                advice += ". Or give the level at that end a variable, and state it in a constraint"
            yield Question(f"stores.{name}", advice)
    if has_times:
        yield from _openings(file, shape, levels, carried)


def _ends(
    file: ModelFile, shape: Shape, level: Level, carried: Carried
) -> Iterator[tuple[str, str]]:
    """The next day goes on from the last level, and a constant has it together with an inflow."""
    if level.name in carried.as_stated:
        return
    if not (file.start or carried.is_opened(level) or _beside(shape, level, carried.unlisted())):
        yield "first_inflow", "INFLOW_OF_THE_FIRST_PERIOD"
    if shape.numbers[-1] not in level.ends and (not file.start or carried.is_opened(level)):
        yield "last_inflow", "INFLOW_OF_THE_LAST_PERIOD"


def _openings(
    file: ModelFile, shape: Shape, levels: Mapping[str, Level], carried: Carried
) -> Iterator[Question]:
    totals = possible_totals(shape) if file.totals is None else stated_totals(file.totals, shape)
    unlisted = [v for v in carried.unlisted() if shape.named.variables[v] not in totals]
    if file.start:  # It states its own beginning, but may leave a store's to the published plan.
        free = [variable for variable in unlisted if not shape.is_fixed[variable]]
        stores = (level for level in levels.values() if not carried.is_opened(level))
        unlisted = [variable for level in stores for variable in _beside(shape, level, free)]
    if unlisted:
        advice = (
            "must list each variable that has no period, since it may stand for an earlier value. "
            f"Add {_key('carried', [*dict.fromkeys(map(carried.line_for, unlisted))])}. RULE is "
            'what the series does without a plan: "stays", "zero" or {"moves_by": RAMP}. '
            'If its own value holds every day, write "as_stated" in place of the object'
        )
        yield Question("carried", advice)
    if not file.start and (series := [*carried.unopened()]):
        lines = [f'{json.dumps(name)}: "as_stated"' for name in series]
        advice = (
            f"the rows reach back to {_listed(series)}, but no variable has that before the first "
            "period, so each day would begin as the first does. Add such variables, fix them by "
            "constraints, and list them. If every day does begin alike, add "
            + _key("carried", lines)
        )
        yield Question("carried", advice)
    for variable, opening in () if file.start else carried.openings.items():
        if opening.lag > len(shape.numbers):
            advice = (
                f"reaches back {opening.lag} periods, but a new day is given only one horizon of "
                "its past: give the file a `start`"
            )
            yield Question(f"carried.{shape.named.variables[variable]}", advice)
            break


def _beside(shape: Shape, level: Level, variables: list[int]) -> list[int]:
    """Those that are in the store's first balance."""
    return sorted({v for row in level.first_balances() for v in shape.terms(row)} & {*variables})


def _key(name: str, lines: Sequence[str]) -> str:
    return f"{json.dumps(name)}: {{{_listed(lines)}}}"


def _listed(items: Sequence[str]) -> str:
    more = len(items) - _MOST_LINES
    return ", ".join(items[:_MOST_LINES]) + f", and {more} more" * (more > 0)
