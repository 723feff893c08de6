"""The ways in which a request can fail. A refused run is an outcome, not an error."""

from tieline.common.bad_request import BadRequestError

__all__ = ["BadRequestError", "MismatchError", "TurnedAwayError", "UnavailableError"]


class UnavailableError(Exception):
    """No replica gave an answer in time. A write may or may not have happened."""


class TurnedAwayError(UnavailableError):
    """The service has all the runs of this kind that it will take. Submit again later."""


class MismatchError(UnavailableError):
    """Every replica has a protocol that cannot work with ours. Nothing has changed."""
