"""A forecast in CSV, and the patch that it makes on an area's file. See docs/forecasts.md."""
