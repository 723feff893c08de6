"""Spans, titles and captions that a forecast's reader could take for something else."""

from zoneinfo import ZoneInfo

import pytest
from tieline.study import InputError
from tieline.study.area_file import AreaFile
from tieline.study.documents import merge_patch
from tieline.study.usual_values import follow_patch, lengthened

from tests.study.test_forecast import AREA, patch
from tests.study.test_forecast_meaning import HOUR, NETWORK, hours_set

NEW_YORK = ZoneInfo("America/New_York")
ROW = "2030-01-31 14:00,1"


def rows(*times):
    return "time,demand\n" + "".join(f"2030-01-31 {time},1\n" for time in times)


@pytest.mark.parametrize(
    "span",
    [
        "14:00Z/2030-01-31 13:00Z",
        "14:00Z/2030-01-31 14:00Z",
        "23:00 - 2030-01-31 01:00",
        "14:00 - 13:00",
        "14:00-14:00",
        "12:00-1:00",
    ],
)
def test_a_span_must_end_after_it_begins(span):
    with pytest.raises(InputError, match=r"line 2, time.*no clear end"):
        hours_set(rows(span))


@pytest.mark.parametrize(
    "text",
    [
        "Datum;Uhrzeit;demand;reserves\n31.01.2030;08:00-12:00;1;\n31.01.2030;09:00-12:00;;2",
        "Datum;Uhrzeit;demand;reserves\n31.01.2030;16:00-05:00;1;\n31.01.2030;22:00-05:00;;2",
        rows("08:00-12:00", "09:00-12:00"),
        rows("8:00-10"),
        rows("03:00 - 04:00", "04:00 -05:00"),
    ],
)
@pytest.mark.parametrize("zone", [ZoneInfo("Europe/Berlin"), NEW_YORK, None])
def test_a_span_is_not_taken_for_an_offset(text, zone):
    with pytest.raises(InputError, match=r"line \d.*an end or an offset"):
        hours_set(text, zone=zone)


@pytest.mark.parametrize(
    ("header", "words"),
    [
        ("time,demand\n(UTC),", "line 2, time.*UTC"),
        ("time,demand\n(hour ending),", "line 2, time.*hour ending"),
        ("UTC,MW\ntime,demand", "line 1.*UTC.*Berlin"),
        (",MWh\ntime,demand", r"line 1.*MWh.*demand \[MW\]"),
        ("Hour ending,\ntime,demand", "line 1.*each row begins"),
    ],
)
def test_no_row_of_a_header_is_dropped(header, words):
    with pytest.raises(InputError, match=words):
        hours_set(f"{header}\n{ROW}")


AROUND = pytest.mark.parametrize("form", ["{note}\n{table}", "{table}\n{note},"])


@AROUND
@pytest.mark.parametrize(
    ("note", "words"),
    [
        ("All times are in UTC", "UTC.*Berlin"),
        ("Time zone: America/New_York", "New_York.*Berlin"),
        ("Load forecast (EET)", "EET.*Berlin"),
        ("load_forecast_utc", "utc.*Berlin"),
        ("Issued 08:00 CET. Times in GMT+2", "GMT.2.*Berlin"),
        ("All times in UTC (not CET)", "UTC.*Berlin"),
        ("Times in Z", "Z.*Berlin"),
        ("Expected load from 2030-01-31 00:00 UTC", "UTC.*Berlin"),
        ("Issued by Meteo in UTC at 08:00 CET", "UTC.*Berlin"),
        ("Issued by Meteo UTC at 08:00 CET", "UTC.*Berlin"),
        ("Issued by Meteo starting at 00:00 UTC", "UTC.*Berlin"),
        ("Issued By Meteo Starting At 00:00 UTC", "UTC.*Berlin"),
        ("Issued by Meteo. Day Begins at 00:00 UTC", "UTC.*Berlin"),
        ("Averaged by Hour at 00:00 UTC", "UTC.*Berlin"),
        ("Issued by Meteo at 08:00 UTC. Times in UTC", "UTC.*Berlin"),
        ("Forecast Issued By Meteo For Delivery On 2030-01-31 14:00 UTC", "UTC.*Berlin"),
        ("Exported by Ann on 30.01.2030 08:00 Timezone=UTC", "UTC.*Berlin"),
        ("Exported 30.01.2030 08:00 Timezone:UTC", "UTC.*Berlin"),
        ("Exported 08:00 Timezone(UTC)", "UTC.*Berlin"),
        ("Exported 08:00 Timezone[UTC]", "UTC.*Berlin"),
        ("Exported 08:00 Timezone-UTC", "UTC.*Berlin"),
        ("Wind in MW and load in kW", "kW"),
        ("ALL VALUES IN KW", "KW"),
        ("All values in MWh", "MWh"),
        ("Load forecast (GW)", "GW"),
        ("Hours are hour-ending", "each row begins"),
        ("A time marks the end of the interval", "each row begins"),
    ],
)
def test_a_sentence_that_changes_the_tables_meaning_is_not_dropped(form, note, words):
    with pytest.raises(InputError, match=rf"line \d.*{words}"):
        hours_set(form.format(note=note, table=f"time,demand\n{ROW}"))


