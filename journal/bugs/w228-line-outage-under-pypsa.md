# W228: a line's outage was listed, but ignored under PyPSA

**Found by** an independent test of the connectors.

**How it showed.** An area moved from pglib-uc to PyPSA while a line was out. The line then carried 100 MW.

**Cause.** The adapter skipped the names of any other kind than generators, storage units and links.

**Fix.** A `Store` now takes outages. A network is refused while one of its lines or transformers has one: by the commands that
load it, and by the worker for a file that came another way.

**Test.** `test_a_network_is_refused_while_one_of_its_lines_is_out`.
