"""An area whose model is an MPS or LP file. docs/solvers.md is the guide."""