@AROUND
@pytest.mark.parametrize(
    ("note", "header"),
    [
        ("Times in CET/CEST and values in MW", "time,demand"),
        ("Issued 2030-01-30 08:00 UTC", "time,demand"),
        ("Downloaded on 30 Jan 2030 at 08:00 UTC", "time,demand"),
        ("Issued by Meteo at 08:00 UTC", "time,demand"),
        ("Prepared by the DWD on 30 Jan 2030 at 08:00 UTC", "time,demand"),
        ("Issued 2030-01-30 by 50Hertz at 08:00 UTC", "time,demand"),
        ("Erstellt von Météo-Suisse am 30.01.2030 um 08:00 UTC", "time,demand"),
        ("Issued by Endesa at 08:00 UTC+00:00", "time,demand"),
        ("Lastprognose KW 5", "time,demand"),
        ("CET (UTC+1) or CEST (UTC+2)", "time,demand"),
        ("COST for North/South", "time,demand"),
        ("With a battery of 20 MWh at 80 EUR/MWh", "start (Europe/Berlin),demand [MW]"),
        ("Converted from UTC and kW", "time (Europe/Berlin),demand [MW]"),
    ],
)
def test_other_sentences_are_skipped(form, note, header):
    assert hours_set(form.format(note=note, table=f"{header}\n{ROW}")) == {13: 1}


@pytest.mark.parametrize(
    "text",
    [
        f"time,demand\nrevised,\n2030-01-31 10:00,2\n\ntime,demand\n{ROW}",
        f"demand,time\nMW,\n2,2030-01-31 10:00\n\ntime,demand\n{ROW}",
        f"Forecast\ntime,demnd\n2030-01-31 10:00,2\n\ntime,demand\n{ROW}",
        "Forecast\nperiod,demnd\n1,2\n\nperiod,demand\n2,1",
    ],
)
def test_a_first_block_is_no_title(text):
    with pytest.raises(InputError, match=r"line 3.*above the header"):
        hours_set(text)


@pytest.mark.parametrize(
    ("text", "hours"),
    [
        (rows("18:00 - 06:00"), range(23, 35)),
        (rows("00:00 - 00:00"), range(5, 29)),
        (rows("06:00 - 2030-02-01 06:00"), range(11, 35)),
        (rows("01:00-05:00", "02:00-05:00"), [6, 7]),
        (rows("09:00 -05:00"), [14]),
        (rows("09:00:00-06"), [15]),
        ("Issued,2030-01-30 08:00 UTC,Version,3\n" + rows("14:00") + "Source: ours,", [19]),
        ("UTC,MW\n" + rows("14:00Z"), [14]),
        ("Zone,America/New_York\n" + rows("14:00"), [19]),
    ],
)
def test_what_leaves_no_doubt_is_read(text, hours):
    assert hours_set(text, zone=NEW_YORK) == dict.fromkeys(hours, 1)


@pytest.mark.parametrize("as_scenario", [True, False])
def test_two_forecasts_keep_each_others_constants(as_scenario):
    first = patch("time,gas.marginal_cost\n2030-01-13T12:00Z,80", NETWORK)
    file = NETWORK if as_scenario else merge_patch(NETWORK, first)
    second = patch("time,wind.p_max_pu\n2030-01-13T12:00Z,1", file)
    follow_patch(file, second, HOUR)
    file = merge_patch(merge_patch(file, second), first if as_scenario else {})
    units = lengthened(file, 6)["generators"]
    assert units["gas"]["marginal_cost"] == [50, 80, 50, 50, 50, 50]
    assert units["wind"]["p_max_pu"] == [0.5, 1, 0.5, 0.5, 0.5, 0.5]


def test_a_forecast_that_adds_a_period_to_a_pypsa_network_must_fill_each_list():
    wind = {"p_max_pu": [0.5, 0.6, 0.5, 0.6], "p_set": [None, 0.5, None, None]}
    network = merge_patch(NETWORK, {"generators": {"wind": wind}})
    with pytest.raises(InputError, match=r"wind\.p_max_pu.*no number for 2030-01-13T15"):
        patch("time,town\n2030-01-13T15:00Z,5", network)
    whole = patch("time,town,wind.p_max_pu\n2030-01-13T15:00Z,5,0.7", network)
    assert [series[4:] for series in whole["generators"]["wind"].values()] == [[0.7], [None]]


@pytest.mark.parametrize(
    ("kind", "field"), [("storage_units", "state_of_charge_set"), ("stores", "e_set")]
)
def test_a_final_level_does_not_last_into_a_period_that_a_forecast_adds(kind, field):
    network = merge_patch(NETWORK, {kind: {"lake": {field: [None, None, None, 100]}}})
    longer = patch("time,town\n2030-01-13T15:00Z,5", network)
    assert longer[kind]["lake"][field] == [None, None, None, 100, None]


def test_a_forecast_that_adds_a_period_lifts_no_derating():
    def derated(available_mw):
        coal = {"thermal_generators": {"coal": {"available_mw": available_mw}}}
        return merge_patch(AREA | {"renewable_generators": {}}, coal)

    tomorrow = "time,demand\n2030-01-13T15:00Z,50"
    with pytest.raises(InputError, match=r"coal\.available_mw.*no number for 2030-01-13T15"):
        patch(tomorrow, derated([None, None, 70, 70]))
    over = patch(tomorrow, derated([None, 70, 70, None]))
    assert over["thermal_generators"]["coal"]["available_mw"] == [None, 70, 70, None, None]


def test_a_scenarios_constant_follows_a_file_that_a_forecast_has_lengthened():
    area = AREA | {"thermal_generators": {}, "renewable_generators": {}}
    scenario = patch("time,reserves\n2030-01-13T12:00Z,8", area)
    longer = merge_patch(area, patch("time,demand\n2030-01-13T15:00Z,50", area))
    assert [*AreaFile.over(merge_patch(longer, scenario), 4).reserves] == [1, 8, 1, 1, 1]
