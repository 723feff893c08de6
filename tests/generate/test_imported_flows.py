"""An imported study must have the flows of pypowsybl's own DC load flow.

Nothing here comes from the importer but the study's JSON, and the power flow is this file's own.
"""

import inspect
import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.generate.grid_model import Choices, import_network

powsybl = pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")

BUNDLED = {
    name.removeprefix("create_"): create
    for name, create in vars(powsybl.network).items()
    if name.startswith("create_") and name != "create_empty"
    if all(p.default is not p.empty for p in inspect.signature(create).parameters.values())
}
DETAILED_DC = [name for name in BUNDLED if name.startswith(("ac_dc_", "dc_detailed_"))]


def micro_grid():
    network = BUNDLED["micro_grid_be_network"]()
    network.merge(BUNDLED["micro_grid_nl_network"]())
    return network


def with_open_branches():
    network = micro_grid()
    network.update_lines(id=network.get_lines().index[0], connected1=False)
    network.update_boundary_lines(id=network.get_boundary_lines().index[0], connected=False)
    network.update_3_windings_transformers(
        id=network.get_3_windings_transformers().index[0], connected3=False
    )
    return network


def with_emulated_line():
    network = BUNDLED["metrix_tutorial_six_buses_network"]()
    link = network.get_hvdc_lines().index[0]
    network.remove_extensions("hvdcAngleDroopActivePowerControl", [link])
    network.create_extensions(
        "hvdcAngleDroopActivePowerControl", id=link, droop=40.0, p0=25.0, enabled=True
    )
    return network


def with_borders_on_shifters():
    """Every substation is a country, so that each shifter and link between two is a tie."""
    network = BUNDLED["metrix_tutorial_six_buses_network"]()
    levels = network.get_voltage_levels().index
    network.create_areas(id=[f"of-{v}" for v in levels], area_type=["ControlArea"] * len(levels))
    network.create_areas_voltage_levels(id=[f"of-{v}" for v in levels], voltage_level_id=levels)
    network.update_phase_tap_changers(id=network.get_phase_tap_changers().index[0], tap=5)
    return network


NETWORKS = {name: create for name, create in BUNDLED.items() if name not in DETAILED_DC} | {
    create.__name__: create
    for create in (micro_grid, with_open_branches, with_emulated_line, with_borders_on_shifters)
}


def their_flows(network):
    """By identifier: the flow into side 1, or from a boundary line's bus."""
    flows = {**network.get_lines().p1, **network.get_2_windings_transformers().p1}
    flows |= dict(network.get_boundary_lines().p)
    for name, row in network.get_3_windings_transformers().iterrows():
        flows |= {f"{name}/{leg}": row[f"p{leg}"] for leg in "123"}
    stations = {**network.get_vsc_converter_stations().p, **network.get_lcc_converter_stations().p}
    for name, link in network.get_hvdc_lines().iterrows():
        flows |= {f"{name}/{end}": stations[link[f"converter_station{end}_id"]] for end in "12"}
        flows[name] = flows[f"{name}/1"]
    return {name: float(np.nan_to_num(mw)) for name, mw in flows.items()}


def our_flows(study, network, theirs):
    grid = json.loads((study / "grid.json").read_text())
    areas = {a: json.loads((study / f"areas/{a}.json").read_text()) for a in grid["areas"]}
    areas.pop("outside", None)
    generators = network.get_generators()
    slack_mw = (-generators.p - generators.target_p).fillna(0)  # the load flow's own balancing
    injections, branches, flows = dict[Any, float](), dict[str, Any](), dict[str, float]()
    for name, area in areas.items():
        own = area["network"]
        injections |= {(name, b): -area["demand"] * s for b, s in own["load_share"].items()}
        for unit, held in area["renewable_generators"].items():
            injections[name, own["generator_bus"][unit]] += held["power_output_minimum"]
        for unit, bus in own["generator_bus"].items():
            injections[name, bus] += slack_mw.get(unit, 0)
        for key, line in own["lines"].items():
            flows[key] = 0
            if line.get("in_service", 1):
                branches[key] = (name, line["from"]), (name, line["to"]), line, own["base_mva"]
    ties = {}
    for key, tie in grid["ties"].items():
        inside = [tie[end] for end in ("from", "to") if tie[end] in areas]
        ends = [(area, areas[area]["network"]["tie_bus"][key]) for area in inside]
        ties[key], flows[key] = tie["x-identifiers"][0], 0
        if "reactance" in tie and tie["limit_mw"]:
            branches[key] = *ends, tie, grid["base_mva"]
        elif len(ends) == 1:
            assert tie["to"] == "outside"
            assert tie["limit_mw"] == -tie["reverse_limit_mw"]
            flows[key] = tie["limit_mw"]
            injections[ends[0]] -= flows[key]
        elif tie["limit_mw"]:  # A controllable link, at the file's set point.
            flows[key] = theirs[ties[key]]
            for end, station in zip(ends, tie["x-identifiers"], strict=True):
                injections[end] -= theirs[station]

    index = {bus: k for k, bus in enumerate(injections)}
    incidence = np.zeros((len(branches), len(index)))
    for row, (start, end, _, _) in enumerate(branches.values()):
        incidence[row, [index[start], index[end]]] = 1, -1
    b = np.array([base / branch["reactance"] for _, _, branch, base in branches.values()])
    shift = np.radians([branch.get("shift_degrees", 0) for _, _, branch, _ in branches.values()])
    power = np.array([*injections.values()]) + incidence.T @ (b * shift)
    angles = np.linalg.lstsq(incidence.T @ (b[:, None] * incidence), power, rcond=1e-13)[0]
    flows |= dict(zip(branches, b * (incidence @ angles - shift), strict=True))
    return flows, ties, grid


