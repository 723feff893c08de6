"""What a worker hands in."""

from decimal import ROUND_CEILING, Context

from tieline.area.state import State
from tieline.v1.border_pb2 import Answer
from tieline.v1.worker_pb2 import FinishJobRequest


def solved(state: State, answer: Answer) -> FinishJobRequest:
    answer.status = Answer.STATUS_SOLVED
    return FinishJobRequest(answer=answer, state=state.to_bytes())


def round_up(residual: float) -> float:
    """Round up to two digits, which keeps the gap bound valid and hides the exact costs."""
    return float(Context(2, ROUND_CEILING).create_decimal(max(residual, 0.0)))
