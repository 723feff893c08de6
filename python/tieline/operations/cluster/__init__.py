"""A whole cluster on one machine, for demos, tests and benchmarks.

In production each node has a machine of its own and is started by hand: see docs/runbook.md.
"""

from tieline.operations.cluster.layout import Cluster, Node, Settings

__all__ = ["Cluster", "Node", "Settings"]
