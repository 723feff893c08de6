"""The suite: many seeded studies of every kind of day. See ../README.md."""
