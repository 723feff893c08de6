"""Solvers for one area's unit commitment problem."""
