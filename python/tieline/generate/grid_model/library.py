"""Having pypowsybl load a model, hold all that its file states, and work out its DC load flow."""

import logging
import os
import warnings
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from logging.handlers import BufferingHandler
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory
from typing import Any

from tieline.generate.grid_model.inventory import FORMATS, Inventory, Record, key
from tieline.generate.grid_model.model import TOLERANCE_MW, Remarks
from tieline.study.errors import FieldError, InputError

Row = Any  # of one of pypowsybl's tables, with its identifier as `Index`

WARNINGS = "Warnings of pypowsybl"
_UNKNOWN_POINT = "XnodeCode-unknown"  # its name for each point that the boundary set lacks
_BRANCHES = "lines", "2_windings_transformers", "3_windings_transformers", "hvdc_lines"


def rows(network: Any, table: str) -> Iterator[Row]:
    with warnings.catch_warnings(action="ignore"):  # of columns that we do not use
        frame = getattr(network, f"get_{table}")(all_attributes=True)
    yield from frame.sort_index().itertuples()


def load(inventory: Inventory, remarks: Remarks) -> Any:
    """The network, or FieldError if it would differ from the inventory."""
    try:
        with _logged():  # It names its own extras that are not installed.
            import pypowsybl
    except ModuleNotFoundError:
        reason = "import-network needs pypowsybl: run pip install 'tieline[powsybl]'"
        raise InputError("", "", reason) from None
    try:
        with _as_one_file(inventory.files) as path, _logged() as records:
            network = pypowsybl.network.load(path)
            if len(network.get_dc_nodes()):
                raise FieldError("has a detailed DC model, for which there is no DC load flow")
            _correct(network, inventory)
            _check_records(network, inventory, remarks)
    except pypowsybl.PyPowsyblError as error:
        raise FieldError(f"cannot be read ({error}): {FORMATS}") from None
    remarks[WARNINGS] += dict.fromkeys(record.getMessage() for record in records)
    return network


@contextmanager
def _as_one_file(files: dict[str, bytes]) -> Iterator[Path]:
    with TemporaryDirectory() as folder:
        if len(files) == 1:
            ((name, content),) = files.items()
            (path := Path(folder, f"model{PurePosixPath(name).suffix.lower()}")).write_bytes(
                content
            )
        else:
            with zipfile.ZipFile(path := Path(folder, "model.xml.zip"), "w") as archive:
                for name, content in files.items():
                    archive.writestr(name, content)
        yield path


@contextmanager
def _logged() -> Iterator[list[logging.LogRecord]]:
    log, handler = logging.getLogger("powsybl"), BufferingHandler(capacity=2**62)
    log.setLevel(logging.WARNING)
    log.propagate = False
    log.addHandler(handler)
    try:
        yield handler.buffer
    finally:
        log.removeHandler(handler)


def _correct(network: Any, inventory: Inventory) -> None:
    """Give it what it does not read, or misreads."""
    for table, legs in (
        ("2_windings_transformers", [""]),
        ("3_windings_transformers", ["1", "2", "3"]),
    ):
        for row in rows(network, table) if inventory.impedance_factors else ():
            for leg in legs:
                if factor := inventory.impedance_factors.get((key(row.Index), leg)):
                    ohms = factor * complex(getattr(row, f"r{leg}"), getattr(row, f"x{leg}"))
                    getattr(network, f"update_{table}")(id=row.Index, **{f"x{leg}": ohms.imag})
    for row in rows(network, "hvdc_lines"):
        if link := inventory.links.get(key(row.Index)):
            one, other = ("RECTIFIER", "INVERTER")[:: 1 if link.first_sends else -1]
            network.update_hvdc_lines(id=row.Index, converters_mode=f"SIDE_1_{one}_SIDE_2_{other}")


def _equipment(network: Any) -> dict[str, Record]:
    found = []
    for row in (row for table in _BRANCHES for row in rows(network, table)):
        closed = sum(getattr(row, f"connected{side}", False) for side in "123")
        found.append(Record(row.Index, closed > 1))
    for table in ("boundary_lines", "lcc_converter_stations", "vsc_converter_stations"):
        found += [Record(row.Index, row.connected) for row in rows(network, table)]
    found += [Record(row.Index, not row.open) for row in rows(network, "switches")]
    found += [Record(row.Index, row.connected, row.p0) for row in rows(network, "loads")]
    for row in (*rows(network, "generators"), *rows(network, "batteries")):
        found.append(Record(row.Index, row.connected, -row.target_p, row.max_p))
    return {key(record.name): record for record in found}


