"""How a command ends: its final output, its exit status, and the errors that lead to each."""

import json
import logging
from collections.abc import Mapping, Sequence
from enum import IntEnum

from tieline.client import BadRequestError, UnavailableError
from tieline.common import changed
from tieline.common.bad_request import not_utf8
from tieline.common.engine_error import EngineError

log = logging.getLogger(__name__)

HUNG_AS_JSON = json.dumps(
    {"error": "an engine hangs, so the command had to be ended. Standard error shows where."}
)


class Status(IntEnum):
    DONE = 0
    INVALID_RESULT = 1
    BAD_INPUT = 2
    REFUSED = 3
    UNAVAILABLE = 4


def traced_to(arguments: Sequence[str], error: Exception) -> Exception:
    """A path need not be UTF-8, so an argument is at fault only once it is needed as text."""
    if not isinstance(error, UnicodeEncodeError) or error.encoding != "utf-8":
        return error
    was_given = any(error.object in argument for argument in arguments)
    return not_utf8("argument", error.object) if was_given else error


def status_of(error: Exception) -> Status | None:
    """None for an error that is a bug of ours. Status 2 promises that nothing was changed."""
    if isinstance(error, UnavailableError):
        return Status.UNAVAILABLE
    if not _is_bad_input(error):
        return None
    return Status.UNAVAILABLE if changed.anything() else Status.BAD_INPUT


def _is_bad_input(error: Exception) -> bool:
    return isinstance(error, BadRequestError | EngineError | OSError)


def tell(text: str, facts: Mapping[str, object], *, as_json: bool) -> None:
    """Prints a command's result, for a person or for a program."""
    print(json.dumps(facts) if as_json else text)


def report(error: Exception, *, as_json: bool) -> None:
    text = str(error)
    if changed.anything() and _is_bad_input(error):
        text += "\nPart of the command had been carried out by then. Mend this, and give it again."
    log.error("%s", text)
    if as_json:
        print(json.dumps({"error": text}))
