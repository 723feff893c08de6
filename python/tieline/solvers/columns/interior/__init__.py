"""An interior-point method, for many stores and for large meshes. See journal/bold-steps.md."""
