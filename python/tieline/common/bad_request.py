"""The error for all bad input, which both the files' readers and the clients raise."""


class BadRequestError(Exception):
    """The request is wrong and changed nothing. Asking again will not help."""


def not_utf8(name: str, text: str) -> BadRequestError:
    """Python keeps an undecodable byte of an argument or a file's name as a lone surrogate."""
    return BadRequestError(f"{name}: {text!r} is not UTF-8 text")
