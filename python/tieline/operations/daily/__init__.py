"""The day's work. The commands and the Python client only read its input, and show its result.

Every command imports these modules, so they leave NumPy and pydantic to their functions.
"""
