"""An area's worker: takes solver calls from its own gateway, and talks to nobody else."""
