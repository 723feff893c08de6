"""A search for unit commitments that knows what each change does to a congested network's prices.

Each period is a small dense linear programme. See journal/search-by-periods.md.
"""
