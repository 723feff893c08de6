"""A day that is under way: forecasts in CSV, what-ifs, exports, and the API as it is described."""

import http.client
import json
import re
import ssl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from tieline import Client
from tieline.client import Access, Gateway

from tests.cluster.rig import NORTH, Rig, tieline, write_json
from tests.docs.markdown import ROOT

pytestmark = pytest.mark.xdist_group("data-in-and-out")  # They share one cluster.

PERIOD = timedelta(hours=12)
START = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0) - timedelta(days=1)
API = json.loads((ROOT / "docs/openapi.json").read_text())
KINDS: dict[str, list[type]] = {
    "object": [dict],
    "array": [list],
    "string": [str],
    "boolean": [bool],
    "integer": [int],
}
KINDS["number"] = [int, float]


@pytest.fixture(scope="module")
def rig(tmp_path_factory) -> Iterator[Rig]:
    rig = Rig(tmp_path_factory.mktemp("data"), 3, "--replicas", 1)
    for path in (rig.study / "grid.json", *rig.study.glob("areas/*")):
        timed = {"start": START.isoformat()} | (
            {"period_minutes": 720} if path.stem == "grid" else {}
        )
        write_json(path, json.loads(path.read_text()) | timed)
    with rig.running():
        rig.commit()
        yield rig


def test_a_what_if_leaves_the_passed_hours_alone_unless_told(rig):
    what_if, latest = Client(rig.folder).run(what_if=True), Client(rig.folder).schedule()
    assert what_if.from_period in (3, 4, 5)
    assert what_if.flows.iloc[:3].equals(latest.flows.iloc[:3])
    assert rig.run("--what-if", "--from-period", 0).json()["from_period"] == 0


def test_a_forecast_changes_just_its_own_hours(rig, tmp_path):
    demand = json.loads((rig.study / f"areas/{NORTH}.json").read_text())["demand"]
    demand[7] = int(demand[7]) + 0.5
    forecast = tmp_path / "forecast.csv"
    rows = f"Prognose\nZeit;demand\n{START + 7 * PERIOD:%d.%m.%Y %H:%M};{int(demand[7])},5\n"
    forecast.write_text(rows, encoding="utf-8-sig")
    rig("revise", forecast, "--area", NORTH).assert_bad_input("forecast.csv", "line 3", "--zone")
    with Gateway(Access.open(rig.folder).endpoint(NORTH)) as gateway:
        for scenario in ("gale", ""):
            assert json.loads(gateway.area().json)["demand"] != demand
            rig("revise", forecast, "--area", NORTH, "--zone", "UTC", "--scenario", scenario)
            assert json.loads(gateway.area(scenario).json)["demand"] == demand


def test_only_its_own_operator_is_told_why_an_area_has_no_schedule(rig):
    unit = min(json.loads((rig.study / f"areas/{NORTH}.json").read_text())["thermal_generators"])
    stuck = {"must_run": 1, "available_mw": [1e4] * 7 + [0], "time_down_minimum": 1}
    write_json(
        rig.study / f"scenarios/stuck/areas/{NORTH}.json", {"thermal_generators": {unit: stuck}}
    )
    why = f"unit {unit} is obliged to run in period 7 by its must_run, but its available_mw"
    assert why in rig.run("--what-if", "--scenario", "stuck").json(3)["error"]
    assert why in rig("answered", "--area", NORTH).stdout
    assert unit not in str(tieline("follow", "--dir", rig.folder / "credentials/coordination"))


def test_each_version_revises_a_days_document(rig):
    day = "--day", f"{START + 6 * PERIOD:%Y-%m-%d}"
    for version in (rig.schedule()["version"], rig.run().json()["version"]):
        options = "--zone", "UTC", "--format", "iec", "--area", NORTH, "--json"
        found = rig("export", version, *day, *options).json()
        assert f"<revisionNumber>{version}<" in found["text"]
    rig("export", *day).assert_bad_input("--zone")
    rig("export", *day, "--zone", "Europe").assert_bad_input("--zone")
    rig("export", *day, "--zone", "Europe/Berlin").assert_bad_input("within a period")