def assert_same_flows(network, study):
    mode = powsybl.loadflow.ComponentMode.ALL_CONNECTED
    results = powsybl.loadflow.run_dc(network, powsybl.loadflow.Parameters(component_mode=mode))
    assert results[0].status.name == "CONVERGED"
    theirs = their_flows(network)
    ours, ties, grid = our_flows(study, network, theirs)
    plain = {**network.get_lines().bus1_id, **network.get_2_windings_transformers().bus1_id}
    halves = (
        network.get_boundary_lines().query("connected").sort_index().groupby("pairing_key").groups
    )
    assert ours
    for name, mw in ours.items():
        other = ties.get(name, halves.get(name, [name])[0])
        if name in ties and other in plain:  # Its ends are in the order of their areas' names.
            terminals = network.get_terminals().loc[other].set_index("element_side")
            area = json.loads((study / f"areas/{grid['ties'][name]['from']}.json").read_text())
            buses = network.get_bus_breaker_view_buses().bus_id.rename(str.strip)
            mw *= 1 if buses[area["network"]["tie_bus"][name]] == terminals.bus_id["ONE"] else -1
        assert mw == pytest.approx(theirs[other], abs=1), name
    named = {*ours, *(each for tie in grid["ties"].values() for each in tie["x-identifiers"])}
    named |= {half for node in ours for half in halves.get(node, ())}
    links = {f"{name}{end}" for name in network.get_hvdc_lines().index for end in ("", "/1", "/2")}
    assert not {name for name, mw in theirs.items() if abs(mw) > 1} - named - links


def saved(network, folder, kind):
    folder.mkdir()
    if kind == "CGMES":
        # Without these, the export has its own boundary set, which the library does not bring.
        text = network.save_to_string("XIIDM")
        text = re.sub(r"(?s)<iidm:extension .*?</iidm:extension>", "", text)
        text = re.sub(r"<iidm:(property|alias) .*?(/>|</iidm:alias>)", "", text)
        network = powsybl.network.load_from_string("model.xiidm", text)
        (folder / "model.zip").write_bytes(network.save_to_binary_buffer(kind).getvalue())
    else:
        network.save(folder / "model", kind)
    return next(folder.iterdir())


CASES = [(name, "XIIDM") for name in NETWORKS]
CASES += [(name, "CGMES") for name in ("ieee14", "micro_grid_be_network", "micro_grid")]
CASES += [("four_substations_node_breaker_network", "CGMES")]
CASES += [(name, "PSS/E") for name in ("ieee118", "ieee300", "micro_grid_be_network")]


@pytest.mark.parametrize(("name", "kind"), CASES)
def test_flows_are_those_of_the_library(name, kind, tmp_path):
    file = saved(NETWORKS[name](), tmp_path / "file", kind)
    import_network(file, tmp_path / "study", Choices())
    assert_same_flows(powsybl.network.load(file), tmp_path / "study")


def test_flows_in_a_file_of_ucte_def(tmp_path):
    import_network(file := Path(__file__).with_name("models") / "both.uct", tmp_path, Choices())
    assert_same_flows(powsybl.network.load(file), tmp_path)


def test_two_operators_own_imports_have_the_flows_of_the_merged_model(tmp_path):
    files = [
        saved(BUNDLED[f"micro_grid_{country}_network"](), tmp_path / country, "CGMES")
        for country in ("be", "nl")
    ]
    for file in files:
        import_network(file, tmp_path / "study", Choices())
    merged, other = map(powsybl.network.load, files)
    merged.merge(other)
    assert_same_flows(merged, tmp_path / "study")


@pytest.mark.parametrize("name", DETAILED_DC)
def test_what_the_library_has_no_dc_load_flow_for_is_refused(name, tmp_path):
    with pytest.raises(powsybl.PyPowsyblError):
        powsybl.loadflow.run_dc(BUNDLED[name]())
    file = saved(BUNDLED[name](), tmp_path / "file", "XIIDM")
    with pytest.raises(Exception, match="detailed DC"):
        import_network(file, tmp_path / "study", Choices())
