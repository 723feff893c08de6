"""Small definitions that several packages need, and that need nothing of Tieline's themselves."""
