# B434: a negative version raised `ValueError` in the Python client

**Found by** an independent test of the clients.

**How it showed.** `client.schedule(-1)` raised protobuf's own error.

**Cause.** [B209](b209-a-fourth-exception.md) checked only the period.

**Fix.** Versions are checked too. This costs nothing.

**Test.** `test_a_negative_version`
