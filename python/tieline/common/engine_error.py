"""The failure of an operator's engine."""


class EngineError(Exception):
    """The engine hung, crashed or gave a faulty answer. The text is for its operator alone."""
