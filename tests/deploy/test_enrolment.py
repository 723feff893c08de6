"""Enrolment takes no input that would then go unused."""

from pathlib import Path

import pytest
from tieline.client import BadRequestError
from tieline.operations.party import enrolment
from tieline.operations.party.party import Party

from tests.cluster.rig import tieline


def test_a_folder_that_systemd_would_not_find_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(enrolment, "UNITS_FOLDER", tmp_path)
    for name in ("zürich-gateway-0", "north gateway"):
        with pytest.raises(BadRequestError, match="systemd"):
            enrolment.request(tmp_path / name)
    assert not [*tmp_path.iterdir()]
    party = Party.found(tmp_path / "party", "zürich", ["127.0.0.1"])
    party.enrol(tmp_path / "zurich-gateway-0", "gateway", "zürich-gateway-0")


def test_a_setting_that_would_be_dropped_is_refused(tmp_path: Path) -> None:
    party = Party.found(tmp_path / "party", "north", ["127.0.0.1"])
    enrol = ("party", "enrol", party.folder, tmp_path / "holder", "--name", "ann", "--role")
    tieline(*enrol, "operator", "--set", "warm_runs=1").assert_bad_input("--set", "operator")
    twice = ("--set", "warm_runs=1", "--set", "warm_runs=2")
    tieline(*enrol, "worker", *twice).assert_bad_input("warm_runs", "twice")
    assert not (tmp_path / "holder").exists()
