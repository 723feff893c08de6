"""A PSS/E RAW file's inventory. What pypowsybl would skip is restated in records that it reads."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

import numpy as np

from tieline.generate.grid_model.inventory import (
    FORMATS,
    Inventory,
    Link,
    Record,
    key,
    lines_of,
    repeated,
)
from tieline.generate.grid_model.model import Remarks, area_names
from tieline.study.errors import FieldError

_FIELD = re.compile(r"""/.*|'[^']*'|"[^"]*"|[^\s,'"/]+|(?<=,)\s*(?=,)""")
_SECTIONS = (
    *("system", "bus", "load", "shunt", "generator", "branch", "switch", "transformer", "area"),
    *("lcc", "vsc", "correction", "multi_terminal", "multi_section", "zone", "transfer", "owner"),
    *("facts", "switched_shunt", "gne", "induction"),
)
_ISOLATED = 4  # a bus's type


@dataclass
class _Line:
    number: int
    fields: list[str]  # as written, with their quotes
    is_changed: bool = False

    @property
    def where(self) -> str:
        return f"line {self.number}"

    def text(self, place: int, default: str = "") -> str:
        return "".join(self.fields[place : place + 1]).strip("'\" \t") or default

    def value(self, place: int, default: float = 0) -> float:
        try:
            if math.isfinite(value := float(self.text(place) or default)):
                return value
        except ValueError:
            pass
        raise FieldError(f"field {place + 1} is {self.text(place)!r}, and no number", self.where)

    def whole(self, place: int, default: int = 0) -> int:
        return int(self.value(place, default))

    def written(self) -> str:
        """pypowsybl reads only single quotes."""
        return ",".join(
            field.replace("'", " ").replace('"', "'") if field.startswith('"') else field
            for field in self.fields
        )

    def put(self, place: int, value: float) -> None:
        self.fields += [""] * (place + 1 - len(self.fields))
        self.fields[place], self.is_changed = str(value), True


def read_raw(name: str, content: bytes, remarks: Remarks) -> Inventory:
    lines = lines_of(content)
    file = _File(lines, remarks)
    file.read()
    for line in (line for section in file.sections.values() for line in section):
        if line.is_changed or '"' in lines[line.number - 1]:
            lines[line.number - 1] = line.written()
    for line in file.sections["switch"]:
        lines[line.number - 1] = ""
    for section, added in (each for each in file.added.items() if each[1]):
        end = file.ends[section] - 1
        lines[end] = "\n".join([*(line.written() for line in added), lines[end]])
    file.found.files[name] = "\n".join(lines).encode()
    return file.found


def _fields(text: str) -> list[str]:
    return [field.strip() for field in _FIELD.findall(text) if not field.startswith("/")]


