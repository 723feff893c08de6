"""Eight numbers at once, for compiled code. Numba keeps no such tile in registers by itself.

They add, subtract, multiply and divide, with each other or with a number. LLVM splits them where
a processor's vectors are shorter. Numba's cache does not notice a change here, so touch the files
that use them after one.
"""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]

from tieline.common.arrays import Floats
from tieline.solvers.columns.jit import intrinsic, models, overload, register_model, types

WIDTH = 8
_VECTOR, _INDEX = ir.VectorType(ir.DoubleType(), WIDTH), ir.IntType(32)
_FUSED = ("contract",)
_OPTIONS: Any = {"forceinline": True, "_nrt": False}


class _Lanes(types.Type):
    def __init__(self) -> None:
        super().__init__(name="lanes")


@register_model(_Lanes)
class _Model(models.PrimitiveModel):
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, _VECTOR)  # type: ignore[no-untyped-call]


_LANES = _Lanes()


def _operation(define: Callable[..., Any]) -> Any:
    return intrinsic(define)


def _address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]]), _VECTOR.as_pointer())


def _spread(builder: Any, number: Any) -> Any:
    first = builder.insert_element(_VECTOR(ir.Undefined), number, _INDEX(0))
    return builder.shuffle_vector(first, first, ir.VectorType(_INDEX, WIDTH)([0] * WIDTH))


@_operation
def load(_typing: Any, array: Any, at: Any) -> Any:
    """array[at : at + 8], of a contiguous array."""

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_address(context, builder, signature, arguments), align=8)

    return _LANES(array, types.int64), build


@_operation
def store(_typing: Any, array: Any, at: Any, lanes: Any) -> Any:
    """array[at : at + 8] = lanes."""

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _address(context, builder, signature, arguments), align=8)

    return types.void(array, types.int64, lanes), build


def _lane_by_lane(combine: Callable[[Any, Any, Any], Any]) -> Any:
    """Make an operation on two operands, of which either may be a number for all the lanes."""

    @_operation
    def operation(_typing: Any, one: Any, other: Any) -> Any:
        def build(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            both = (each if each.type == _VECTOR else _spread(builder, each) for each in arguments)
            return combine(builder, *both)

        return _LANES(*(each if each == _LANES else types.float64 for each in (one, other))), build

    return operation


def _across_lanes(combine: Callable[[Any, Any, Any], Any]) -> Any:
    """Make an operation that combines all the lanes into one number."""

    @_operation
    def operation(_typing: Any, lanes: Any) -> Any:
        def build(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            terms, half = arguments[0], WIDTH // 2
            while half:
                masks = (ir.VectorType(_INDEX, half)([*range(at, at + half)]) for at in (0, half))
                terms = combine(builder, *(builder.shuffle_vector(terms, terms, m) for m in masks))
                half //= 2
            return builder.extract_element(terms, _INDEX(0))

        return types.float64(lanes), build

    return operation


def _arithmetic(name: str) -> Callable[[Any, Any, Any], Any]:
    return lambda builder, one, other: getattr(builder, name)(one, other, flags=_FUSED)


def _choice(sign: str) -> Callable[[Any, Any, Any], Any]:
    return lambda builder, a, b: builder.select(builder.fcmp_ordered(sign, a, b), a, b)


def _define(symbol: Callable[..., Any], name: str) -> None:
    operation = _lane_by_lane(_arithmetic(name))

    def apply(one: Any, other: Any) -> Any:
        return operation(one, other)

    @overload(symbol, jit_options=_OPTIONS)
    def choose(one: Any, other: Any) -> Any:
        return apply if _LANES in (one, other) else None


_define(operator.add, "fadd")
_define(operator.sub, "fsub")
_define(operator.mul, "fmul")
_define(operator.truediv, "fdiv")
larger, smaller = _lane_by_lane(_choice(">")), _lane_by_lane(_choice("<"))
total, largest = _across_lanes(_arithmetic("fadd")), _across_lanes(_choice(">"))


@_operation
def zeros(_typing: Any) -> Any:
    return _LANES(), lambda *_: _VECTOR([0.0] * WIDTH)


def aligned(rows: int, length: int) -> Floats:
    """Return an empty table whose rows begin at cache lines. `length` is padded."""
    room = np.empty(rows * length + WIDTH)
    return room[-room.ctypes.data // room.itemsize % WIDTH :][: rows * length].reshape(rows, length)


def padded(length: int) -> int:
    return -(-length // WIDTH) * WIDTH
