"""A release has one number, wherever it is asked for."""

import re
import subprocess

import pytest
from tieline.client.protocol import BORDER, PROTOCOL
from tieline.operations.programs import program

from tests.docs.markdown import ROOT


@pytest.mark.parametrize("name", ["tieline", "tielined"])
def test_the_version_is_the_newest_in_the_changelog(name: str) -> None:
    newest = re.findall(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.M)[0]
    said = subprocess.check_output([program(name), "--version"], text=True)
    assert said == f"{name} version {newest} (protocol {PROTOCOL}, border {BORDER})\n"
