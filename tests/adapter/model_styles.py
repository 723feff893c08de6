"""One small system in the built-in format, and as a model file in the styles of several tools."""

import json
from dataclasses import dataclass, field
from random import Random
from string import ascii_lowercase
from typing import NamedTuple

from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import PERIODS
from tests.catalogue.handmade import unit_document

OPENS_MWH, FINAL_MWH, FULL_MWH, TURBINE_MW, FIXED_COST, SHED_PRICE = 300, 150, 2000, 60, 5000, 3000


class Unit(NamedTuple):
    low: int
    high: int
    ramp: int
    switch: int  # its most in its first and its last period on
    up: int
    down: int
    price: float
    before: int  # its output before the first day, for longer than any minimum time


class System(NamedTuple):
    units: dict[str, Unit]
    demand: list[int]
    inflow: list[int]

    @classmethod
    def random(cls, rng):
        units = {}
        for name in "ab":
            low, ramp = rng.choice([20, 50]), rng.choice([15, 40])
            up, down = rng.choices([1, 2, 4], k=2)
            before = rng.choice([0, rng.randint(low, 200)])
            units[name] = Unit(low, 200, ramp, low + 10, up, down, rng.uniform(35, 65), before)
        return cls(units, *([rng.randint(5, most) for _ in range(PERIODS)] for most in (200, 40)))


def built_in(system, start, days, outages):
    """Its first `days[0]` periods are cut from the day's series, and it then repeats them."""

    def series(values):
        return [*values, *[0] * days[0], *values * days[1]]

    units = {
        name: unit_document(unit.low, unit.high, unit.price)
        | dict.fromkeys(["ramp_up_limit", "ramp_down_limit"], unit.ramp)
        | dict.fromkeys(["ramp_startup_limit", "ramp_shutdown_limit"], unit.switch)
        | {"time_up_minimum": unit.up, "time_down_minimum": unit.down}
        | {"unit_on_t0": int(unit.before > 0), "power_output_t0": unit.before}
        | {"time_up_t0": 9 * (unit.before > 0), "time_down_t0": 9 * (unit.before == 0)}
        | {"startup": [{"lag": 1, "cost": 200}]}
        | {"piecewise_production": [{"mw": mw, "cost": unit.price * mw} for mw in unit[:2]]}
        for name, unit in system.units.items()
    }
    lake = {"discharge_mw": TURBINE_MW, "charge_mw": 0, "capacity_mwh": FULL_MWH}
    lake |= {"initial_mwh": OPENS_MWH, "final_mwh": FINAL_MWH, "inflow_mw": series(system.inflow)}
    return {
        "start": start,
        "time_periods": len(series(system.demand)),
        "demand": series(system.demand),
        "reserves": 0,
        "shedding_price": SHED_PRICE,
        "thermal_generators": units,
        "storage": {"lake": lake},
        "outages": outages,
    }


@dataclass
class Style:
    """Periods count from 0 here, and those before the day are negative."""

    spelling: str  # with the kind and unit, and the number
    first: int
    opening: str = ""  # the spelling of a variable before the day, if it has no number
    by_rows: bool = False  # Openings are fixed by constraints, and not by bounds.
    lake_at: str = "end"
    numbers: tuple[str, ...] = ()  # The lake's ends that are numbers.
    has_total: bool = False
    per_mw: float = 1
    per_mwh: float = 1
    words: dict[str, str] = field(default_factory=dict)

    def word(self, text):
        return self.words.get(text, text)

    def series(self, kind):
        return self.spelling.format(self.word(kind), "{t}")

    def name(self, kind, t):
        if t < 0 and self.opening:
            return self.word(self.opening.format(kind, "x" * -t))
        return self.spelling.format(self.word(kind), self.first + t).replace("-", "_")


def renamed(seed):
    """Its names mislead: any of them may sound like shed load, an opening or a total."""
    rng, kinds = Random(seed), ["hydro", "lake", "shed", "out", "z", "one"]
    kinds += [f"{kind}_{unit}" for kind in ("mw", "on", "start", "stop") for unit in "ab"]
    texts = [*kinds, *(f"{kind}_{'x' * lag}" for kind in kinds for lag in range(1, 4))]
    sounds = ["shed", "voll", "init", "lake", "total", "on", "ens"]
    words = {t: f"{rng.choice(sounds)}_{''.join(rng.choices(ascii_lowercase, k=6))}" for t in texts}
    return Style("{}.{}", 101, "{}_{}", by_rows=True, has_total=True, words=words)


STYLES = {
    "Pyomo": Style("{}({})", 0, by_rows=True, numbers=("first",)),
    "PuLP": Style("{}_{}", 1, lake_at="beginning", numbers=("first", "last")),
    "GAMS": Style("{}({})", 1, "{}({})", has_total=True, per_mw=1e6, per_mwh=1e-3),
    "linopy": Style("{}({})", 0, "{}_before_{}", lake_at="beginning"),
    "a final number": Style("{}_{}", 1, numbers=("last",), per_mw=1e3),
    "random": renamed(1),
    "renamed": renamed(2),
}


