"""An area that brings its own solver: putting requests to it, and testing that it conforms."""
