# W2117: a stated capacity was taken for the library's guess

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** An XIIDM link of 600 MW that was set to 500 got a limit of 500.

**Cause.** 1.2 times the set point counted as a guess in every format.

**Fix.** It counts so only in a model that comes from CGMES or RAW, and never where the RAW record states a rating.

**Test.** `test_a_links_capacity_is_the_stated_one_and_not_the_librarys_guess` in
`tests/generate/test_import_network.py`.

**Cost.** None.
