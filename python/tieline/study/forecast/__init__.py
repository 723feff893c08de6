"""A forecast in CSV, as a spreadsheet saves it, and the patch that it makes on an area's file."""
