"""docs/pilot.md, from two operators' grid models to a schedule, and then a refresh."""

import json
import os
import shlex
import shutil
import subprocess
from itertools import takewhile

import numpy as np
import pytest
from tieline.operations.programs import program
from tieline.study import load_study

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

        # A folder from `files` has no record of an import. Only one operator refreshes it.
        held = tmp_path / "held"
        assert rig("files", "--out", held).status == 0
        before = load_study(held)
        (file := tmp_path / "be.uct").write_text(file.read_text().replace("   2000", "   2200"))
        assert tieline("import-network", file, held).status == 0
        after = load_study(held)
        (grid := before.grid.message()).import_stamp = after.grid.message().import_stamp
        assert after.grid.message() == grid
        old, new = (json.loads(study.area_json["BE"]) for study in (before, after))
        assert new.pop("network")["lines"] != old.pop("network")["lines"]
        assert new == old | {"x-import": new["x-import"]}


def test_the_whole_page_leads_to_a_weeks_benefit(tmp_path):
    shutil.copytree(ROOT / "tests/generate/models", tmp_path, dirs_exist_ok=True)
    names = "study/units", "study/units-2", "be-demand", "limits", "week"
    tables, printed = (tmp_path / f"{name}.csv" for name in names), ""
    path = {"PATH": f"{program('tieline').parent}:{os.environ['PATH']}"}
    try:
        for kind, text in blocks("docs/pilot.md"):
            if kind == "csv":
                next(tables).write_text(text)
            elif kind == "sh":
                script = ["bash", "-ec", text.replace("tieline up", "tieline up --replicas 1")]
                printed = subprocess.check_output(
                    script, cwd=tmp_path, env=os.environ | path, text=True
                )
    finally:
        tieline("down", "--dir", tmp_path / "cluster")
    (total,) = (line.split() for line in printed.splitlines() if line.split()[:1] == ["total"])
    assert "Not counted" not in printed
    baseline, cost, _, income, gain = (int(figure.replace(",", "")) for figure in total[1:])
    assert baseline == 55 * (167 * 500 + 350)  # France's one unit meets what Germany does not.
    assert gain == pytest.approx(baseline - cost + income, abs=2)
