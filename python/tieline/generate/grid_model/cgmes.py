"""The inventory of a CGMES model's files."""

import io
import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from functools import cache
from pathlib import PurePosixPath
from typing import NamedTuple
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from tieline.generate.grid_model.inventory import Inventory, Record
from tieline.generate.grid_model.model import Remarks
from tieline.study.errors import FieldError

_RDF = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}"
_BRANCHES = "ACLineSegment", "SeriesCompensator", "EquivalentBranch", "PowerTransformer"
_SWITCHES = "Switch", "Breaker", "Disconnector", "LoadBreakSwitch", "Jumper"
_CONVERTERS = "CsConverter", "VsConverter"
# With the field that says what each takes from its bus.
_INJECTIONS = {
    **dict.fromkeys(
        ("EnergyConsumer", "ConformLoad", "NonConformLoad", "StationSupply"), "EnergyConsumer.p"
    ),
    **dict.fromkeys(("SynchronousMachine", "AsynchronousMachine"), "RotatingMachine.p"),
    "EnergySource": "EnergySource.activePower",
    "ExternalNetworkInjection": "ExternalNetworkInjection.p",
    "EquivalentInjection": "EquivalentInjection.p",
    "PowerElectronicsConnection": "PowerElectronicsConnection.p",
}
_EQUIPMENT = {*_BRANCHES, *_SWITCHES, *_CONVERTERS, *_INJECTIONS}
_KINDS = {*_EQUIPMENT, "Equipment", "Terminal", "TopologicalNode"}
_NODES = "Terminal.ConnectivityNode", "Terminal.TopologicalNode"
_STATES = "ACDCTerminal.connected", "Equipment.inService"
_FIELDS = {
    *(*_NODES, *_STATES, *_INJECTIONS.values(), "Terminal.ConductingEquipment"),
    *("IdentifiedObject.name", "Model.scenarioTime", "Model.profile"),
}
# pypowsybl drops a whole link that has a smoothing reactor, but reads one with a switch.
_SERIES_DEVICE = re.compile(rb":DCSeriesDevice(?=[\s>])")
# A terminal's identifier, and all up to its state.
_TERMINAL = re.compile(
    rb"""(:(?:ACDC)?Terminal\s[^>]*?["']([^"']*)["']"""
    rb"(?:(?!:(?:ACDC)?Terminal[\s>]).)*?\.connected>)\s*true",
    re.S,
)
_UNREAD = "Diagram", "Geographical", "Dynamics", "StateVariables"  # profiles

Fields = dict[str, str]


class _Object(NamedTuple):
    kind: str
    name: str
    fields: Fields


def read_cgmes(files: dict[str, bytes], remarks: Remarks) -> Inventory:
    """Its `files` are none if these are no CGMES."""
    found, objects, hours = Inventory({}), defaultdict[str, Fields](dict), dict[str, str]()
    stated_in: dict[str, str] = {}
    for file, content in files.items():
        if not (read := [*_objects(file, content)]):
            continue
        header, *body = read
        profile = header.fields.get("Model.profile", "")
        if "SteadyState" in profile:
            hours.setdefault(_hour(header.fields.get("Model.scenarioTime", "")), file)
        for kind, name, fields in body:
            if kind == "TopologicalNode":
                if "Boundary" in profile and "IdentifiedObject.name" in fields:
                    found.point_names[name] = fields["IdentifiedObject.name"]
                continue
            if "ACDCTerminal.connected" in fields and stated_in.setdefault(name, file) != file:
                reason = f"is a second state of the equipment in {stated_in[name]}"
                raise FieldError(f"{reason}: import one hour, in one version", file)
            objects[name] |= fields
            if kind != "Equipment":  # as which a steady state may give any class
                objects[name] = {"kind": kind, "file": file} | objects[name]
        # CGMES 3 has a file for each border, and one for what all share, in the plain profile.
        is_shared = "CoreEquipment" in profile and all(each.kind != "Terminal" for each in body)
        if is_shared:
            content = content.replace(b"/CoreEquipment-EU/", b"/EquipmentBoundary-EU/")
        name = _library_name(file, len(found.files), is_shared=is_shared)
        found.files[name] = _SERIES_DEVICE.sub(b":DCSwitch", content)
    if len(hours) > 1:
        first, second, *_ = hours.values()
        raise FieldError(f"is for another hour than {first}: import one hour", second)
    # Some exporters write that for all equipment, and mean only its terminals' states.
    branches = [fields for fields in objects.values() if fields.get("kind") in _BRANCHES]
    if branches and all(fields.get("Equipment.inService") == "false" for fields in branches):
        remarks["Files whose inService is ignored, since no branch has it"] += hours.values()
        for fields in objects.values():
            fields.pop("Equipment.inService", None)
    for record in _records(objects):
        found.add(record)
    if opened := _terminals_out_of_service(objects):
        found.files = {name: _with_open(opened, content) for name, content in found.files.items()}
    return found


