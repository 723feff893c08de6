"""Where an area's file says which of its past outages are no longer kept."""

# In the place of a unit among the recorded outages, this has one that spans them all. Every
# release carries such an entry over to the next file, so it needs no field of its own.
FORGOTTEN = "x-forgotten"