class _File:
    def __init__(self, texts: list[str], remarks: Remarks) -> None:
        lines = [_Line(n, _fields(t)) for n, t in enumerate(texts, 1) if not t.startswith("@!")]
        version = lines[0].text(2).split(".")[0] if lines else ""
        if version not in ("32", "33", "35"):
            raise FieldError(f"cannot be read: {FORMATS}")
        self._is_35, self._remarks = version == "35", remarks
        self.found, self.ends = Inventory({}), dict[str, int]()
        self.sections = defaultdict[str, list[_Line]](list)
        self.added = defaultdict[str, list[_Line]](list)
        self._circuits: dict[tuple[object, ...], Record] = {}
        rest = (line for line in lines[3:] if line.fields)
        for name in (n for n in _SECTIONS if self._is_35 or n not in ("system", "switch")):
            for line in rest:
                if line.fields == ["Q"]:
                    return
                if line.fields == ["0"]:
                    self.ends[name] = line.number
                    break
                self.sections[name].append(line)
        if "facts" not in self.ends:  # Older tools write no Q, and none of the later sections.
            raise FieldError("ends without a Q before its last sections: it may have been cut off")

    def read(self) -> None:
        self._read_buses()
        self._refuse_what_has_no_flow()
        for line in self.sections["switch"]:
            rates = [line.text(4 + k, "0") for k in range(12)]
            ends, closed = [*line.fields[:2], f"'{line.text(2, '1')}'"], bool(line.whole(16, 1))
            law = ["0", line.text(3, "0.0001"), "0", "' '"]
            self._add("branch", line, [*ends, *law, *rates, *"0000", str(int(closed)), *"1011"])
        for line in self.sections["induction"]:
            name, mw = f"'M{line.text(1, '1')}'", line.text(13, "0")
            self._add("load", line, [line.text(0), name, line.text(2, "1"), *"11", mw, *"0000011"])
            self._remarks["Induction machines, as loads without their losses"].append(
                f"B{line.whole(0)}-LM{line.text(1, '1')}"
            )
        for first in (lines := iter(self.sections["multi_terminal"])):
            counts = [max(0, first.whole(place)) for place in (1, 2, 3)]
            self._read_multi_terminal(first, self._more(first, lines, sum(counts))[: counts[0]])
        for line in self.sections["load"] + self.added["load"]:
            self._read_load(line)
        for line in self.sections["generator"]:
            name, more = f"B{line.whole(0)}-G{line.text(1, '1')}", self._is_35
            is_on = self._is_on(name, line, 14 + more, (line, 0))
            self.found.add(
                Record(name, is_on, -line.value(2), line.value(16 + more, 9999), line.where)
            )
        for line in self.sections["branch"] + self.added["branch"]:
            self._read_branch(line)
        tables = dict(self._correction_tables())
        for first in (lines := iter(self.sections["transformer"])):
            self._read_transformer(
                first, self._more(first, lines, 3 + bool(first.whole(2))), tables
            )
        for first in (lines := iter(self.sections["lcc"])):
            self._add_link("TwoTerminalDc", first, self._more(first, lines, 2))
        for first in (lines := iter(self.sections["vsc"])):
            self._read_vsc(first, self._more(first, lines, 2))

    def _add(self, section: str, origin: _Line, fields: list[str]) -> None:
        self.added[section].append(_Line(origin.number, fields))

    def _more(self, first: _Line, lines: Iterator[_Line], count: int) -> list[_Line]:
        if len(more := [*islice(lines, count)]) < count:
            raise FieldError(f"begins a record that needs {count} more lines", first.where)
        return more

    def _read_buses(self) -> None:
        self._buses: dict[int, _Line] = {}
        for line in self.sections["bus"]:
            if (first := self._buses.setdefault(line.whole(0), line)) is not line:
                raise repeated(f"bus {line.whole(0)}", first.where, line.where)
        names = area_names({f"A{line.whole(0)}": line.text(4) for line in self.sections["area"]})
        areas = {f"B{number}": f"A{bus.whole(4, 1)}" for number, bus in self._buses.items()}
        if len(unnamed := {*areas.values()} - names.keys()) > 1 or names:
            names = area_names(names | {area: area for area in unnamed})
        self.found.labels["area"] = {bus: names[a] for bus, a in areas.items() if a in names}

    def _refuse_what_has_no_flow(self) -> None:
        """The file gives no law for these, and no flow to which they could be fixed."""
        devices = [(line, "a user-defined (GNE) device") for line in self.sections["gne"]]
        for line in self.sections["facts"]:
            if line.whole(2) and line.whole(3, 1):
                devices.append((line, "a series FACTS device"))
        for line, what in devices:
            reason = f"{line.text(0)} is {what}, which a study cannot have"
            raise FieldError(f"{reason}: replace it with branches, links or loads", line.where)

    def _is_on(self, name: str, line: _Line, status: int, *ends: tuple[_Line, int]) -> bool:
        """By its status and its buses', each of which is given as a line and a place in it."""
        if not line.whole(status, 1):
            return False
        for end, place in ends:
            if (bus := self._buses.get(end.whole(place))) is None:
                raise FieldError(f"bus {end.whole(place)} has no record", end.where)
            if bus.whole(3) == _ISOLATED:
                self._remarks["Equipment at isolated buses, taken out of service"].append(name)
                line.put(status, 0)
                return False
        return True

    def _read_load(self, line: _Line) -> None:
        if self._is_35 and line.whole(16) and (distributed_mw := line.value(14)):
            line.put(5, line.value(5) - distributed_mw)
            line.put(14, 0)
        name, mw = f"B{line.whole(0)}-L{line.text(1, '1')}", sum(map(line.value, (5, 7, 9)))
        self.found.add(Record(name, self._is_on(name, line, 2, (line, 0)), mw, where=line.where))

    def _add_circuit(self, kind: str, line: _Line, count: int, status: int) -> str:
        """Of a branch or a transformer, which begins with so many buses."""
        for place in (place for place in range(count) if line.whole(place) < 0):
            line.put(place, -line.whole(place))  # Older tools mark the metered end so.
        buses, circuit = (
            [bus for bus in map(line.whole, range(count)) if bus],
            line.text(count, "1"),
        )
        name, ends = "-".join([kind, *map(str, buses), circuit]), ((line, 0), (line, 1))
        # A third winding may be out of service, or at an isolated bus, by itself.
        is_on = bool(line.whole(status, 1)) if buses[2:] else self._is_on(name, line, status, *ends)
        record = Record(name, is_on, where=line.where)
        first = self._circuits.setdefault((kind, key(circuit), *sorted(buses)), record)
        if first is not record and (first.in_service or is_on):
            raise repeated(first.name, first.where, line.where)
        self.found.add(record)
        return key(name)

    def _read_ratings(self, name: str, leg: str, line: _Line, place: int) -> None:
        if line.value(place + 1) > line.value(place) > 0:
            self.found.emergency_factors[name, leg] = line.value(place + 1) / line.value(place)

    def _read_branch(self, line: _Line) -> None:
        name = self._add_circuit("L", line, 2, 23 if self._is_35 else 13)
        self._read_ratings(name, "", line, 6 + self._is_35)

    def _correction_tables(self) -> Iterator[tuple[int, list[tuple[float, complex]]]]:
        """Each table's points: a ratio or an angle, and its factor. A factor of 0 ends it."""
        width = 3 if self._is_35 else 2
        for first in (lines := iter(self.sections["correction"])):
            numbers = [first.value(k) for k in range(1, len(first.fields))]
            while self._is_35 and any(numbers[-2:]) and (line := next(lines, None)):
                numbers += map(line.value, range(len(line.fields)))
            rows = (numbers[k : k + width] for k in range(0, len(numbers), width))
            yield first.whole(0), [(row[0], complex(*row[1:])) for row in rows if any(row[1:])]

    def _read_transformer(
        self, first: _Line, more: list[_Line], tables: dict[int, list[tuple[float, complex]]]
    ) -> None:
        name = self._add_circuit("T", first, 3, 11)
        for k, leg in enumerate("123" if first.whole(2) else [""]):
            self._read_ratings(name, leg, winding := more[1 + k], 3)
            if not (table := winding.whole(23 if self._is_35 else 13)) or not first.whole(11, 1):
                continue
            if not (points := tables.get(table)):
                raise FieldError(f"impedance correction table {table} has no record", winding.where)
            if leg and self._is_35 and first.whole(21):
                reason = "corrects the impedances between buses (ZCOD 1): state the windings'"
                raise FieldError(reason, first.where)
            steps, factors = zip(*points, strict=True)
            is_by_angle = steps[0] < 0.5 or steps[-1] > 1.5  # as the format tells them apart
            step = winding.value(2) if is_by_angle else self._ratio(first, k, winding)
            self.found.impedance_factors[name, leg] = complex(np.interp(step, steps, factors))

    def _kv(self, line: _Line, place: int) -> float:
        bus = self._buses.get(line.whole(place))
        return (bus.value(2) if bus else 0) or 1

    def _ratio(self, first: _Line, place: int, winding: _Line) -> float:
        """Per unit of its bus's voltage. The record may have it in kV, or of the winding's."""
        kv = self._kv(first, place)
        unit_kv = {2: 1, 3: winding.value(1) or kv}.get(first.whole(4), kv)
        return winding.value(0, kv / unit_kv) * unit_kv / kv

    def _add_link(self, kind: str, first: _Line, ends: list[_Line]) -> str:
        name = f"{kind}-{first.text(0)}"
        is_on = self._is_on(name, first, 1, *((end, 0) for end in ends))
        self.found.add(Record(name, is_on, where=first.where))
        return key(name)

    def _read_multi_terminal(self, first: _Line, converters: list[_Line]) -> None:
        """Each converter is held at its set point. The one that holds a pole's voltage takes up
        the rest, without losses. To pypowsybl they are loads."""
        for sign, place in ((1, 5), (-1, 7)) if first.whole(4) else ():
            if not (pole := [each for each in converters if each.value(15, 1) * sign > 0]):
                continue
            if not (holder := next((c for c in pole if c.whole(0) == first.whole(place)), None)):
                raise FieldError(
                    f"{first.text(0)} has no converter that holds its voltage", first.where
                )
            per_unit = abs(holder.value(12)) / 1000 if first.whole(4) == 2 else 1  # of amperes
            taken_mw = [0 if each is holder else each.value(12) * per_unit for each in pole]
            for each, mw in zip(pole, taken_mw, strict=True):
                load, mw = f"DC{each.number}", -sum(taken_mw) if each is holder else mw
                self._add("load", each, [each.text(0), f"'{load}'", *"111", str(mw), *"0000011"])
                name = f"{first.text(0)}-{each.whole(0)}" + "-negative" * (sign < 0)
                self.found.converters[f"B{each.whole(0)}-L{load}"] = name

    def _read_vsc(self, first: _Line, ends: list[_Line]) -> None:
        """Its converters' losses are mostly constant, so their share is that at the capacity."""
        if not all(end.whole(1, 1) for end in ends):
            first.put(1, 0)
        name = self._add_link("VscDcTransmissionLine", first, ends)
        # One converter holds the DC voltage, and the other what it gives to its bus.
        setting = {end.whole(1): end.value(3) for end in ends[::-1]}
        dc_kv, set_mw = setting.get(1) or self._kv(ends[0], 0), setting.get(2, 0)
        stated = [end.value(8) for end in ends]
        stated += [math.sqrt(3) * self._kv(end, 0) * end.value(9) / 1000 for end in ends]
        capacity_mw = min((mw for mw in stated if mw > 0), default=None)
        mw = capacity_mw or abs(set_mw)
        one, other = (
            max(end.value(5) + end.value(6) * 1000 * mw / dc_kv, end.value(7)) / 1000 / (mw or 1)
            for end in ends
        )
        first_sends = (set_mw <= 0) == (ends[0].whole(1) == 2)
        self.found.links[name] = Link(capacity_mw, (one, other), first_sends)
        for end in (end for end in ends if end.value(5) / 1000 >= abs(set_mw)):
            end.put(5, 0)  # pypowsybl refuses a loss that is more than the flow.
