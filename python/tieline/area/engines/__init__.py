"""The searches for a plan: one engine for the built-in solvers, one for an operator's own."""
