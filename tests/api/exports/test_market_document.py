"""The document is read back by bindings that entsoe-apy generated from ENTSO-E's schemas."""

import json
import os
import re
import subprocess
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import fromstring

import pytest
from entsoe.xml_models.iec62325_451_2_schedule_v5_2 import ScheduleMarketDocument
from pydantic import BaseModel
from tieline.api.exports.codes import check_eic
from tieline.client import BadRequestError
from tieline.study import InputError
from xsdata.exceptions import ParserError
from xsdata.formats.dataclass.parsers.config import ParserConfig
from xsdata_pydantic.bindings import XmlParser, XmlSerializer

from tests.api.exports.made import EAST, FAR, WEST, schedule

# The schema is ENTSO-E's, so the repository has no copy. Install xmllint, and name
# iec62325-451-2-schedule_v5_2.xsd here, in a folder with the two code lists that it imports. They
# are in ENTSO-E's EDI library. We used version 91 of the lists, from public/schemas in the
# repository Fingrid/reservimarkkinat.
SCHEMA = os.environ.get("SCHEDULE_XSD")

CODES = {
    "coordinator": "10X1001A1001A450",
    "operators": {WEST: "10XFR-RTE------Q"},
    "areas": {WEST: "10YFR-RTE------C", EAST: "10YDE-VE-------2"},
    "ties": {"link, 1": "10YBE----------2"},
}


def read(text: str) -> Any:
    strict = ParserConfig(fail_on_unknown_attributes=True, fail_on_converter_warnings=True)
    document = XmlParser(config=strict).from_string(text, ScheduleMarketDocument)
    check_facets(document)
    return document


def check_facets(element: BaseModel) -> None:
    """The bindings record the schema's patterns, lengths and ranges, and do not enforce them."""
    for name, field in type(element).model_fields.items():
        facets, content = field.xsdata_metadata, getattr(element, name)  # type: ignore[attr-defined]
        values = content if isinstance(content, list) else [] if content is None else [content]
        assert len(values) >= facets.get("min_occurs", 0)
        for value in values:
            if isinstance(value, BaseModel):
                check_facets(value)
            assert "pattern" not in facets or re.fullmatch(facets["pattern"], value)
            assert "max_length" not in facets or len(value) <= facets["max_length"]
            assert "min_inclusive" not in facets or value >= facets["min_inclusive"]


@pytest.fixture
def codes(tmp_path: Path) -> Path:
    (tmp_path / "codes.json").write_text(json.dumps(CODES))
    return tmp_path / "codes.json"


def test_each_direction_is_read_back_between_the_right_areas(codes: Path) -> None:
    document = read(schedule().to_market_document(WEST, codes))
    found = {
        (series.out_domain_m_rid.value, series.in_domain_m_rid.value): {
            point.position: float(point.quantity) for point in series.period[0].point
        }
        for series in document.time_series
    }
    assert found == {
        ("10YFR-RTE------C", "10YDE-VE-------2"): {1: 100.123, 2: 0, 3: 0, 4: 0},
        ("10YDE-VE-------2", "10YFR-RTE------C"): {1: 0, 2: 0, 3: 250.5, 4: 0},
    }
    period = document.time_series[0].period[0]
    assert period.time_interval == document.schedule_time_period_time_interval
    assert period.time_interval.start == "2028-02-28T23:30Z"
    assert period.time_interval.end == "2028-02-29T00:30Z"
    assert period.resolution.minutes == 15
    assert document.receiver_market_participant_m_rid.value == "10XFR-RTE------Q"
    assert document.process_process_type.value == "A01"


def test_an_intraday_document_says_what_may_have_changed() -> None:
    document = read(schedule(from_period=2, intraday=True).to_market_document(EAST))
    assert document.process_process_type.value == "A18"
    assert document.matching_time_period_time_interval.start == "2028-02-29T00:00Z"
    assert len({series.m_rid for series in document.time_series}) == 4


def test_the_elements_are_in_the_order_in_which_the_bindings_write_them() -> None:
    ours = schedule(from_period=2).to_market_document(EAST)
    theirs = XmlSerializer().render(read(ours))
    assert [e.tag for e in fromstring(ours).iter()] == [e.tag for e in fromstring(theirs).iter()]


@pytest.mark.parametrize(
    ("right", "wrong"),
    [
        (">A30<", ">A3000<"),
        ("<revisionNumber>1<", "<revisionNumber>1234<"),
        ("23:30Z", "23:30:00Z"),
        (">tieline<", ">a-name-of-seventeen<"),
        ("<position>1<", "<position>0<"),
        ("curveType", "curveKind"),
        ("<product>8716867000016</product>", ""),
    ],
)
def test_the_reader_would_notice_a_mistake(right: str, wrong: str) -> None:
    with pytest.raises((ParserError, ValueError, AssertionError)):
        read(schedule().to_market_document(EAST).replace(right, wrong))


@pytest.mark.skipif(not SCHEMA, reason="set SCHEDULE_XSD to iec62325-451-2-schedule_v5_2.xsd")
def test_the_schema_itself_accepts_it(codes: Path) -> None:
    def is_valid(text: str) -> bool:
        command = ["xmllint", "--noout", "--schema", str(SCHEMA), "-"]
        return subprocess.run(command, input=text.encode()).returncode == 0

    assert is_valid(text := schedule().to_market_document(WEST, codes))
    assert is_valid(schedule(from_period=2, intraday=True).to_market_document(EAST))
    assert is_valid(schedule(ties={}).to_market_document(FAR))
    assert not is_valid(text.replace(">A30<", ">A3000<"))


def test_a_mistyped_or_missing_code_is_named(codes: Path) -> None:
    with pytest.raises(InputError, match=f"codes.json: areas.{FAR}: is missing"):
        schedule().to_market_document(FAR, codes)
    codes.write_text(json.dumps(CODES | {"coordinator": "10X1001A1001A540"}))
    with pytest.raises(InputError, match=r"codes\.json: coordinator: .* last character"):
        schedule().to_market_document(WEST, codes)
    with pytest.raises(ValueError, match="16"):
        check_eic("10YFR-RTE")


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"version": None}, "what-if"),
        ({"start": None}, "--start"),
        ({"period_minutes": 0.5}, "whole minutes"),
        ({"start": datetime(2028, 1, 1, 0, 0, 30, tzinfo=UTC)}, "whole minutes"),
    ],
)
def test_what_the_standard_cannot_say_is_refused(changes: dict[str, Any], words: str) -> None:
    with pytest.raises(BadRequestError, match=words):
        schedule(**changes).to_market_document(WEST)


def test_a_series_keeps_its_identifier_whatever_other_ties_there_are():
    whole, meanings = schedule(), set()
    for ties in (whole.ties, dict([*whole.ties.items()][::-1]), dict([*whole.ties.items()][1:])):
        document = read(replace(whole, ties=ties).to_market_document(EAST))
        meanings |= {
            (s.m_rid, s.connecting_line_registered_resource_m_rid.value, s.out_domain_m_rid.value)
            for s in document.time_series
        }
    assert len(meanings) == len({identifier for identifier, *_ in meanings}) == 4
