"""What a model's file states, read without pypowsybl, which drops and mislabels some of it."""

import re
from dataclasses import dataclass, field
from typing import NamedTuple

from tieline.study.errors import FieldError

FORMATS = (
    "it must be CGMES (a .zip or a folder, with the boundary set), UCTE-DEF (.uct) "
    "or PSS/E RAW of version 32, 33 or 35 (.raw), and not in UTF-16"
)


class Record(NamedTuple):
    """One piece of equipment."""

    name: str  # pypowsybl's identifier
    in_service: bool
    mw: float | None = None  # that it takes from its bus
    max_mw: float | None = None  # of a generator
    where: str = ""
    is_available: bool = True  # A unit that is only disconnected may start.


class Link(NamedTuple):
    capacity_mw: float | None
    loss_factors: tuple[float, float]  # each converter's, at the link's limit
    first_sends: bool


@dataclass
class Inventory:
    """Equipment is by its `key`, and one of three windings by that and its number."""

    files: dict[str, bytes]  # for pypowsybl, in a form of which it drops nothing
    records: dict[str, Record] = field(default_factory=dict)
    labels: dict[str, dict[str, str]] = field(default_factory=dict)  # by "area" or "country", node
    point_names: dict[str, str] = field(default_factory=dict)  # by a boundary point's identifier
    emergency_factors: dict[tuple[str, str], float] = field(default_factory=dict)
    impedance_factors: dict[tuple[str, str], complex] = field(default_factory=dict)
    links: dict[str, Link] = field(default_factory=dict)
    converters: dict[str, str] = field(default_factory=dict)  # names, by the loads that stand in

    def add(self, record: Record) -> None:
        """Some tools mean a second circuit by a repeated record, and others a correction."""
        first = self.records.setdefault(key(record.name), record)
        if first is not record and (first.in_service or record.in_service):
            raise repeated(record.name, first.where, record.where)


def lines_of(content: bytes) -> list[str]:
    """Names may be in any code page, and are only labels."""
    return re.split(r"\r\n?|\n", content.decode("utf-8-sig", errors="replace"))


def key(name: str) -> str:
    return name.replace(" ", "")


def repeated(name: str, first: str, second: str) -> FieldError:
    reason = f"repeats {name} of {first}: remove one, or give each its own identifier"
    return FieldError(reason, second)
