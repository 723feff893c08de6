"""Tests of open bugs, which are expected to fail for their own symptom and for nothing else."""

import pytest


def known_issue(reason: str) -> pytest.MarkDecorator:
    """The test states its symptom with `expect`. A failed `assert` fails it, as it does any."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def expect(is_right: object, seen: object = "") -> None:
    __tracebackhide__ = True
    if not is_right:
        pytest.fail(str(seen))


def excuses_too_much(mark: pytest.Mark) -> bool:
    """Whether an `xfail` mark would stay silent after a fix, or if the test's set-up broke."""
    raises = mark.kwargs.get("raises") or BaseException
    return not mark.kwargs.get("strict") or issubclass(AssertionError, raises)
