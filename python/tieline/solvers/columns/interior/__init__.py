"""An interior-point method for the dispatch of many stores. See journal/hydro-areas.md."""
