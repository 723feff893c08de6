"""The process that answers one question of the area's page, at the lowest priority.

It reads the question from standard input, and writes the answer, or else why there is none, to a
descriptor of its own, since an operator's solver may print anything.
"""

import os
import sys

from tieline.area.worker.priority import yield_to_all
from tieline.area.worker.template import die_with_parent


def main(descriptor: int, solver: str) -> None:
    die_with_parent()
    yield_to_all()
    # Only now, since they are slow to import.
    from tieline.area.explain.answers import answer
    from tieline.v1.explanation_pb2 import AnswerQuestionRequest, TakeQuestionResponse

    taken = TakeQuestionResponse.FromString(sys.stdin.buffer.read())
    try:
        reply = AnswerQuestionRequest(json=answer(taken, solver).decode())
    except Exception as error:  # an operator's own solver may raise anything
        reply = AnswerQuestionRequest(failure=str(error) or repr(error))
    with os.fdopen(descriptor, "wb") as out:
        out.write(reply.SerializeToString())


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2])
