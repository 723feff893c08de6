"""The ways in which a request can fail. A refused run is an outcome, not an error."""


class BadRequestError(Exception):
    """The request is wrong and changed nothing. Asking again will not help."""


class UnavailableError(Exception):
    """No replica gave an answer in time. A write may or may not have happened."""


class TurnedAwayError(UnavailableError):
    """The service has all the runs of this kind that it will take. Submit again later."""


class MismatchError(UnavailableError):
    """Every replica has a protocol that cannot work with ours. Nothing has changed."""
