"""The `tieline` command. docs/commands.md is made from its help texts.

Readers poll `schedule`, which must answer within seconds, so a command that needs NumPy or a
solver imports it itself.
"""

import gc
import logging
import os
import sys


def main() -> None:
    # gRPC would log each refused connection, and those are routine. It reads this on import.
    os.environ.setdefault("GRPC_VERBOSITY", "NONE")
    # Starting a BLAS thread for each core costs more than any command's own arithmetic.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # A large study is millions of small objects, and searching them for cycles doubled its reading.
    gc.set_threshold(200_000)
    logging.basicConfig(format="tieline: %(message)s")
    from tieline.cli import exits
    from tieline.cli.app import app
    from tieline.cli.json_output import reserve_stdout
    from tieline.common import time_limit

    time_limit.watchers.append(time_limit.exit_unless_heard_within)
    if as_json := "--json" in sys.argv:
        time_limit.print_before_such_an_exit(exits.HUNG_AS_JSON)
        reserve_stdout()
    try:
        app()
    except Exception as raised:
        error = exits.traced_to(sys.argv, raised)
        status = exits.status_of(error)
        if status is None:
            raise
        exits.report(error, as_json=as_json)
        sys.exit(status)
