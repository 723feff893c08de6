# Who may read a node's metrics

**Problem.** Every daemon needs metrics and probes, and an area's metrics are private: solve times and
memory follow the size of its model. Nothing here was measured; the options differ in what they expose.

| Option | For | Against |
|---|---|---|
| On the API's port, under mutual TLS | No new port; encrypted | Workers have no such port. A worker would need a certificate that may serve, and our Python clients accept any such certificate of the area for the host: a worker on a gateway's machine could pose as the gateway. Probes (systemd, Kubernetes, load balancers) show no client certificate. The scraper would hold the operator's key, which reads plans, or need a role of its own. |
| Workers report to the gateway, which serves for them | One target an area | A worker that cannot reach its gateway is the one to look at, and has no probe. |
| An open port, as most exporters have | Simplest | Privacy would rest on a firewall alone, and on one machine (`tieline up`) there is none. No test could show it. |
| **A port of its own, with a token for each organisation** | The same for Go and Python; probes need nothing; Prometheus sends bearer tokens natively; the token opens nothing else | Plain HTTP: someone who can listen inside the area's own network can read it. |

We took the last, off unless configured. `tests/privacy/test_monitoring.py` tries every token on every node.

Gauges are read from the state machine at each scrape (`Stats`), so the machines stay free of metrics
code and a run pays nothing between scrapes. That gave `/healthz` its meaning too: it takes the same
turn at the machine, so it fails when a leader is stuck while raft's heartbeats still keep it in office.
