"""An area whose model is an MPS or LP file. docs/model-files.md has the rules.

The model gives numbers and names, and the area's file says what they mean. A statement is checked
against the rows where that is possible, and nothing stands in for one that is missing.
"""
