"""A study with markers planted in the north's private files, and a search for them."""

import base64
import binascii
import re
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from tests.catalogue.handmade import unit_document
from tests.study.cases import write

PERIODS = 4
AREAS = ["north", "middle", "south"]
# The ties' names are public, but the north has no business with the second, nor the south with the
# first.
TIES = {"upper-tie": ("north", "middle"), "lower-tie": ("middle", "south")}
TIE_LIMIT_MW = 60.22140760
# In these scenarios a second tie closes a loop with the north's first, and both have a reactance.
LOOP, LOOP_WITHOUT_CONSENT, LOOP_TIE = "loop", "loop-without-consent", "second-upper-tie"
LOOP_WITHOUT_EQUIVALENT = "loop-without-equivalent"
# In this one that tie has no reactance, and the middle's network can take little from it.
TRANSIT = "transit"

# It is part of the name of each of the north's units, stores, buses, lines and errors.
NAME = "Zanzibarite"
# Paid in every period whatever the north does, and far above any other number in the study. So
# every cost or objective that the north computes is close to a small multiple of it.
STANDING_COST = 6180339.887498949
# The price of the unit that is at the margin.
MARGINAL_PRICE = 14.142135623730951
# What the north lacks in the scenario in which it has prices for that.
SHED_MW, RESERVE_SHORT_MW = 69.31471806, 23.02585093
NUMBERS = {
    "standing cost": STANDING_COST,
    "start-up cost": 271.8281828459045,
    "cost at full output": 577.2156649015329,
    "price of an idle unit": 91.59655941772190,
    # These two are in the scenario in which the north makes offers.
    "cost of idling": 1503.444450149838,
    "cost of a dear unit at full output": 3502.907875095892,
    "demand": 131.4159265358979,
    "demand of a private plan": 132.4717957244746,
    "demand that ends a vote": 834.6268416740731,
    "line limit": 466.9201609102990,
    "reactance": 0.1202056903159594,
    "emergency limit": 561.4594835668851,
    "stored energy": 268.5452001065306,
    "a store's capacity": 1282.427129100622,
    "a store's price": 86.60254037844386,
}


def write_study(folder: Path) -> Path:
    ties = {
        name: {"from": start, "to": end, "kind": "ac", "limit_mw": TIE_LIMIT_MW}
        for name, (start, end) in TIES.items()
    }
    files: dict[str, Any] = {
        "grid.json": {"periods": PERIODS, "areas": AREAS, "ties": ties},
        "areas/north.json": _north(),
        "areas/middle.json": _area(50, coal=unit_document(0, 200, 25)),
        "areas/south.json": _area(80, gas=unit_document(0, 200, 40)),
    }
    for area in ("north", "middle"):  # The south does not consent.
        files[f"areas/{area}.json"]["share_offers"] = True
    # Without the north's line, all its demand comes round the loop.
    first = {"reactance": 0.1, "emergency_limit_mw": 400}
    loop = {"upper-tie": first, LOOP_TIE: ties["upper-tie"] | first | {"reactance": 0.3}}
    consent = {"share_market_flows": True, "share_equivalent": True}
    placed = {"tie_bus": {LOOP_TIE: f"{NAME}-plant"}}
    secured = {"load_share": {"main": 1}, "lines": {}, "contingencies": "all"}
    secured |= {"generator_bus": {"coal": "main"}, "tie_bus": dict.fromkeys([*ties, *loop], "main")}
    for scenario in (LOOP, LOOP_WITHOUT_CONSENT, LOOP_WITHOUT_EQUIVALENT):
        files[f"scenarios/{scenario}/grid.json"] = {"ties": loop}
        files[f"scenarios/{scenario}/areas/north.json"] = consent | {"network": placed}
        files[f"scenarios/{scenario}/areas/middle.json"] = consent | {"network": secured}
    wide = ties["upper-tie"] | {"limit_mw": 400}
    files[f"scenarios/{TRANSIT}/grid.json"] = {"ties": {"upper-tie": wide, LOOP_TIE: wide}}
    files[f"scenarios/{TRANSIT}/areas/north.json"] = {"network": placed}
    files[f"scenarios/{TRANSIT}/areas/middle.json"] = {
        "network": {
            "load_share": {"main": 1, "spur": 0},
            "lines": {"weak": {"from": "main", "to": "spur", "reactance": 0.1, "limit_mw": 5}},
            "generator_bus": {"coal": "main"},
            "tie_bus": {"upper-tie": "main", "lower-tie": "main", LOOP_TIE: "spur"},
        }
    }
    return write(folder, files)


def _area(demand_mw: float, **units: dict[str, Any]) -> dict[str, Any]:
    return {
        "time_periods": PERIODS,
        "demand": demand_mw,
        "reserves": 0,
        "thermal_generators": units,
    }


