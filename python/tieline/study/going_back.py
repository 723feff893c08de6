"""An earlier revision of an area's file, as it must be loaded in order to undo the later ones.

Outages and measurements are facts about the plant, so those in force stay. A gateway keeps them for
a file that says nothing of them. A consent stays withdrawn, since what it reveals cannot be undone.
"""

import logging

from tieline.study import measurements
from tieline.study.usual_values import Document

log = logging.getLogger(__name__)

_OUTAGES = "outages", "recorded_outages"
_CONSENTS = "share_market_flows", "share_equivalent", "share_offers", "standing_vote"


def to_load_again(earlier: Document, in_force: Document) -> Document:
    withdrawn = [c for c in _CONSENTS if earlier.get(c) is True and in_force.get(c) is not True]
    if withdrawn:
        log.warning("these consents stay withdrawn until you set them: %s", ", ".join(withdrawn))
    return _without_its_events(earlier, in_force) | dict.fromkeys(withdrawn, False)


def _without_its_events(earlier: Document, in_force: Document) -> Document:
    if not measurements.takes_measurements(earlier):
        return earlier
    solver, kept = earlier.get("solver"), {}
    # One that has no date lasts only while the file states it.
    if in_force.get("solver") == solver and not (earlier.get("start") or in_force.get("start")):
        places = {*measurements.places(earlier, solver)}
        stated = measurements.statements(in_force, solver).items()
        kept = {
            place: said
            for place, said in stated
            if place in places and isinstance(said, dict) and not isinstance(said.get("at"), str)
        }
    file = measurements.restated(earlier, measurements.statements(earlier, solver), kept)
    return {field: value for field, value in file.items() if field not in _OUTAGES}
