import os
def knob(n, d): return float(os.environ.get("K_"+n, d))
