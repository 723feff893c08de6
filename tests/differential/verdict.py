"""Which findings fail the check."""

import math
from collections import Counter

BLACK_BOX = " beside a black box"  # ends the kind of a finding from a study that has a slow one
FAULTS = {
    *("invalid result", "wrong price", "false bound", "false proof", "failure"),
    *("needless shedding", "needless miss", "dear", "dear without a flag"),
    *("dearer when warm", "dearer under a wider limit"),
}
HARMLESS = {"published", "costed", "costed" + BLACK_BOX, "proved", "proven", "level gave way"}
# Whole units rule out a promise for every run, so these are limited to one in so many.
RUNS_FOR_ONE_UNFINISHED, RUNS_FOR_ONE_UNPROVEN = 1000, 100
BLACK_BOXES_FOR_ONE_SHEDDING, BLACK_BOXES_FOR_ONE_DEAR = 500, 100


def faults_among(counts: Counter[str]) -> set[str]:
    feasible, black_boxes = counts["published"] + counts["unfinished"], counts["costed" + BLACK_BOX]
    allowed = dict.fromkeys(FAULTS, 0) | {
        "unfinished": math.ceil(feasible / RUNS_FOR_ONE_UNFINISHED),
        "unproven": math.ceil((counts["proven"] + counts["unproven"]) / RUNS_FOR_ONE_UNPROVEN),
        "needless shedding" + BLACK_BOX: math.ceil(black_boxes / BLACK_BOXES_FOR_ONE_SHEDDING),
        "dear" + BLACK_BOX: math.ceil(black_boxes / BLACK_BOXES_FOR_ONE_DEAR),
    }
    return {kind for kind, most in allowed.items() if counts[kind] > most}