class Writer:
    """The model of a day, and what its area's file states."""

    def __init__(self, style, system, out_until):
        self.style, self.rows, self.bounds, self.binaries, self.costs = style, [], [], [], {}
        self.carried = {}
        for name, unit in system.units.items():
            self.unit(name, unit, out_until.get(name, 0))
        self.lake(system.inflow)
        for t, demand in enumerate(system.demand):
            sources = ["hydro", "shed", *(f"mw_{name}" for name in system.units)]
            terms = {style.name(kind, t): 1 / style.per_mw for kind in sources}
            self.row(terms | {style.name("out", t): -1}, "=", demand)
            self.costs[style.name("shed", t)] = SHED_PRICE / style.per_mw
            self.bounds += [f"{style.name('out', t)} free"]
            self.bounds += [f"{style.name('shed', t)} <= {demand * style.per_mw}"]

    def row(self, terms, sense, limit):
        self.rows.append(f"r{len(self.rows)}: {_sum(terms)} {sense} {limit!r}")

    def fix(self, name, value):
        if self.style.by_rows:
            self.row({name: 1}, "=", value)
        else:
            self.bounds.append(f"{name} = {value}")

    def unit(self, name, unit, out_until):
        style, k, before = self.style, 1 / self.style.per_mw, 0 if out_until else unit.before
        mw, on, start, stop = (
            {t: style.name(f"{kind}_{name}", t) for t in range(-3, PERIODS)}
            for kind in ("mw", "on", "start", "stop")
        )
        moves = {"moves_by": unit.ramp / k, "rests": unit.down}
        for kind, lags, value, rule in [
            ("mw", 1, before / k, moves),
            ("on", 1, int(before > 0), "stays"),
            ("start", unit.up - 1, 0, "zero"),
            ("stop", unit.down - 1, 0, "zero"),
        ]:
            series = style.series(f"{kind}_{name}")
            for lag in range(1, lags + 1):
                self.fix(key := style.name(f"{kind}_{name}", -lag), value)
                stated = {"from": series, "in_a_gap": rule}
                if not style.opening and style.first < lag:
                    key = series.replace("{t}", "_{-t}")
                self.carried[key] = stated | ({"lag": lag} if style.opening else {})
            if out_until and lags:
                self.carried[series] = "as_stated"
        for t in range(PERIODS):
            self.row({mw[t]: k, on[t]: -unit.high * (t >= out_until)}, "<=", 0)
            self.row({mw[t]: k, on[t]: -unit.low}, ">=", 0)
            self.row({on[t]: 1, on[t - 1]: -1, start[t]: -1, stop[t]: 1}, "=", 0)
            self.row(
                {mw[t]: k, mw[t - 1]: -k, on[t - 1]: -unit.ramp, start[t]: -unit.switch}, "<=", 0
            )
            self.row({mw[t - 1]: k, mw[t]: -k, on[t]: -unit.ramp, stop[t]: -unit.switch}, "<=", 0)
            self.row({start[t - back]: 1 for back in range(unit.up)} | {on[t]: -1}, "<=", 0)
            self.row({stop[t - back]: 1 for back in range(unit.down)} | {on[t]: 1}, "<=", 1)
            self.costs |= {mw[t]: unit.price * k, start[t]: 200}
            self.binaries += [on[t], start[t], stop[t]]

    def lake(self, inflow):
        style, unit, shift = self.style, self.style.per_mwh, self.style.lake_at == "beginning"
        self.store = {"mwh": 1 / unit, "at": style.lake_at}
        level = {t: style.name("lake", t + shift) for t in range(-1, PERIODS)}
        for t, mwh in enumerate(inflow):
            hydro = style.name("hydro", t)
            terms = {level[t]: 1, level[t - 1]: -1, hydro: unit / style.per_mw}
            if t == 0 and "first" in style.numbers:
                self.store["first_inflow"] = mwh * unit
                mwh -= terms.pop(level[-1]) * OPENS_MWH
            if t == PERIODS - 1 and "last" in style.numbers:
                self.store["last_inflow"] = mwh * unit
                mwh -= terms.pop(level[t]) * FINAL_MWH
            else:
                least = FINAL_MWH * (t == PERIODS - 1)
                self.bounds += [f"{least * unit} <= {level[t]} <= {FULL_MWH * unit}"]
            self.row(terms, "<=" if "last" in style.numbers else "=", mwh * unit)
            self.bounds += [f"{hydro} <= {TURBINE_MW * style.per_mw}"]
        if "first" not in style.numbers:
            self.fix(level[-1], OPENS_MWH * unit)
            if style.opening and not shift:
                self.carried[level[-1]] = style.series("lake")


def _sum(terms):
    return " ".join(f"{x:+.17g} {name}" for name, x in terms.items())


def model_file(folder, style, system, out_until=None, **fields):
    model, word = Writer(style, system, out_until or {}), style.word
    objective = f"{_sum(model.costs)} + {FIXED_COST}"
    if style.has_total:
        model.rows.append(f"total: {_sum(model.costs)} - {word('z')} = {-FIXED_COST}")
        model.bounds.append(f"{word('z')} free")
        objective, fields["totals"] = word("z"), {word("z"): "total"}
    elif style.by_rows:
        objective = f"{_sum(model.costs)} + {FIXED_COST} {word('one')}"
        model.fix(word("one"), 1)
    parts = "Min", objective, "st", *model.rows, "Bounds", *model.bounds, "Binary", *model.binaries
    (folder / "a.lp").write_text("\n".join([*parts, "End"]))
    file = {"solver": "model-file", "model_file": "a.lp", "typical_price": 50, "mip_gap": 0}
    file |= {"exports": {"t": style.series("out")}, "stores": {style.series("lake"): model.store}}
    file |= {"shedding": {style.series("shed"): 1 / style.per_mw}, "carried": model.carried}
    (path := folder / "a.json").write_text(json.dumps(file | fields))
    return read_area_source(path).decode()
