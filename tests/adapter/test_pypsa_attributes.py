"""A network is read as PyPSA means it, or refused by name."""

import json

import numpy as np
import pandas as pd
import pytest
from tieline.adapter.pypsa import attributes, file, write_area
from tieline.area.validator import validate
from tieline.study import InputError

from tests.adapter.price_taker import PERIODS, by_built_in_solver, inputs

pypsa = pytest.importorskip("pypsa", reason="`make test` installs it")

HOURS = pd.date_range("2090-01-01", periods=PERIODS + 3, freq="h")


def network():
    """Cheap power lies behind a line and a transformer."""
    n = pypsa.Network()
    n.set_snapshots(HOURS[3:])
    n.add("Bus", ["x", "y"], v_nom=380)
    n.add("Load", "town", bus="x", p_set=np.linspace(100, 400, PERIODS))
    n.add("Generator", ["gas", "coal"], bus=["x", "y"], p_nom=400, marginal_cost=[80, 5])
    n.add("Line", "l", bus0="x", bus1="y", x=100, s_nom=60)
    n.add("Transformer", "t", bus0="x", bus1="y", x=0.1, s_nom=100)
    return n


def optimum(n):
    n.optimize(log_to_console=False, include_objective_constant=False, threads=1)
    return n.objective


def harmless(n):
    n.lines[["v_ang_min", "v_ang_max"]] = -360.0, 360.0
    n.transformers[["tap_side", "tap_position"]] = 1, 2
    n.generators["p_nom_mod"] = 50.0


def taps_and_angles(n):
    n.lines["v_ang_max"], n.transformers["tap_ratio"] = 1.0, 1.1


def infinite_capacity(n):
    n.add("Generator", "slack", bus="x", p_nom=np.inf, marginal_cost=70)


def bottomless_lake(n):
    n.add("StorageUnit", "lake", bus="x", p_nom=50, max_hours=np.inf, inflow=20)


def removed_link_with_three_ends(n):
    n.add("Link", "cable", bus0="y", bus1="x", p_nom=50)
    n.add("Link", "chp", bus0="y", bus1="x", bus2="y", p_nom=50, efficiency2=0.4)
    n.remove("Link", "chp")


def shedding_behind_a_line_without_capacity(n):
    n.lines["s_nom"], n.generators["p_nom"] = 0.0, 390.0
    n.optimize.add_load_shedding()


def forecast_with_other_hours(n):
    n.loads_t.p_set = pd.DataFrame({"town": 30.0 * np.arange(len(HOURS))}, HOURS)


@pytest.mark.parametrize(
    "change",
    [
        harmless,
        taps_and_angles,
        infinite_capacity,
        bottomless_lake,
        removed_link_with_three_ends,
        shedding_behind_a_line_without_capacity,
        forecast_with_other_hours,
    ],
)
def test_the_cost_is_pypsas_own(change, tmp_path):
    change(n := network())
    write_area(n, tmp_path / "a.json", {"t": "x"})
    given = inputs(json.loads((tmp_path / "a.json").read_text()))
    assert validate(given, by_built_in_solver(given)).cost == pytest.approx(optimum(n))


@pytest.mark.parametrize(("kind", "name"), file.COMPONENTS.items())
def test_every_attribute_of_pypsas_is_accounted_for(kind, name):
    defaults = pypsa.Network().components[name].defaults
    assert not set(defaults.index[defaults.status.str.startswith("Input")]).difference(
        getattr(file, name).model_fields,
        attributes.IDLE | attributes.ABSORBED | attributes.UNSUPPORTED,
        attributes.ALSO_IDLE.get(kind, ()),
        attributes.ALSO_UNSUPPORTED.get(kind, ()),
    )


@pytest.mark.parametrize(
    ("attribute", "value"), [("sign", -1), ("p_nom_mod", 50), ("e_sum_max", 9)]
)
def test_what_is_not_supported_is_named(attribute, value, tmp_path):
    (n := network()).add("Generator", "g", bus="x", committable=True, **{attribute: value})
    with pytest.raises(InputError, match=f"generators.g.{attribute}: is not supported"):
        write_area(n, tmp_path / "a.json", {"t": "x"})


def saved(n, folder):
    n.export_to_netcdf(folder / "n.nc")
    return pypsa.Network(folder / "n.nc")


EXTENDABLE = {
    "Generator": {"bus": "x", "p_nom_extendable": True},
    "StorageUnit": {"bus": "x", "p_nom_extendable": True},
    "Store": {"bus": "x", "e_nom_extendable": True},
    "Link": {"bus0": "y", "bus1": "x", "p_nom_extendable": True},
    "Line": {"bus0": "y", "bus1": "x", "x": 1e9, "s_nom_extendable": True},
}


@pytest.mark.parametrize("kind", EXTENDABLE)
@pytest.mark.parametrize("is_saved", [False, True])
def test_a_capacity_that_was_added_after_the_optimisation_is_refused(tmp_path, kind, is_saved):
    optimum(n := network())
    (n := saved(n, tmp_path) if is_saved else n).add(kind, "new", **EXTENDABLE[kind])
    with pytest.raises(InputError, match=r"not been optimised.*s\.new"):
        write_area(n, tmp_path / "a.json", {"t": "x"})


@pytest.mark.parametrize("kind", ["Generator", "StorageUnit", "Store", "Link"])
def test_one_that_was_optimised_to_nothing_is_not(tmp_path, kind):
    (n := network()).add(kind, "dear", capital_cost=1e6, **EXTENDABLE[kind])
    n.add(kind, "cheap", capital_cost=0.01, **EXTENDABLE[kind])
    optimum(n)
    write_area(saved(n, tmp_path), tmp_path / "a.json", {"t": "x"})


@pytest.mark.parametrize("kind", EXTENDABLE)
def test_a_capacity_that_was_added_before_the_network_was_saved_is_refused(tmp_path, kind):
    optimum(n := network())
    size = {"Store": "e_nom", "Line": "s_nom"}.get(kind, "p_nom")
    n.add(kind, "new", **{size: 300}, **EXTENDABLE[kind])
    with pytest.raises(InputError, match=r"not been optimised.*s\.new"):
        write_area(saved(n, tmp_path), tmp_path / "a.json", {"t": "x"})


def test_a_plant_that_the_optimisation_has_closed_is_written_once_that_is_stated(tmp_path):
    (n := network()).add("Generator", "old", p_nom=300, capital_cost=1e6, **EXTENDABLE["Generator"])
    optimum(n)
    (read := saved(n, tmp_path)).optimize.fix_optimal_capacities()
    for each in n, read:
        write_area(each, path := tmp_path / "a.json", {"t": "x"})
        assert not json.loads(path.read_text())["generators"]["old"].get("p_nom")


def test_a_twin_is_written(tmp_path):
    write_area(network(), path := tmp_path / "a.json", {"t": "x"}, twin="relaxation")
    assert inputs(json.loads(path.read_text())).content.twin == "relaxation"


@pytest.mark.parametrize("share", [1e-5, [1e-5, *[0.5] * (PERIODS - 1)]])
def test_a_share_of_an_infinite_capacity_is_no_limit(tmp_path, share):
    (n := network()).add("Generator", "g", bus="x", p_nom=np.inf, p_max_pu=share, marginal_cost=1)
    write_area(n, path := tmp_path / "a.json", tie_bus={"t": "x"})
    series = by_built_in_solver(inputs(json.loads(path.read_text()))).series
    assert series["generators/g/p"] == pytest.approx(n.loads_t.p_set["town"].to_numpy())
