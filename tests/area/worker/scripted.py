"""A solver process that does what each job's id says. Only a worker's child may import this."""

import ctypes
import os
import sys
import threading
import time
from pathlib import Path

from tieline.area.tasks.responder import Responder
from tieline.common.time_limit import interrupted_if_hung
from tieline.v1.border_pb2 import Answer
from tieline.v1.worker_pb2 import FinishJobRequest, Job

_SPIN = "import time; end = time.monotonic() + {}\nwhile time.monotonic() < end: pass"


class Scripted:
    """Only a name for the worker's file."""


def _answer(_: Responder, job: Job) -> FinishJobRequest:
    match job.id.split():
        case ["deadlock", marker] if not Path(marker).exists():
            Path(marker).touch()
            threading.Event().wait()
        case ["orphan", marker] if not Path(marker).exists():
            if not (orphan := os.fork()):
                threading.Event().wait()
            Path(marker).write_text(str(orphan))
            os._exit(1)
        case ["locked", marker] if not Path(marker).exists():
            with interrupted_if_hung(10):
                Path(marker).touch()
                while True:
                    ctypes.PyDLL(None).pause()
        case ["compute", seconds, *markers]:
            for marker in markers:
                Path(marker).touch()
            end = time.process_time() + float(seconds)
            while time.process_time() < end:
                pass
        case ["program", seconds]:  # PyDLL holds the interpreter's lock.
            ctypes.PyDLL(None).system(f"{sys.executable} -c '{_SPIN.format(seconds)}'".encode())
    return FinishJobRequest(answer=Answer(status=Answer.STATUS_SOLVED))


Responder.answer = _answer  # type: ignore[assignment,method-assign]