def _terminals_out_of_service(objects: dict[str, Fields]) -> set[str]:
    """pypowsybl overlooks `inService`, and cannot open a branch later that has no breaker."""
    return {
        name
        for name, fields in objects.items()
        if (owner := objects.get(fields.get("Terminal.ConductingEquipment", ""), {}))
        if owner.get("kind") in (*_BRANCHES, *_CONVERTERS)
        if owner.get("Equipment.inService") == "false"
    }


def _with_open(terminals: set[str], content: bytes) -> bytes:
    def restated(match: re.Match[bytes]) -> bytes:
        name = _identifier(match[2].decode(errors="replace"))
        return match[1] + b"false" if name in terminals else match[0]

    return _TERMINAL.sub(restated, content) if b".connected>" in content else content


def _hour(time: str) -> str:
    """In UTC, since each operator may write its own zone."""
    with suppress(ValueError, OverflowError):
        if (moment := datetime.fromisoformat(time)).tzinfo:
            time = moment.astimezone(UTC).isoformat()
    return time[:13]


def _library_name(file: str, number: int, *, is_shared: bool) -> str:
    """pypowsybl tells a boundary file by its name."""
    return f"{number}_EQ_BD_.xml" if is_shared else f"{number}-{PurePosixPath(file).stem}.xml"


def _objects(file: str, content: bytes) -> Iterator[_Object]:
    """Those that an inventory needs, after the header. There are none if this is no CGMES."""
    try:
        events = ElementTree.iterparse(io.BytesIO(content), ("start", "end"))
        if next(events)[1].tag != f"{_RDF}RDF":
            return
        header = next((each for event, each in events if event == "end" and _is_header(each)), None)
        yield (first := _Object("FullModel", "", {}) if header is None else _object(header))
        if not any(word in first.fields.get("Model.profile", "") for word in _UNREAD):
            body = ElementTree.fromstring(content)
            yield from (_object(each) for each in body if _local(each.tag) in _KINDS)
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise FieldError(f"is no valid XML: {error}", file) from None


def _is_header(element: ElementTree.Element) -> bool:
    return _local(element.tag) == "FullModel"


def _object(element: ElementTree.Element) -> _Object:
    fields = {
        field: _identifier(link)
        if (link := child.get(f"{_RDF}resource"))
        else (child.text or "").strip()
        for child in element
        if (field := _local(child.tag)) in _FIELDS
    }
    name = element.get(f"{_RDF}ID") or element.get(f"{_RDF}about", "")
    return _Object(_local(element.tag), _identifier(name), fields)


@cache
def _local(tag: str) -> str:
    return tag.rpartition("}")[2]


def _identifier(reference: str) -> str:
    return unquote_plus(reference.rpartition("#")[2].removeprefix("urn:uuid:").removeprefix("_"))


def _records(objects: dict[str, Fields]) -> Iterator[Record]:
    terminals = defaultdict[str, list[Fields]](list)
    for fields in (fields for fields in objects.values() if fields.get("kind") == "Terminal"):
        terminals[fields.get("Terminal.ConductingEquipment", "")].append(fields)
    for name, fields in objects.items():
        if not (ends := terminals.get(name)) or (kind := fields.get("kind", "")) not in _EQUIPMENT:
            continue
        closed = [end for end in ends if end.get("ACDCTerminal.connected") != "false"]
        is_available = fields.get("Equipment.inService") != "false"
        is_on = is_available and len(closed) >= min(2, len(ends))
        nodes = {next(filter(None, map(end.get, _NODES)), "") for end in ends}
        if kind in _INJECTIONS:
            try:
                mw = float(fields.get(_INJECTIONS[kind], 0))
            except ValueError:
                raise FieldError(f"{name} has no number as {_INJECTIONS[kind]}", "SSH") from None
            if mw or not is_on:
                yield Record(name, is_on, mw, where=fields["file"], is_available=is_available)
        # Nothing flows from a node to itself.
        elif len(nodes) > 1 or kind in _CONVERTERS:
            yield Record(name, is_on, where=fields["file"])