def _north() -> dict[str, Any]:
    running = {"must_run": 1, "unit_on_t0": 1, "power_output_t0": 10, "time_up_t0": 5}
    start = [{"lag": 1, "cost": NUMBERS["start-up cost"]}]
    units = {
        f"{NAME}-standing": unit_document(10, 10, STANDING_COST / 10, time_down_t0=0, **running),
        f"{NAME}-base": unit_document(20, 100, NUMBERS["cost at full output"] / 100, startup=start),
        f"{NAME}-marginal": unit_document(0, 200, MARGINAL_PRICE),
        f"{NAME}-idle": unit_document(0, 1, NUMBERS["price of an idle unit"]),
    }
    units[f"{NAME}-standing"]["piecewise_production"] = [{"mw": 10, "cost": STANDING_COST}]
    lake = {
        "discharge_mw": 0,  # so that every level in every plan is the marker
        "initial_mwh": NUMBERS["stored energy"],
        "capacity_mwh": NUMBERS["a store's capacity"],
        "cost_per_mwh": NUMBERS["a store's price"],
    }
    plant, town = f"{NAME}-plant", f"{NAME}-town"
    line = {"reactance": NUMBERS["reactance"], "limit_mw": NUMBERS["line limit"]}
    line["emergency_limit_mw"] = NUMBERS["emergency limit"]
    return _area(NUMBERS["demand"], **units) | {
        "storage": {f"{NAME}-lake": lake},
        "network": {
            "load_share": {plant: 0, town: 1},
            "lines": {f"{NAME}-line": {"from": plant, "to": town} | line},
            "generator_bus": dict.fromkeys([*units, f"{NAME}-lake"], plant),
            "tie_bus": {"upper-tie": town},
            "contingencies": "all",
        },
    }


def search(content: bytes, numbers: Mapping[str, float]) -> set[str]:
    """The markers in `content`: "name" for NAME, and the key of each of these numbers."""
    # A write-ahead log is mostly space that has yet to be used.
    layers = _layers(re.sub(rb"\0{64,}", bytes(16), content))
    # There are millions, mostly tiny and repeated, so the distinct ones are searched as one text.
    text = (b"\xff" * 8).join(layers)
    found = set()
    if NAME.lower().encode() in text.lower().replace(b"\0", b""):  # UTF-16 and -32 too
        found.add("name")
    least, most = min(numbers.values(), default=0) / 2, max(numbers.values(), default=0) * 2
    for sizes in map(np.abs, _numbers_in(text)):
        held = sizes[(least < sizes) & (sizes < most)]
        # Nine digits survive any rounding in a solver, and are too many to match by chance.
        found |= {key for key, value in numbers.items() if (abs(held - value) < value / 1e9).any()}
    return found


def _layers(content: bytes, depth: int = 3) -> set[bytes]:
    """The content, and all that is packed into it."""
    layers, newest = {content}, {content}
    for _ in range(depth):
        newest = {inner for outer in newest for inner in (*_inflated(outer), *_decoded(outer))}
        newest -= layers
        layers |= newest
    return layers


def _inflated(content: bytes) -> Iterator[bytes]:
    """Streams of gzip or zlib, and the members of zip files, even if they are cut short."""
    for start in re.finditer(rb"\x1f\x8b\x08|\x78[\x01\x5e\x9c\xda]|PK\x03\x04", content):
        stream, window = content[start.start() : start.start() + 2**20], 32 + zlib.MAX_WBITS
        if stream.startswith(b"PK"):
            header = 30 + sum(int.from_bytes(stream[at : at + 2], "little") for at in (26, 28))
            stream, window = stream[header:], -zlib.MAX_WBITS
        with suppress(zlib.error):
            yield zlib.decompressobj(window).decompress(stream)


def _decoded(content: bytes) -> Iterator[bytes]:
    """Stretches of base64 or hex, at each alignment."""
    for text in re.findall(rb"[A-Za-z0-9+/_-]{12,}", content):
        for tail in (text[skip:] for skip in range(4)):
            with suppress(binascii.Error):
                yield base64.urlsafe_b64decode(tail + b"==")
    for text in re.findall(rb"[0-9A-Fa-f]{16,}", content):
        for tail in (text, text[1:]):
            yield binascii.unhexlify(tail[: len(tail) // 2 * 2])


def _numbers_in(content: bytes) -> Iterator[np.ndarray[Any, Any]]:
    """Decimals, and a double of either byte order at each offset. Protobuf and gob write those."""
    decimals = re.findall(rb"\d{1,20}\.\d{1,20}(?:[eE][-+]?\d{1,3})?", content)
    yield np.array([float(decimal) for decimal in decimals])
    for offset in range(min(8, len(content))):
        for order in "<>":
            yield np.frombuffer(content, f"{order}f8", (len(content) - offset) // 8, offset)
