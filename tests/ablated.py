"""The heuristics that `make ablations` has switched off. In any other run there are none.

A test in tests/area that is marked `heuristic` passes these to whatever it runs.
"""

import os

from bench.ablation_check import WITHOUT_VARIABLE
from bench.ablations import settings_without

WITHOUT = tuple(os.environ.get(WITHOUT_VARIABLE, "").split())
SEARCH_SETTINGS = settings_without(WITHOUT)[1]
