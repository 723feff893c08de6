# B202: ordinary PyPSA networks were refused

**Found by** an independent test of the connectors.

**How it showed.** Harmless attributes, an infinite capacity, a line without capacity and PyPSA's own load shedding were each
refused.

**Cause.** The list of idle attributes had grown case by case, and everything else was an unknown field.

**Fix.** `adapter/pypsa/attributes.py` accounts for every input of the supported lists. `equivalents.py` rewrites signs, tap
ratios and limits on angles into the file's fields. An infinite capacity becomes 1e6 MW, or 1e8 MWh. That the idle attributes are
idle was judged by reading, and solved for only a few.

**Test.** `tests/adapter/test_pypsa_attributes.py`, which fails when PyPSA adds an attribute.
