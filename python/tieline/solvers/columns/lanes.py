"""Eight numbers at once, for compiled code. Numba keeps no such tile in registers by itself.

LLVM splits them where a processor's vectors are shorter. Numba's cache does not notice a change
here, so touch the files that use them after one.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]

from tieline.solvers.columns.jit import intrinsic, models, register_model, types

WIDTH = 8
_VECTOR, _INDEX = ir.VectorType(ir.DoubleType(), WIDTH), ir.IntType(32)
_FUSED = ("contract",)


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


@_operation
def scaled(_typing: Any, lanes: Any, factor: Any) -> Any:
    """lanes * factor."""

    def build(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.fmul(arguments[0], _spread(builder, arguments[1]))

    return _LANES(lanes, types.float64), build


@_operation
def less(_typing: Any, total: Any, lanes: Any, factor: Any) -> Any:
    """total - lanes * factor."""

    def build(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        product = builder.fmul(arguments[1], _spread(builder, arguments[2]), flags=_FUSED)
        return builder.fsub(arguments[0], product, flags=_FUSED)

    return _LANES(total, lanes, types.float64), build


@_operation
def dot(_typing: Any, one: Any, other: Any) -> Any:
    """The sum of one * other."""

    def build(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        terms, half = builder.fmul(*arguments), WIDTH // 2
        while half:
            masks = (ir.VectorType(_INDEX, half)([*range(at, at + half)]) for at in (0, half))
            terms = builder.fadd(*(builder.shuffle_vector(terms, terms, mask) for mask in masks))
            half //= 2
        return builder.extract_element(terms, _INDEX(0))

    return types.float64(one, other), build
