"""A worker's log: one JSON object a line, with the keys that a replica's log has."""

import json
import logging
from datetime import UTC, datetime

# What a record has without `extra`.
_BUILT_IN = vars(logging.makeLogRecord({})).keys()


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(),
            "level": record.levelname.replace("WARNING", "WARN"),
            "msg": record.getMessage(),
        } | {key: value for key, value in vars(record).items() if key not in _BUILT_IN}
        if record.exc_info:
            line["stack"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str, separators=(",", ":"))


def log_as_json() -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(handlers=[handler], level="INFO", force=True)
    logging.captureWarnings(True)
