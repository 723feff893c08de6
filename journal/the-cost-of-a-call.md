# The cost of a call

The worker no longer uses `http.client`, whose checks and whose parser for email were most of a probe's cost.
