"""Reads each version from every area as the day goes on, and has it judged once it is whole.

An absent area serves the versions that it missed only on its return, so the answers wait on disk.
"""

import gzip
import os
import sys
import time
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from multiprocessing import get_context
from threading import Event

import psutil
from tieline.client import Access, Gateway, UnavailableError
from tieline.client.results import flows_by_tie

from bench.absence.judge import Judge, Verdict, answer_file
from bench.absence.record import Record
from bench.days.world import encoded

_PATIENCE_S, _LAST_PATIENCE_S = 2.0, 60.0
_JUDGE_BYTES = 4 << 30  # at sixty areas, with a second checker
_LOWEST_PRIORITY = 19


class Collector:
    def __init__(self, record: Record, judges: int) -> None:
        self._record, self._judges = record, judges
        self._judge = Judge(record.folder, record.study, record.horizon, record.checker)
        self._access = Access.open(record.folder / "cluster")
        self._served = dict.fromkeys(self._access.areas, 0)
        self._verdicts: dict[int, Future[Verdict]] = {}

    def collect(self, all_are_back: Event) -> None:
        """Returns once the day is over and every answer is on disk."""
        with _pool(self._judges) as pool:
            while not all_are_back.wait(1):
                for area in self._served:
                    if not self._record.is_away(area):
                        with suppress(UnavailableError):
                            self._catch_up(area, _PATIENCE_S)
                for index in range(len(self._verdicts), min(self._served.values())):
                    with suppress(BrokenExecutor):  # as when memory runs out; they are judged later
                        self._submit(pool, index)
            for area in self._served:
                self._catch_up(area, _LAST_PATIENCE_S)
            pool.shutdown(cancel_futures=True)

    def verdicts(self) -> list[Verdict]:
        """Call it once the cluster has stopped, so that the last judges have its memory."""
        indices, room = range(len(self._record.versions)), psutil.virtual_memory().available
        with _pool(max(min(len(os.sched_getaffinity(0)), room // _JUDGE_BYTES), 1)) as pool:
            for index in indices:
                verdict = self._verdicts.get(index)
                if not verdict or verdict.cancelled() or verdict.exception():
                    self._submit(pool, index)
        return [self._verdicts[index].result() for index in indices]

    def _submit(self, pool: ProcessPoolExecutor, index: int) -> None:
        versions = self._record.versions[: index + 1]
        yesterday = [each.run for each in versions if each.run.start == versions[0].run.start][-1]
        before = versions[max(index - 1, 0)].run
        self._verdicts[index] = pool.submit(self._judge.verdict, versions[-1], before, yesterday)
        self._verdicts[index].add_done_callback(partial(_tell, index + 1))

    def _catch_up(self, area: str, patience_s: float) -> None:
        for version in self._record.versions[self._served[area] :]:
            number = version.run.version
            with Gateway(self._access.endpoint(area), patience_s) as gateway:
                flows, plan = flows_by_tie(gateway.schedule(number).flows), gateway.plan(number)
            file = answer_file(self._record.folder, number, area)
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(gzip.compress(b'{"flows":%b,"plan":%b}' % (encoded(flows), plan), 1))
            self._served[area] += 1


def _pool(judges: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(judges, get_context("spawn"), os.nice, (_LOWEST_PRIORITY,))


def _tell(number: int, verdict: Future[Verdict]) -> None:
    if verdict.cancelled():
        return
    if error := verdict.exception():
        found = f"could not be judged: {error!r}"
    else:
        faults, cost = verdict.result()
        found = "; ".join(faults[:5]) or f"is valid, and its open periods cost {cost:.0f}"
    print(f"{time.strftime('%T')} version {number} {found}", file=sys.stderr)
