"""Random edits, tables, outages and refreshes, against a ledger of what the operator has stated.

All numbers are drawn from three, so that the operator's are often the model's too.
"""

import json
import random
from dataclasses import dataclass, field
from datetime import UTC, datetime

import numpy as np
import pytest
from tieline.study import load_study
from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.patch import forecast_patch
from tieline.study.forecast.sheet import Notation
from tieline.study.forecast.tie_limits import with_limits
from tieline.study.grid_document import grid_document
from tieline.v1.border_pb2 import Brief

from tests.generate.imports import RAW, changed, edit, fetch, imported, read

pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")

PERIODS, NUMBERS_MW = 3, (100, 150, 200)
# A spur of NORTH runs from its bus 1 over 5 to 6, where a tie to SOUTH begins.
FEEDER, LINE, TIE = "L-1-5-1", "L-5-6-1", "L-6-3-1"


@dataclass
class Limit:
    """What the model and the operator have said of one branch."""

    rating_mw: int = 150
    is_closed: bool = True
    edit_mw: int | None = None
    agreed_mw: int | None = None  # the edit, if the last import's model had that number too
    table_mw: dict[int, int] = field(default_factory=dict)
    reverse_table_mw: dict[int, int] = field(default_factory=dict)

    def expected_mw(self, table_mw):
        usual_mw = self.rating_mw if self.edit_mw is None else self.edit_mw
        return [table_mw.get(period, usual_mw) for period in range(PERIODS)]


class Story:
    def __init__(self, study, start, seed):
        self.study, self.start, self.random = study, start, random.Random(seed)
        self.limits = {name: Limit() for name in (FEEDER, LINE, TIE)}
        self._import()

    def _import(self):
        buses = "".join(f"{k},'N{k}',400.0,1,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9\n" for k in (5, 6))
        branches = "".join(
            f"{name[2]},{name[4]},'1',0,0.02,0,{own.rating_mw},0,0,0,0,0,0,{own.is_closed:d},1,0,1,1\n"
            for name, own in self.limits.items()
        )
        records = {"BUS": buses, "BRANCH": branches}.items()
        model = changed(RAW, self.study, *((f"^(?=0 / END OF {s})", r) for s, r in records))
        place = self.study.exists() and self._place(LINE)
        imported(model, self.study, periods=PERIODS, start=self.start)
        for own in self.limits.values():
            own.agreed_mw = own.edit_mw if own.edit_mw == own.rating_mw else None
        if not self.limits[TIE].is_closed:
            self.limits[TIE].table_mw, self.limits[TIE].reverse_table_mw = {}, {}
        if self._place(LINE) != place:
            self.limits[LINE].table_mw = {}

    def _place(self, name):
        """The file that has a branch, and its path there."""
        if name == TIE:
            return "grid", ("ties", name)
        for area in read(self.study, "grid")["areas"]:
            if name in read(self.study, f"areas/{area}").get("network", {}).get("lines", ()):
                return f"areas/{area}", ("network", "lines", name)
        return None

    def _entry(self, name, document=None):
        file, path = self._place(name)
        document = document or read(self.study, file)
        for key in path:
            document = document[key]
        return document

    def _closed_branch(self):
        name = self.random.choice((LINE, TIE))
        return name if self.limits[name].is_closed and self._place(name) else None

    def rerate(self):
        for name in LINE, TIE:
            self.limits[name].rating_mw = self.random.choice(NUMBERS_MW)
        self._import()

    def switch(self):
        for limit in self.limits.values():
            limit.is_closed = self.random.random() < 0.6
        self._import()

    def edit(self):
        """A file cannot show an edit that changes nothing. The model's number takes one back."""
        if not (name := self._closed_branch()) or self.limits[name].reverse_table_mw:
            return
        limit, before = self.limits[name], self._entry(name)["limit_mw"]
        mw = self.random.choice([mw for mw in NUMBERS_MW if mw != before])
        if mw == limit.rating_mw == limit.agreed_mw:
            return  # Between two imports it would have gone and come back, unseen.
        edit(self.study, self._place(name)[0], lambda d: self._entry(name, d).update(limit_mw=mw))
        limit.edit_mw, limit.table_mw = (None if mw == limit.rating_mw else mw), {}

    def table(self):
        if not (name := self._closed_branch()):
            return
        limit, file = self.limits[name], self._place(name)[0]
        period, mw = self.random.randrange(PERIODS), self.random.choice(NUMBERS_MW)
        is_reverse = name == TIE and self.random.random() < 0.3
        column = f"{name}.{'reverse_' * is_reverse}limit_mw"
        table = Source("table.csv", f"period,{column}\n{period},{mw}\n".encode())
        if name == TIE:
            held = grid_document(load_study(self.study).grid.message())
            document, _ = with_limits(held, table, Notation(), lambda: self.start)
        else:
            held, brief = read(self.study, file), Brief(periods=PERIODS, period_ms=3_600_000)
            source = Source(file, json.dumps(held).encode())
            patch = forecast_patch(table, source, brief, Notation(), lambda: self.start)
            document = merge_patch(held, patch.decode())
        (self.study / f"{file}.json").write_text(json.dumps(document))
        if is_reverse:  # Until now it was the other limit.
            limit.reverse_table_mw = (limit.reverse_table_mw or limit.table_mw) | {period: mw}
        else:
            limit.table_mw[period] = mw

    def fetch(self):
        fetch(self.study).write(self.study, overwrite=True)

    def check(self):
        tie, own = load_study(self.study).grid.ties[TIE], self.limits[TIE]
        tables = own.table_mw, own.reverse_table_mw or own.table_mw
        expected = [own.expected_mw(table) if own.is_closed else [0] * PERIODS for table in tables]
        assert [[*tie.limit_mw], [*tie.reverse_limit_mw]] == expected
        own = self.limits[LINE]
        if own.is_closed and (self.limits[FEEDER].is_closed or self.limits[TIE].is_closed):
            line = self._entry(LINE)
            assert [*np.broadcast_to(line["limit_mw"], PERIODS)] == own.expected_mw(own.table_mw)
            assert line.get("in_service", 1) == 1
        elif self._place(LINE):
            assert self._entry(LINE)["in_service"] == 0


@pytest.mark.parametrize("start", [datetime(2030, 1, 31, tzinfo=UTC), None], ids=["dated", "plain"])
@pytest.mark.parametrize("seed", [0, 1, 2, 3, 123, 146])  # The last two move a line back and forth.
def test_what_the_operator_has_stated_stays_and_all_else_follows_the_model(tmp_path, start, seed):
    story = Story(tmp_path / "study", start, seed)
    steps = story.rerate, story.switch, story.edit, story.table, story.fetch
    for step in story.random.choices(steps, (3, 3, 3, 3, 1), k=30):
        print(step.__name__, story.limits)
        step()
        story.check()
