"""Which findings fail the check."""

from collections import Counter

BLACK_BOX = " beside a black box"  # ends the kind of a finding from a study that has a slow one
FAULTS = {
    *("invalid result", "wrong price", "false bound", "false proof", "failure"),
    *("needless shedding", "needless miss", "dear", "dear without a flag"),
    *("dearer when warm", "dearer under a wider limit", "unsteady"),
}
HARMLESS = {"published", "costed", "costed" + BLACK_BOX, "proved", "proven", "level gave way"}
# Whole units rule out a promise for every run, so these are limited to one in so many.
RUNS_FOR_ONE_UNFINISHED, RUNS_FOR_ONE_UNPROVEN, BLACK_BOXES_FOR_ONE_DEAR = 1000, 100, 100


def faults_among(counts: Counter[str], *, named: bool = False) -> set[str]:
    """A rate means nothing for seeds that somebody has named, so those have no allowance."""
    tried = Counter[str]() if named else counts
    allowed = dict.fromkeys([*FAULTS, "needless shedding" + BLACK_BOX], 0) | {
        "unfinished": (tried["published"] + tried["unfinished"]) // RUNS_FOR_ONE_UNFINISHED,
        "unproven": (tried["proven"] + tried["unproven"]) // RUNS_FOR_ONE_UNPROVEN,
        "dear" + BLACK_BOX: tried["costed" + BLACK_BOX] // BLACK_BOXES_FOR_ONE_DEAR,
    }
    return {kind for kind, most in allowed.items() if counts[kind] > most}
