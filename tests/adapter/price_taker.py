"""One area in any format, which trades at given prices from version to version."""

import json
from datetime import UTC, datetime

import numpy as np
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.own.model import OwnModel
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.shedding_first import with_least_shedding
from tieline.area.engines.translated_engine import engine_for_own_file
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import FREE, prices_only
from tieline.study import parse_area
from tieline.v1.border_pb2 import Brief

PERIODS, START, HOUR_MS = 8, "2090-01-01T00:00Z", 3_600_000


def brief_of(first, hour, limit_mw):
    brief = Brief(periods=PERIODS, period_ms=HOUR_MS, from_period=first)
    tie = brief.ties.add(name="t", from_area="a", to_area="b")
    tie.limit_mw[:] = tie.reverse_limit_mw[:] = [limit_mw] * PERIODS
    if hour is not None:
        midnight_ms = int(datetime(2090, 1, 1, tzinfo=UTC).timestamp() * 1000)
        brief.start_unix_ms, brief.day_ms = midnight_ms + hour * HOUR_MS, PERIODS * HOUR_MS
    return brief


def inputs(file, base=None, first=0, hour=None, limit_mw=0):
    brief = brief_of(first, hour, limit_mw)
    read = parse_area("a", brief, json.dumps(file).encode())
    return AreaInputs.over_horizon("a", read, brief, base)


def by_own_model(given, prices=0):
    model = OwnModel(given)
    best = model.solve(_terms(given, prices), model.nothing_fixed(), integral=True)
    return _published(given, model.plan(best))


def by_built_in_solver(given, prices=0):
    engine = (
        engine_for_own_file(given, DEFAULT_SETTINGS)
        if given.own
        else BuiltinEngine(given, "default", DEFAULT_SETTINGS)
    )
    assert isinstance(engine, BuiltinEngine)
    terms, problem = _terms(given, prices), engine._problem
    on = np.full((engine.decisions, problem.periods), FREE, np.int8)
    if on.size:
        on = np.array(PlainRelaxation(problem).commit(terms, on, 60, gap=0).on, np.int8)
    return _published(given, engine.solve(terms, on).plan())


def _terms(given, prices):
    return prices_only(np.zeros((1, PERIODS - given.brief.from_period)) - prices, 1e6)


def _published(given, plan):
    plan = Plan.from_json("a", PERIODS, with_least_shedding(given, plan).to_json())
    assert validate(given, plan).violations == ()
    return plan
