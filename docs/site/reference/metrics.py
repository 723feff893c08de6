"""The metrics with their help texts.

The daemon's are read from its source, since a node serves many of them only in some states.
"""

import re
from collections.abc import Iterator

from prometheus_client import Counter
from prometheus_client.metrics import MetricWrapperBase
from tieline.area.worker import monitor

from docs.site.reference.markdown import bullets, paragraph
from docs.site.reference.protos import ROOT

_INTRODUCTION = """
[The runbook](runbook.md) says how to collect these. Each name begins with `tieline_`,
and "whether" means 1 or 0. Every node also has Prometheus's `process_*`, and a replica has `go_*`
and etcd's metrics. Only a group's leader reports on areas, workers, open runs and the latest
version. Sum the counters and histograms over the replicas.
"""
_EVERY_REPLICA = "every replica"
_PLACES = {"coordinatorserver": "the coordinator", "gatewayserver": "a gateway"}
_GAUGE = re.compile(r'\bgauge\("(\w+)", "([^"]+)"(.*)')
_REGISTERED = re.compile(r'Name: "tieline_(\w+)", Help: "([^"]+)",\n(?:\s*Buckets: .*\n)?(.*)')


def section() -> Iterator[str]:
    yield "## Metrics"
    yield paragraph(_INTRODUCTION)
    for place, entries in (_of_replicas() | {"a worker": set(_of_workers())}).items():
        yield f"### On {place}"
        yield bullets(sorted(entries))


def _of_replicas() -> dict[str, set[str]]:
    found: dict[str, set[str]] = {place: set() for place in (_EVERY_REPLICA, *_PLACES.values())}
    for file in ROOT.glob("internal/**/*.go"):
        source = "" if file.stem.endswith("_test") else file.read_text("utf-8")
        entries = found[_PLACES.get(file.parent.name, _EVERY_REPLICA)]
        for name, meaning, rest in _GAUGE.findall(source):
            # Each label is followed by its value.
            entries.add(_entry(name, re.findall(r'"(\w+)", [^,]+', rest), meaning))
        for name, meaning, rest in _REGISTERED.findall(source):
            entries.add(_entry(name, re.findall(r'"(\w+)"', rest), meaning))
    return found


def _of_workers() -> Iterator[str]:
    for metric in vars(monitor).values():
        if isinstance(metric, MetricWrapperBase):
            [family] = metric.describe()
            name = family.name + ("_total" if isinstance(metric, Counter) else "")
            labels = list(metric._labelnames)
            yield _entry(name.removeprefix("tieline_"), labels, family.documentation)


def _entry(name: str, labels: list[str], meaning: str) -> str:
    return f"`{name}{{{','.join(labels)}}}`: {meaning}" if labels else f"`{name}`: {meaning}"
