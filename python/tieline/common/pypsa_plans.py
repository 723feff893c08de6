"""What others must know of a PyPSA area's plans, without importing the adapter."""

# Counts the periods that were planned as a network. Plans of earlier builds have no counters.
PLANNED = "history/periods/planned"
