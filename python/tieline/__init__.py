"""Tieline: independent grid operators agree on one jointly cheapest schedule."""
