"""What an operator writes its own engine against. docs/solvers.md is the guide."""

from tieline.common.solver_interface import (
    Area,
    Bid,
    Call,
    Charge,
    Dispatch,
    Engine,
    Line,
    Network,
    OutOfTimeError,
    Request,
    Result,
    Solution,
    Solver,
    Step,
    WeightedSum,
)

__all__ = [
    "Area",
    "Bid",
    "Call",
    "Charge",
    "Dispatch",
    "Engine",
    "Line",
    "Network",
    "OutOfTimeError",
    "Request",
    "Result",
    "Solution",
    "Solver",
    "Step",
    "WeightedSum",
]
