"""An operator's engine that notes which processes import it and take its licence."""

import os
from pathlib import Path

import numpy as np
from tieline.common.solver_interface import Engine


def note(what):
    with Path(os.environ["LICENCE_LOG"]).open("a") as log:
        print(what, os.getpid(), np.random.randint(2**62), file=log)


note("imported")


class Licensed(Engine):
    @classmethod
    def warm_up(cls):
        note("licensed")
