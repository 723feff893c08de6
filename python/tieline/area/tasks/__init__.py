"""How an area answers each of the coordinator's tasks, whichever engine it uses."""
