"""An own model is asked for `shedding` where that is needed, and nowhere else."""

import pytest
from tieline.adapter.pypsa import write_area
from tieline.study import InputError
from tieline.study.documents import Source

from tests.adapter.price_taker import by_own_model, inputs
from tests.cluster.rig import tieline, write_json

pypsa = pytest.importorskip("pypsa", reason="`make test` installs it")
pytestmark = pytest.mark.xdist_group("pypsa")

NETWORK = {
    "solver": "pypsa",
    "buses": {"x": {}},
    "tie_bus": {"t": "x"},
    "loads": {"town": {"bus": "x", "p_set": 20}},
    "generators": {"slack": {"bus": "x", "p_nom": 50, "marginal_cost": 3000}},
}
PROGRAM = {"solver": "program", "typical_price": 50}
BATTERY = {"storage_units": {"battery": {"bus": "x", "p_nom": 5}}}
VOTE = {"standing_vote": True}


@pytest.mark.parametrize("file", [NETWORK | VOTE, NETWORK | BATTERY, PROGRAM | VOTE])
def test_a_vote_or_a_store_needs_the_key_and_the_error_has_the_line(file):
    with pytest.raises(InputError, match=r'areas/a.json: shedding: is missing.*"shedding": \{\}'):
        inputs(file)
    inputs(file | {"shedding": {}})


def test_without_the_key_shed_load_is_not_known():
    inputs(PROGRAM | {"stores": ["its own key"]})
    assert not by_own_model(inputs(NETWORK)).tells_shedding
    plan = by_own_model(inputs(NETWORK | {"shedding": {"generators/slack/p": 1}}))
    assert plan.total_shortage_mw("shed_mw", 0) == pytest.approx(8 * 20)


@pytest.mark.parametrize(
    ("shedding", "message"),
    [
        ({"generators/slak/p": 1}, "is no series of the model; did you mean 'generators/slack/p'"),
        ({"generators/{bus} shed/p": 1}, "is no series"),
        ({"generators/{a}/p": 1, "generators/s{b}/p": 1}, "as another pattern does"),
        ({"generators/slack/p": 0}, "must be greater than 0"),
        (["generators/slack/p"], "must be an object"),
    ],
)
def test_a_statement_that_says_nothing_is_rejected(shedding, message):
    with pytest.raises(InputError, match=f"shedding.*{message}"):
        inputs(NETWORK | {"shedding": shedding})


def test_write_area_goes_by_the_carrier_or_its_argument_and_asks_if_in_doubt(tmp_path):
    network, path = pypsa.Network(), tmp_path / "a.json"
    network.add("Bus", "x")
    network.add("Generator", "slack", bus="x", p_nom=50, marginal_cost=3000)

    def written(**keys):
        write_area(network, path, {"t": "x"}, **keys)
        return Source.read(path).decode().get("shedding")

    assert written() is None
    with pytest.raises(InputError, match=r"standing vote: pass shedding=\["):
        written(standing_vote=True)
    assert written(standing_vote=True, shedding=["slack"]) == {"generators/slack/p": 1}
    network.add("StorageUnit", "battery", bus="x", p_nom=5)
    with pytest.raises(InputError, match="since slack may be some"):
        written()
    assert written(shedding=[]) == {}
    network.generators.loc["slack", "carrier"] = "load"
    assert written() == {"generators/slack/p": 1}


def test_validate_names_every_file_that_lacks_a_line(tmp_path):
    write_json(tmp_path / "grid.json", {"periods": 8, "areas": ["a", "b", "c"], "ties": {}})
    for name, file in {"a": PROGRAM | VOTE, "b": PROGRAM, "c": PROGRAM | VOTE}.items():
        write_json(tmp_path / f"areas/{name}.json", file)
    done = tieline("validate", tmp_path)
    done.assert_bad_input("a.json: shedding", "c.json: shedding")
    assert "b.json" not in done.stderr
