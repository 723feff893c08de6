"""The inventory of a CGMES model's files."""

import io
import re
from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from tieline.generate.grid_model.inventory import Inventory, Record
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
_KINDS = {*_EQUIPMENT, "FullModel", "Equipment", "Terminal", "TopologicalNode"}
_NODES = "Terminal.ConnectivityNode", "Terminal.TopologicalNode"
_STATES = "ACDCTerminal.connected", "Equipment.inService"
_FIELDS = {
    *(*_NODES, *_STATES, *_INJECTIONS.values(), "Terminal.ConductingEquipment"),
    *("IdentifiedObject.name", "Model.scenarioTime", "Model.profile"),
}
# pypowsybl drops a whole link that has a smoothing reactor, but reads one with a switch.
_SERIES_DEVICE = re.compile(rb":DCSeriesDevice(?=[\s>])")
_UNREAD = "Diagram", "Geographical", "Dynamics", "StateVariables"  # profiles

Fields = dict[str, str]


def read_cgmes(files: dict[str, bytes]) -> Inventory:
    """Its `files` are none if these are no CGMES."""
    found, objects, hours = Inventory({}), defaultdict[str, Fields](dict), dict[str, str]()
    stated_in: dict[str, str] = {}
    for file, content in files.items():
        is_boundary = False
        for kind, name, fields in _objects(file, content):
            if file not in found.files:
                found.files[file] = _SERIES_DEVICE.sub(b":DCSwitch", content)
            if kind == "FullModel":
                if any(word in fields.get("Model.profile", "") for word in _UNREAD):
                    break
                is_boundary = "Boundary" in fields.get("Model.profile", "")
                if "SteadyState" in fields.get("Model.profile", ""):
                    hours.setdefault(fields.get("Model.scenarioTime", "")[:13], file)
            elif kind == "TopologicalNode":
                if is_boundary and "IdentifiedObject.name" in fields:
                    found.point_names[name] = fields["IdentifiedObject.name"]
            else:
                if "ACDCTerminal.connected" in fields and stated_in.setdefault(name, file) != file:
                    reason = f"is a second state of the equipment in {stated_in[name]}"
                    raise FieldError(f"{reason}: import one hour, in one version", file)
                objects[name] |= fields
                if kind != "Equipment":  # as which a steady state may give any class
                    objects[name] = {"kind": kind, "file": file} | objects[name]
    if len(hours) > 1:
        first, second, *_ = hours.values()
        raise FieldError(f"is for another hour than {first}: import one hour", second)
    for record in _records(objects):
        found.add(record)
    return found


def _objects(file: str, content: bytes) -> Iterator[tuple[str, str, Fields]]:
    """The class, identifier and fields of each object that an inventory needs."""
    try:
        for _, element in ElementTree.iterparse(io.BytesIO(content)):
            if (name := element.get(f"{_RDF}ID") or element.get(f"{_RDF}about")) is None:
                continue
            if (kind := element.tag.rpartition("}")[2]) in _KINDS:
                fields = {
                    field: _identifier(link) if link else (child.text or "").strip()
                    for child in element
                    if (field := child.tag.rpartition("}")[2]) in _FIELDS
                    for link in [child.get(f"{_RDF}resource")]
                }
                yield kind, _identifier(name), fields
            element.clear()
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise FieldError(f"is no valid XML: {error}", file) from None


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
        is_on = fields.get("Equipment.inService") != "false" and len(closed) >= min(2, len(ends))
        nodes = {next(filter(None, map(end.get, _NODES)), "") for end in ends}
        if kind in _INJECTIONS:
            try:
                mw = float(fields.get(_INJECTIONS[kind], 0))
            except ValueError:
                raise FieldError(f"{name} has no number as {_INJECTIONS[kind]}", "SSH") from None
            if mw or not is_on:
                yield Record(name, is_on, mw, where=fields["file"])
        # Nothing flows from a node to itself.
        elif len(nodes) > 1 or kind in _CONVERTERS:
            yield Record(name, is_on, where=fields["file"])
