"""Numba's decorators, with the types of what they decorate left intact.

The cache notices changes to a function's own file only, so compiled code calls no other file's.
It also allocates nothing, so it can do without reference counts (`_nrt`), which halves its time.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from tieline.solvers.columns.jit import njit, register_jitable

_Function = TypeVar("_Function", bound=Callable[..., object])
_OPTIONS: dict[str, Any] = {"_nrt": False, "nogil": True, "error_model": "numpy"}


def compiled(function: _Function) -> _Function:
    """Compile a function that Python calls, and keep it on disk."""
    return cast(_Function, njit(cache=True, **_OPTIONS)(function))


def vectorised(function: _Function) -> _Function:
    """The same for one that may reorder its arithmetic, and need not be right for NaN."""
    return cast(_Function, njit(cache=True, fastmath=True, **_OPTIONS)(function))


def helper(function: _Function) -> _Function:
    """Compile a function that only compiled code calls. A real call would copy all its tuples."""
    return register_jitable(forceinline=True, **_OPTIONS)(function)


def summing_helper(function: _Function) -> _Function:
    """Compile a helper that may add in any order, and so several numbers at once."""
    return register_jitable(forceinline=True, fastmath={"reassoc"}, **_OPTIONS)(function)
