"""An area's inputs and plans, and the problem that is built from them for a solver."""
