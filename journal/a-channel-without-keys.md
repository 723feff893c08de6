# A channel without keys

In chain 101135 a worker never found its restarted gateway. For a minute, until the chain gave up, every call failed with gRPC's
"Failed to create security handshaker." Its key files had not changed, and had served across a restart a few seconds earlier (H1074).

With grpcio 1.86.1, a channel that is given a bad key fails with exactly those words, since its TLS connector has no handshaker factory.
gRPC then logs the reason, and the worker's log has no such line. **Why the connector lacked its keys is not known.** A race while
gRPC hands them over is only a guess.

The client's own fault was to keep such a channel: it connected anew only when an address or a file had changed. It now also does so
after this failure, once in each call, so that a really bad key does not flood the log. The test makes the broken channel with a bad
key, and so does not show that a new channel would have cured the worker in that chain.
