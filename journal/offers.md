# Trading in turns

To be completed with the measurements.
