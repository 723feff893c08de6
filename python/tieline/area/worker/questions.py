"""Answering the questions of the area's page, beside the runs and never in their way."""

import json
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import IO

import grpc

from tieline.area.worker import answering
from tieline.area.worker.priority import LOWEST
from tieline.area.worker.template import ONE_THREAD
from tieline.v1 import explanation_pb2 as pb
from tieline.v1.explanation_pb2_grpc import ExplanationServiceStub

log = logging.getLogger(__name__)

_RENEW_S, _PATIENCE_S, _LOOK_S = 2.0, 20.0, 0.02
_TOPICS = pb.TOPIC_DISPATCH, pb.TOPIC_GAIN, pb.TOPIC_LIMITS, pb.TOPIC_FITNESS
_MOST_BYTES = 60 << 20  # A gateway takes little more in one call.


class Questions:
    """Works on one question of each topic at a time, so that a slow gain delays no prices."""

    def __init__(self, solver: str, is_publishing: Callable[[], bool]) -> None:
        self._solver, self._is_publishing = solver, is_publishing
        self._busy = {topic: threading.Lock() for topic in _TOPICS}

    def take_from(self, replica: grpc.Channel) -> None:
        """Returns at once."""
        for topic, busy in self._busy.items():
            if busy.acquire(blocking=False):
                threading.Thread(target=self._serve, args=(replica, topic), daemon=True).start()

    def _serve(self, replica: grpc.Channel, topic: "pb.Topic.ValueType") -> None:
        try:
            stub, request = ExplanationServiceStub(replica), pb.TakeQuestionRequest(topic=topic)
            while (taken := stub.TakeQuestion(request, timeout=_PATIENCE_S)).HasField("question"):
                if topic == pb.TOPIC_FITNESS:
                    stub.AnswerQuestion(_fitness(taken), timeout=_PATIENCE_S)
                else:
                    self._answer(stub, taken)
        except (grpc.RpcError, ValueError, OSError) as error:  # The replica will ask again.
            log.warning("cannot answer the page's question", extra={"error": error})
        finally:
            self._busy[topic].release()

    def _answer(self, stub: ExplanationServiceStub, taken: pb.TakeQuestionResponse) -> None:
        reply = pb.AnswerQuestionRequest(question=taken.question)
        with _in_memory() as written, self._started(taken, written) as process:
            while not self._ends_soon(process):
                if not stub.AnswerQuestion(reply, timeout=_PATIENCE_S).wanted:
                    return
            if process.returncode:
                reply.failure = f"the worker's process ended with status {process.returncode}"
            elif written.seek(0, os.SEEK_END) > _MOST_BYTES:
                reply.failure = "the answer is too large for the page, but not for the command"
            else:
                written.seek(0)
                reply.MergeFromString(written.read())
        stub.AnswerQuestion(reply, timeout=_PATIENCE_S)

    def _ends_soon(self, process: "subprocess.Popen[bytes]") -> bool:
        """Meanwhile it stands still during publishing calls, as a what-if's solver does."""
        renew_at = time.monotonic() + _RENEW_S
        while process.poll() is None and time.monotonic() < renew_at:
            # Until it has lowered its priority, it may not have asked to die with us.
            pauses = (
                self._is_publishing() and os.getpriority(os.PRIO_PROCESS, process.pid) == LOWEST
            )
            os.killpg(process.pid, signal.SIGSTOP if pauses else signal.SIGCONT)
            time.sleep(_LOOK_S)
        return process.returncode is not None

    @contextmanager
    def _started(
        self, taken: pb.TakeQuestionResponse, out: IO[bytes]
    ) -> Iterator["subprocess.Popen[bytes]"]:
        with _in_memory() as question:
            question.write(taken.SerializeToString())
            question.seek(0)
            process = subprocess.Popen(
                [sys.executable, "-Pm", answering.__name__, str(out.fileno()), self._solver],
                stdin=question,
                pass_fds=[out.fileno()],
                env=dict(os.environ) | ONE_THREAD,
                start_new_session=True,
            )
        try:
            yield process
        finally:
            if process.returncode is None:  # Otherwise its number may be another's by now.
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()


def _fitness(taken: pb.TakeQuestionResponse) -> pb.AnswerQuestionRequest:
    """This runs no solver, and is asked after every load, so it is not worth a process."""
    os.environ.update(ONE_THREAD)  # Before NumPy is loaded.
    from tieline.study.fitness import judge

    reply = pb.AnswerQuestionRequest(question=taken.question)
    try:
        reply.json = json.dumps(vars(judge(taken.area, taken.file, taken.upcoming)))
    except Exception as error:  # a file that was loaded through the API may be anything
        kinds = (run.kind for run in taken.upcoming.runs)
        reply.json = json.dumps(
            {"unfit": dict.fromkeys(kinds, f"its file cannot be read: {error}")}
        )
    return reply


def _in_memory() -> IO[bytes]:
    """A worker keeps none of its area's data on a disk."""
    return os.fdopen(os.memfd_create("tieline"), "w+b")
