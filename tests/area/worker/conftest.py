"""A processor that is saturated."""

import os
import subprocess
import sys
from collections.abc import Iterator

import psutil
import pytest


@pytest.fixture
def one_processor() -> Iterator[None]:
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(processors)])
    yield
    os.sched_setaffinity(0, processors)


@pytest.fixture
def rival() -> Iterator[psutil.Process]:
    """Another worker's foreground solver."""
    code = """
from tieline.area.worker.priority import yield_to_replicas
yield_to_replicas()
while True:
    pass
"""
    with subprocess.Popen([sys.executable, "-c", code], start_new_session=True) as process:
        yield psutil.Process(process.pid)
        process.kill()
