# Three ways to connect an engine
