"""docs/pilot.md, from two operators' grid models to a schedule, and then a refresh."""

import json
import shlex
import shutil
from itertools import takewhile

import numpy as np
import pytest

from tests.cluster.rig import Rig, tieline
from tests.docs.markdown import ROOT, blocks

pytest.importorskip("pypowsybl")


def test_the_pilots_page_leads_to_a_schedule(tmp_path, monkeypatch):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study)
    shutil.copytree(ROOT / "tests/generate/models", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    tables = iter([rig.study / "units.csv", rig.study / "units-2.csv", tmp_path / "be-demand.csv"])
    for kind, text in takewhile(
        lambda block: "tieline up" not in block[1], blocks("docs/pilot.md")
    ):
        if kind == "csv":
            next(tables).write_text(text)
        for line in text.splitlines() if kind == "sh" else ():
            done = tieline(*shlex.split(line)[1:])
            assert done.status == 0, done

    def generation_mw():
        rig.run("--out", result := rig.new_result()).json()
        plans = (json.loads((result / f"dispatch/{a}.json").read_text()) for a in ("BE", "FR"))
        return result, np.sum([u["mw"] for plan in plans for u in plan["thermal"].values()], axis=0)

    with rig.running():
        result, mw = generation_mw()
        rig.assert_valid(result)
        assert mw == pytest.approx([400 + 600 - 100] * 24, abs=1)  # 100 MW come from outside.

        (file := tmp_path / "fr.uct").write_text(file.read_text().replace(" 500.0", " 450.0"))
        assert tieline("import-network", file, rig.study).status == 0
        assert rig("load").status == 0
        assert rig("revise", "be-demand.csv", "--area", "BE").status == 0
        assert generation_mw()[1][6:9] == pytest.approx([850, 970, 1060], abs=1)
