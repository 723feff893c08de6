"""The manual names one exception for all bad input."""

from dataclasses import replace
from datetime import date

import pytest
from tieline import BadRequestError, Client
from tieline.operations.party.party import Party

from tests.api.exports.made import WEST, schedule


def test_a_misspelt_study(tmp_path):
    (tmp_path / "grid.json").write_text('{"periodz": 4}')
    with pytest.raises(BadRequestError, match=r"grid\.json"), Client.local(tmp_path):
        pass


def test_a_bad_file_of_codes(tmp_path):
    (codes := tmp_path / "codes.json").write_text('{"areaz": {}}')
    with pytest.raises(BadRequestError, match="areaz"):
        schedule().to_market_document(WEST, codes)


@pytest.mark.parametrize("period", [-1, 2**32])
def test_a_period_out_of_range(tmp_path, period):
    Party.found(tmp_path, None, ["127.0.0.1:1"])
    with pytest.raises(BadRequestError, match="from_period"):
        Client(tmp_path).run(from_period=period)


def test_a_report_of_a_delivery_day(tmp_path):
    Party.found(tmp_path, WEST, ["127.0.0.1:1"])
    with pytest.raises(BadRequestError, match="a report is of one plan"):
        Client(tmp_path).report(replace(schedule(), day=date(2030, 1, 1)))


@pytest.mark.parametrize(
    ("method", "name"),
    [("schedule", "version"), ("versions", "after"), ("explain", "version"), ("explain", "since")],
)
def test_a_negative_version(tmp_path, method, name):
    Party.found(tmp_path, None, ["127.0.0.1:1"])
    with pytest.raises(BadRequestError, match=f"{name}: must be a version"):
        getattr(Client(tmp_path), method)(**{name: -1})


@pytest.mark.parametrize(
    ("method", "name"),
    [
        ("run", "key"),
        ("run", "scenario"),
        ("schedule", "run"),
        ("trace", "run"),
        ("explain", "run"),
    ],
)
def test_text_with_an_undecodable_byte(tmp_path, method, name):
    Party.found(tmp_path, None, ["127.0.0.1:1"])
    with pytest.raises(BadRequestError, match=f"{name}: .* is not UTF-8"):
        getattr(Client(tmp_path), method)(**{name: "Z\udcfcrich"})
