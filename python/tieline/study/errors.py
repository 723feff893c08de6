"""The errors that bad input raises."""

from tieline.common.bad_request import BadRequestError


class InputError(BadRequestError):
    """Input that cannot be used. The text names the file and, where there is one, the field."""

    def __init__(self, file: str, field: str, reason: str) -> None:
        super().__init__(file, field, reason)
        self.file = file
        self.field = field
        self.reason = reason

    def __str__(self) -> str:
        return ": ".join(part for part in (self.file, self.field, self.reason) if part)


class FieldError(ValueError):
    """A fault found by a model's own check. `path` leads from that model to the field."""

    def __init__(self, reason: str, *path: str | int) -> None:
        super().__init__(reason)
        self.path = path
