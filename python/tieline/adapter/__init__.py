"""What an operator writes its own solver against. docs/solvers.md is the guide."""

from tieline.common.solver_interface import Area, Charge, Dispatch, Request, Solution, Solver

__all__ = ["Area", "Charge", "Dispatch", "Request", "Solution", "Solver"]
