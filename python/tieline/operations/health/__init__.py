"""What `status` says: the health of the nodes, and whether the next runs will work."""
