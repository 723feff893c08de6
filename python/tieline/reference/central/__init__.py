"""The central solve: all of a study's areas in one model, which no real operator could build.

It is the reference that tests and benchmarks hold Tieline's schedules against.
"""

from tieline.reference.central.solve import CentralSolution, Outcome, relax_central, solve_central

__all__ = ["CentralSolution", "Outcome", "relax_central", "solve_central"]
