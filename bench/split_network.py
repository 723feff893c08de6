"""Cuts a PyPSA network in two, and times a run on a real cluster against PyPSA's own solve."""

import argparse
import json
import logging
import time
import warnings
from pathlib import Path
from typing import Any

import networkx
import pypsa
from tieline.adapter.pypsa import write_area
from tieline.reference.audit import audit
from tieline.study import load_study, read_result
from tieline.study.documents import write_json
from tieline.study.times import time_text

from bench.main_job import running, tieline, workspace

AREAS = "low", "high"
TIE_KV = 380


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("network", type=Path, help="such as scigrid-de.nc of PyPSA's examples")
    parser.add_argument("--axis", choices=("x", "y"), default="y", help="to cut at the median of")
    parser.add_argument("--reactances", action="store_true")
    parser.add_argument("--replicas", type=int, default=3)


def halves(network: pypsa.Network, axis: str) -> Any:
    """Each bus's area. A piece that the cut would leave on its own goes to the other area."""
    high, graph = network.buses[axis] > network.buses[axis].median(), network.graph()
    for side in (True, False):
        pieces = networkx.connected_components(graph.subgraph(high.index[high == side]))
        for piece in sorted(pieces, key=len)[:-1]:
            high[list(piece)] = not side
    return high.map(AREAS.__getitem__)


def write_study(network: pypsa.Network, area: Any, cut: Any, folder: Path, *, meshed: bool) -> None:
    ties = {
        name: {"from": area[line.bus0], "to": area[line.bus1], "limit_mw": line.s_nom}
        | ({"reactance": line.x_pu * TIE_KV**2} if meshed else {})
        for name, line in cut.iterrows()
    }
    start = time_text(network.snapshots[0].tz_localize("UTC"))
    grid = {"start": start, "periods": len(network.snapshots), "period_minutes": 60}
    write_json(folder / "grid.json", grid | {"areas": AREAS, "ties": ties})
    for name in AREAS:
        tie_bus = cut.bus0.where(cut.bus0.map(area) == name, cut.bus1).to_dict()
        path, part = folder / "areas" / f"{name}.json", network[area.index[area == name]]
        write_area(part, path, tie_bus, share_market_flows=meshed, tie_v_nom=TIE_KV)


def main(arguments: argparse.Namespace) -> int:
    logging.disable(logging.WARNING)
    warnings.simplefilter("ignore", FutureWarning)
    network = pypsa.Network(arguments.network)
    network.calculate_dependent_values()
    network.lines["type"] = ""  # their reactances have now been worked out
    area, lines = halves(network, arguments.axis), network.lines
    cut = lines[lines.bus0.map(area) != lines.bus1.map(area)]
    with workspace() as scratch:
        study, folder, result = scratch / "study", scratch / "cluster", scratch / "result"
        write_study(network, area, cut, study, meshed=arguments.reactances)
        if not arguments.reactances:  # The ties are then controllable, in the reference too.
            network.remove("Line", cut.index)
            network.add("Link", cut.index, p_nom=cut.s_nom, p_min_pu=-1, **cut[["bus0", "bus1"]])
        started = time.monotonic()
        network.optimize(log_to_console=False, progress=False, solver_options={"threads": 1})
        central_s = time.monotonic() - started
        with running(study, folder, f"--replicas={arguments.replicas}"):
            options = "--dir", folder, "--deadline", 900, "--json", "--out", result
            run = json.loads(tieline("run", *options))
        verdict = audit(load_study(study), read_result(result))
    print(
        f"{len(cut)} ties: {run['seconds']:.1f} s and {run['rounds']} rounds, which is "
        f"{run['seconds'] / central_s:.1f} times PyPSA's {central_s:.1f} s. "
        f"Valid: {verdict.valid}. Cost: {(verdict.cost or 0) / network.objective - 1:+.3%}"
    )
    return 0 if verdict.valid else 1
