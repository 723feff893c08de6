"""The references that `make references` writes."""

import os
import re
import subprocess
import sys

import pytest

from tests.docs.markdown import ROOT
from tests.privacy.test_access import AT_COORDINATOR, AT_GATEWAY

ELSEWHERE = {
    "COLUMNS": "37",
    "FORCE_COLOR": "1",
    "HOME": "/nowhere",
    "LC_ALL": "C",
    "TIELINE_DIR": "/nowhere",
    "TZ": "Asia/Kolkata",
}


@pytest.mark.parametrize("elsewhere", [False, True])
def test_they_are_current_on_any_machine(tmp_path, elsewhere):
    one_core = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))] if elsewhere else []
    subprocess.run(
        [*one_core, sys.executable, "-m", "docs.site.reference", tmp_path],
        cwd=tmp_path if elsewhere else ROOT,
        env=os.environ | {"PYTHONPATH": str(ROOT)} | (ELSEWHERE if elsewhere else {}),
        check=True,
    )
    for name in "docs/api.md", "docs/commands.md", "docs/openapi.json", "README.md":
        text = (tmp_path / name).read_text()
        assert text == (ROOT / name).read_text(), "run `make references`"
        assert not re.search(rf"[\s`]{re.escape(str(ROOT))}[/`]", text)


def test_the_api_has_every_call_that_a_person_may_make_with_its_callers():
    documented = {
        f"{section.split()[0]}/{call}": set(re.findall(r"\w+", re.sub(r"at\s\w+\s\w+:", "", roles)))
        for section in (ROOT / "docs/api.md").read_text().split("\n## ")
        for call, roles in re.findall(r"^- \*\*(\w+)\*\* \(([^)]*)\)", section, re.M)
    }
    allowed = {}
    for call in AT_COORDINATOR | AT_GATEWAY:
        callers = AT_COORDINATOR.get(call, set()) | AT_GATEWAY.get(call, set())
        roles = {identity.rpartition("/")[2] for identity in callers}
        if roles & {"dispatcher", "reader", "operator"}:
            allowed[call] = roles
    assert documented == allowed