def _check_records(network: Any, inventory: Inventory, remarks: Remarks) -> None:
    for row in rows(network, "boundary_lines"):
        if row.pairing_key == _UNKNOWN_POINT:
            reason = "ends at a boundary point that the boundary set lacks: use the model's own set"
            raise FieldError(reason, row.Index)
    if not inventory.records:
        return
    found, properties = _equipment(network), network.get_elements_properties()
    switches = {*network.get_switches(attributes=[]).index}
    # An injection at a boundary point is a part of the line there.
    parts = {*map(key, properties.value[properties.key == "CGMES.EquivalentInjection"])}
    for name, stated in inventory.records.items():
        if (own := found.get(name)) is None:
            if stated.in_service and name not in parts:
                raise FieldError(f"{stated.name} is in service, but cannot be read", stated.where)
            if name not in parts:
                remarks["Records out of service that cannot be read, left out"].append(stated.name)
            continue
        if not stated.is_available:
            network.remove_elements(own.name)
            remarks["Units and loads that are not available, left out"].append(own.name)
        elif own.in_service and not stated.in_service:
            _switch_off(network, own.name, remarks, is_switch=own.name in switches)
        for mw, read_mw in (stated.mw, own.mw), (stated.max_mw, own.max_mw):
            if stated.in_service and mw is not None and not abs(mw - (read_mw or 0)) < 0.01:
                reason = f"{stated.name} has {mw:g} MW, which is read as {read_mw}"
                raise FieldError(reason, stated.where)


def _switch_off(network: Any, name: str, remarks: Remarks, *, is_switch: bool) -> None:
    """pypowsybl overlooks CGMES's `inService`, and a RAW record's status inside a substation."""
    if is_switch:
        network.open_switch(name)
    elif not network.disconnect(name):
        network.remove_elements(name)
        remarks["Equipment out of service that no switch disconnects, left out"].append(
            name.strip()
        )


def settle_boundary_nodes(network: Any, country: dict[str, str]) -> None:
    """Make each closed line's own injection its part of the export at its boundary node.

    `country` is by line. pypowsybl joins any two lines at a node, even one operator's, and then
    ignores the export there. In UCTE-DEF it gives each of them the node's whole injection.
    """
    made = network.get_boundary_lines_generation().target_p.fillna(0).to_dict()
    at_node = defaultdict[str, list[Row]](list)
    for row in rows(network, "boundary_lines"):
        at_node[row.pairing_key or row.Index].append(row)
    for lines in at_node.values():
        closed = [line for line in lines if line.connected]
        exports_mw = [line.p0 - made.get(line.Index, 0) for line in closed]
        if network.source_format == "UCTE" and len(closed) > 1:
            exports_mw = [mw / len(closed) for mw in exports_mw]
            for line, mw in zip(closed, exports_mw, strict=True):
                network.update_boundary_lines(id=line.Index, p0=mw + made.get(line.Index, 0))
        is_one_side = len({country.get(line.Index) for line in lines}) == 1
        if is_one_side and abs(sum(exports_mw)) > TOLERANCE_MW:
            for pair in {line.tie_line_id for line in lines if line.paired}:
                network.remove_elements(pair)


def run_load_flow(network: Any) -> list[Any]:
    """Each synchronous system's result. What its units cannot make up stays at its slack bus."""
    import pypowsybl

    parameters = pypowsybl.loadflow.Parameters(
        component_mode=pypowsybl.loadflow.ComponentMode.ALL_CONNECTED,
        provider_parameters={"slackDistributionFailureBehavior": "LEAVE_ON_SLACK_BUS"},
    )
    try:
        with _without_standard_error(), _logged():  # Java warns there that it loads a library.
            results = pypowsybl.loadflow.run_dc(network, parameters)
    except pypowsybl.PyPowsyblError as error:
        raise FieldError(f"has no DC load flow: {error}") from None
    return [result for result in results if result.status.name == "CONVERGED"]


@contextmanager
def _without_standard_error() -> Iterator[None]:
    saved = os.dup(2)
    try:
        with Path(os.devnull).open("w") as nothing:
            os.dup2(nothing.fileno(), 2)
        yield
    finally:
        os.dup2(saved, 2)
        os.close(saved)
