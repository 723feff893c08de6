"""Running the service: an organisation's keys and nodes, a cluster on one machine, daily work."""
