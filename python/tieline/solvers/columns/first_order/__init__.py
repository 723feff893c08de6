"""An approximate relaxation for congested networks, by a first-order method."""
