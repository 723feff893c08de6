"""A solver process that becomes idle only once it has loaded.

At idle priority, loading would take minutes on a busy test machine.
"""

import runpy
import sys
from multiprocessing.connection import Connection

from tieline.area.worker import priority

if __name__ == "__main__":
    if sys.argv[3] == priority.Priority.BACKGROUND:
        assume, send, asked = priority.assume, Connection.send, list[priority.Priority]()

        def assuming_when_ready(connection: Connection, message: object) -> None:
            if message == "ready":
                assume(asked.pop())
            send(connection, message)

        priority.assume = asked.append  # type: ignore[assignment]
        Connection.send = assuming_when_ready  # type: ignore[method-assign,assignment]
    runpy.run_module("tieline.area.worker.child", run_name="__main__")
