"""The Schedule_MarketDocument of IEC 62325-451-2, schema 5.2: one area's cross-border schedule.

The order of the elements is the schema's. The codes are from ENTSO-E's code lists.

The sender's role is A16 (coordination centre operator), and the receiver's is A04 (system
operator). A delivery day's `mRID` is the area's code and the date. Its `revisionNumber` counts the
versions that may have changed that day, up to 999. A tie that an earlier revision had stays, with
zeros. Any other document has the area's code
and the version's number, at revision 1. `matching_Time_Period` gives the periods that the run could
change, if it kept some. Quantities are in MW, to three decimal places.
"""

from __future__ import annotations

import hashlib
from collections.abc import Iterable
from typing import TYPE_CHECKING
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from tieline.api.exports.codes import Codes
from tieline.client import BadRequestError

if TYPE_CHECKING:
    from tieline.api.schedule_data import ScheduleData

NAMESPACE = "urn:iec62325.351:tc57wg16:451-2:scheduledocument:5:2"

CROSS_BORDER_SCHEDULE = "A30"
DAY_AHEAD, INTRADAY_TOTAL = "A01", "A18"
DETAILED = "A01"
COORDINATION_CENTRE_OPERATOR, SYSTEM_OPERATOR = "A16", "A04"
EXTERNAL_TRADE_WITHOUT_EXPLICIT_CAPACITY = "A06"
ACTIVE_POWER = "8716867000016"
BY_AREA = "A01"
MEGAWATT = "MAW"
FIXED_BLOCKS = "A01"
EIC = "A01"
LAST_REVISION = 999


def market_document(schedule: ScheduleData, area: str, codes: Codes) -> str:
    """From the coordinator to an area's operator. The same version always gives the same text."""
    _check(schedule)
    root = _header(schedule, area, codes)
    own = schedule.of_area(area)
    flows = [(name, tie, own.flows_mw[name]) for name, tie in own.ties.items()]
    # A receiver rejects a revision that lacks a series of an earlier one (reason code A52).
    former = (tie for tie in schedule.former_ties if area in (tie.from_area, tie.to_area))
    flows += [(tie.name, tie, [0.0] * schedule.periods) for tie in former]
    for name, tie, flows_mw in flows:
        # A quantity has no sign, so each direction is a series of its own.
        for sign, ends in ((1, (tie.from_area, tie.to_area)), (-1, (tie.to_area, tie.from_area))):
            series = _series(root, name, *ends, codes)
            _period(series, schedule, (sign * mw for mw in flows_mw))
    indent(root)
    return f'<?xml version="1.0" encoding="UTF-8"?>\n{tostring(root, "unicode")}\n'


def _check(schedule: ScheduleData) -> None:
    if schedule.version is None:
        raise BadRequestError("a what-if is not in force, and so has no market document")
    if not schedule.decided.timestamp():
        raise BadRequestError(
            f"the market document of version {schedule.version} cannot be written again: its time "
            "and kind were lost when the coordinator was restored from a backup"
        )
    if schedule.revision > LAST_REVISION:
        raise BadRequestError(
            f"--day: {schedule.day} has had {schedule.revision} revisions, and a market "
            f"document's end at {LAST_REVISION}: export the whole version instead"
        )
    if schedule.period_minutes % 1 or schedule.time_of(0).timestamp() % 60:
        raise BadRequestError("a market document needs periods that start on whole minutes")


def _header(schedule: ScheduleData, area: str, codes: Codes) -> Element:
    root, domain = Element("Schedule_MarketDocument", xmlns=NAMESPACE), codes.of("areas", area)
    # A delivery day is one document, which later versions revise. A whole version is its own.
    _add(root, "mRID", f"{domain}-{schedule.day or schedule.version}")
    _add(root, "revisionNumber", str(schedule.revision))
    _add(root, "type", CROSS_BORDER_SCHEDULE)
    _add(root, "process.processType", INTRADAY_TOTAL if schedule.intraday else DAY_AHEAD)
    _add(root, "process.classificationType", DETAILED)
    _add(root, "sender_MarketParticipant.mRID", codes.coordinator(), codingScheme=EIC)
    _add(root, "sender_MarketParticipant.marketRole.type", COORDINATION_CENTRE_OPERATOR)
    _add(root, "receiver_MarketParticipant.mRID", codes.of("operators", area), codingScheme=EIC)
    _add(root, "receiver_MarketParticipant.marketRole.type", SYSTEM_OPERATOR)
    _add(root, "createdDateTime", f"{schedule.decided:%Y-%m-%dT%H:%M:%SZ}")
    _interval(root, "schedule_Time_Period.timeInterval", schedule, 0)
    _add(root, "domain.mRID", domain, codingScheme=EIC)
    if 0 < schedule.from_period < schedule.periods:
        _interval(root, "matching_Time_Period.timeInterval", schedule, schedule.from_period)
    return root


def _series(root: Element, tie: str, exporter: str, importer: str, codes: Codes) -> Element:
    series = SubElement(root, "TimeSeries")
    # A receiver follows a series through revisions by this, so it must not depend on the others.
    meaning = "\n".join((tie, exporter, importer))
    _add(series, "mRID", hashlib.sha256(meaning.encode()).hexdigest()[:16])
    _add(series, "version", root.findtext("revisionNumber", ""))
    _add(series, "businessType", EXTERNAL_TRADE_WITHOUT_EXPLICIT_CAPACITY)
    _add(series, "product", ACTIVE_POWER)
    _add(series, "objectAggregation", BY_AREA)
    _add(series, "in_Domain.mRID", codes.of("areas", importer), codingScheme=EIC)
    _add(series, "out_Domain.mRID", codes.of("areas", exporter), codingScheme=EIC)
    _add(series, "connectingLine_RegisteredResource.mRID", codes.of("ties", tie), codingScheme=EIC)
    _add(series, "measurement_Unit.name", MEGAWATT)
    _add(series, "curveType", FIXED_BLOCKS)
    return series


def _period(series: Element, schedule: ScheduleData, flows_mw: Iterable[float]) -> None:
    period = SubElement(series, "Period")
    _interval(period, "timeInterval", schedule, 0)
    _add(period, "resolution", f"PT{schedule.period_minutes:.0f}M")
    for position, mw in enumerate(flows_mw, start=1):
        point = SubElement(period, "Point")
        _add(point, "position", str(position))
        _add(point, "quantity", f"{max(0.0, mw):.3f}")


def _interval(parent: Element, name: str, schedule: ScheduleData, from_period: int) -> None:
    interval = SubElement(parent, name)
    for end, period in (("start", from_period), ("end", schedule.periods)):
        _add(interval, end, f"{schedule.time_of(period):%Y-%m-%dT%H:%MZ}")


def _add(parent: Element, name: str, text: str, **attributes: str) -> None:
    SubElement(parent, name, attributes).text = text
