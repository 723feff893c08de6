"""Which findings fail the check."""

import math
from collections import Counter

FAULTS = {
    *("invalid result", "wrong price", "false bound", "false proof", "failure"),
    *("needless shedding", "dear without a flag", "dearer when warm", "dearer under a wider limit"),
}
HARMLESS = {"published", "costed", "proved"}
# Whole units rule out a promise for every run, so these are limited to one in so many.
RUNS_FOR_ONE_UNFINISHED, RUNS_FOR_ONE_DEAR = 1000, 100


def faults_among(counts: Counter[str]) -> set[str]:
    feasible = counts["published"] + counts["unfinished"]
    allowed = dict.fromkeys(FAULTS, 0) | {
        "unfinished": math.ceil(feasible / RUNS_FOR_ONE_UNFINISHED),
        "dear": math.ceil(counts["costed"] / RUNS_FOR_ONE_DEAR),
    }
    return {kind for kind, most in allowed.items() if counts[kind] > most}
