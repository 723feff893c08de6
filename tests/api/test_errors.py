"""The manual names one exception for all bad input."""

import pickle
from dataclasses import replace
from datetime import date, timedelta
from unittest.mock import Mock

import pytest
from tieline import BadRequestError, Client, RefusedError, adapter, api, client, study
from tieline.operations.cluster import loading
from tieline.operations.party.party import Party
from tieline.v1.coordinator_pb2 import Run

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


@pytest.mark.parametrize("seconds", [-100, 0])
def test_a_deadline_that_has_passed(tmp_path, seconds):
    Party.found(tmp_path, None, ["127.0.0.1:1"])
    with pytest.raises(BadRequestError, match="deadline: must be positive"):
        Client(tmp_path).run(timedelta(seconds=seconds))


def test_a_scenario_whose_name_fits_no_folder_is_left_to_the_coordinator(tmp_path):
    (tmp_path / "scenarios").mkdir()
    cluster, check = Mock(folder=tmp_path, settings=Mock(study=str(tmp_path))), Mock()
    loading.load_scenario(cluster, "x" * 400, check)
    check.assert_not_called()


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


ARGUMENTS = {
    RefusedError: (Run(id="r", reason="no agreement", latest_version=3), {"a": "no plan"}),
    study.InputError: ("a.json", "demand", "is negative"),
}
PUBLIC = {
    name: getattr(each, name) for each in (api, client, study, adapter) for name in each.__all__
}


@pytest.mark.parametrize("name", [name for name in PUBLIC if name.endswith("Error")])
def test_an_error_can_cross_to_another_process(name):
    """Otherwise a `multiprocessing.Pool` hangs."""
    error = PUBLIC[name](*ARGUMENTS.get(PUBLIC[name], ["a reason"]))
    error.add_note("in a worker")
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), copy.args) == (type(error), str(error), error.args)
    assert vars(copy) == vars(error)
