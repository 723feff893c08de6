"""What others must know of a PyPSA area's plans, without importing the adapter."""

# Counts the periods that were planned as a network. Plans of earlier builds have no counters.
PLANNED = "history/periods/planned"
# Begins the names of those that count for how long a unit has been on, or off if they are negative.
PERIODS_ON = "history/periods_on/"
