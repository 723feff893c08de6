"""An operator's engine that is an external program, which reads and writes JSON files."""
