"""Running the service: an organisation's keys and nodes, and a whole cluster on one machine."""
