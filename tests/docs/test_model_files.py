"""The example of a model that rolls is run as it is printed."""

import json
import sys

import pytest
from tieline.adapter.model_file.file import Carry, ModelFile, Moves, Store
from tieline.study import load_study

from tests.adapter.example import faults
from tests.cluster.rig import tieline
from tests.docs.markdown import ROOT, blocks
from tests.docs.test_examples import run

PAGE = "docs/model-files.md"


def test_the_second_day_goes_on_from_the_first(tmp_path):
    (_, script), (_, commands), *_ = blocks(PAGE)
    run([sys.executable, "-c", script], tmp_path)
    report = "tieline report --area valley --dir cluster --no-alone --json > report.json\n"
    (tmp_path / "patch.json").write_text('{"carried": null}')
    report += "tieline revise patch.json --patch --area valley --dir cluster 2> refused || true\n"
    try:
        run(["bash", "-euc", commands.replace("tieline down", report + "tieline down")], tmp_path)
    finally:
        tieline("down", "--dir", tmp_path / "cluster")
    first, second = (
        json.loads((tmp_path / day / "dispatch/valley.json").read_bytes())["series"]
        for day in ("first", "second")
    )
    assert sum(first["release({t})"]) == pytest.approx(1000 + 24 * 40, abs=0.01)
    assert sum(second["release({t})"]) == pytest.approx(24 * 40, abs=0.01)
    assert second["lake(0)"][0] == pytest.approx(2000)
    assert second["gas(0)"][0] == pytest.approx(first["gas({t})"][-1])
    assert "carried: must list" in (tmp_path / "refused").read_text()
    facts = json.loads((tmp_path / "report.json").read_bytes())
    assert facts["cost"] == pytest.approx(55 * sum(second["gas({t})"]), abs=1)
    assert (facts["shed_mwh"], facts["reserve_short_mwh"]) == (pytest.approx(0, abs=1e-3), None)


def test_the_example_conforms(tmp_path):
    run([sys.executable, "-c", blocks(PAGE)[0][1]], tmp_path)
    assert faults(load_study(tmp_path / "study"), "valley") == {}


@pytest.mark.parametrize("model", [ModelFile, Store, Carry, Moves])
def test_the_manual_names_every_field(model):
    manual = (ROOT / PAGE).read_text() + (ROOT / "docs/solvers.md").read_text()
    names = {field.alias or name for name, field in model.model_fields.items()}
    names -= {"packed_model", "share_offers", "standing_vote"}  # None is particular to the format.
    assert [name for name in names if f"`{name}`" not in manual and f'"{name}"' not in manual] == []
