"""Numba, without the settings that it would take from the current folder."""

from typing import Any

from tieline.common.named_code import import_without_settings

# It looks for the file again whenever it compiles, and has no documented way to be told not to.
import_without_settings("numba").config._config_fname = ""

from numba import njit, types  # noqa: E402
from numba.core import event  # noqa: E402
from numba.cpython.unsafe import numbers  # noqa: E402
from numba.extending import (  # noqa: E402
    intrinsic,
    models,
    overload,
    register_jitable,
    register_model,
)

leading_zeros: Any = numbers.leading_zeros
trailing_zeros: Any = numbers.trailing_zeros

__all__ = [
    "event",
    "intrinsic",
    "leading_zeros",
    "models",
    "njit",
    "overload",
    "register_jitable",
    "register_model",
    "trailing_zeros",
    "types",
]
