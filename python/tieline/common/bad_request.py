"""The error for all bad input, which both the files' readers and the clients raise."""


class BadRequestError(Exception):
    """The request is wrong and changed nothing. Asking again will not help."""