def post(rig, path, request):
    endpoint = Access.open(rig.folder).endpoint(
        NORTH if re.search(r"\.(Gateway|Explanation)", path) else None
    )
    keys, (address,) = endpoint.credentials, endpoint.addresses.values()
    tls = ssl.create_default_context(cafile=keys.ca)
    tls.load_cert_chain(keys.certificate, keys.key)
    header = API["components"]["parameters"]["protocol"]
    headers = {"Content-Type": "application/json", header["name"]: header["schema"]["default"]}
    with closing(http.client.HTTPSConnection(address, timeout=60, context=tls)) as call:
        call.request("POST", path, json.dumps(request), headers)
        response = call.getresponse()
        reply, operation = json.loads(response.read()), API["paths"][path]["post"]
    described = operation["requestBody"], resolved(operation["responses"][str(response.status)])
    for message, part in zip((request, reply), described, strict=True):
        check(message, part["content"]["application/json"]["schema"])
    return reply


def resolved(part):
    *_, kind, name = part.get("$ref", "/").split("/")
    return API["components"][kind][name] if name else part


def check(value, schema):
    """Stricter than JSON Schema, since every field must be described."""
    schema = resolved(schema)
    if "oneOf" in schema:
        schema = schema["oneOf"][isinstance(value, str)]
    kinds = re.findall(r"\w+", str(schema.get("type", "string")))
    assert any(type(value) in KINDS[kind] for kind in kinds), (value, schema)
    assert value in schema.get("enum", [value])
    assert re.match(schema.get("pattern", ""), str(value))
    for item in value if isinstance(value, list) else ():
        check(item, schema["items"])
    for key, item in value.items() if isinstance(value, dict) else ():
        check(item, schema.get("additionalProperties") or schema["properties"][key])


def example(schema, depth=6):
    """A value with every field that is described. The depth ends a message that contains itself."""
    schema = resolved(schema)
    if "properties" in schema:
        barred = [both["required"][1] for both in schema.get("not", {}).get("anyOf", ())]
        fields = schema["properties"].items() if depth else ()
        return {k: example(inner, depth - 1) for k, inner in fields if k not in barred}
    if inner := schema.get("items") or schema.get("additionalProperties"):
        return [example(inner, depth)] if "items" in schema else {"k": example(inner, depth)}
    if schema.get("type") != "string":
        return False if schema.get("type") == "boolean" else 0
    other = "1s" if "pattern" in schema else START.isoformat() if "format" in schema else ""
    return schema.get("enum", [other])[-1]


def test_http_waits_for_the_next_version(rig):
    paths = [f"/tieline.v1.{group}Service/GetSchedule" for group in ("Coordinator", "Gateway")]
    latest = rig.schedule()["version"]
    assert [post(rig, path, {"after": latest, "wait": "0.01s"}) for path in paths] == [{}, {}]

    def wait(path):
        replies = (post(rig, path, {"after": latest, "wait": "30s"}) for _ in range(10))
        return int(next(filter(None, replies))["schedule"]["version"])

    with ThreadPoolExecutor() as pool:
        waits = pool.map(wait, paths)
        assert [rig.run().json()["version"]] * 2 == [*waits]


def test_the_daemon_takes_and_gives_what_is_described(rig):
    run = rig("runs", "--json").json()["runs"][0]["run"]
    for path, methods in API["paths"].items():
        request = example(methods["post"]["requestBody"]["content"]["application/json"]["schema"])
        # No change is made with a ticket whose mark the group never gave.
        ticket = {"ticket": {"mark": "none", "id": "1"}} if "ticket" in request else {}
        for field, value in request.items():
            assert "unmarshal" not in post(rig, path, {field: value} | ticket).get("message", "")
        if re.search("/(Get|List)", path):
            post(rig, path, {"run": run} if "run" in request else {})
