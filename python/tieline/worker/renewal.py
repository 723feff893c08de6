"""Following a renewed certificate, a revoked or moved gateway, and a new authority."""

import logging
import threading
import time
from typing import NoReturn

from tieline.client import Endpoint
from tieline.client.replicas import Replicas
from tieline.client.trust import Trust
from tieline.party import exchange
from tieline.v1.trust_pb2 import ExchangeTrustRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub
from tieline.worker.config import WorkerConfig

log = logging.getLogger(__name__)

INTERVAL_S = 3.0
# A certificate and its key are two files, and are replaced one just after the other.
_SETTLE_S = 0.2


def connect(config: WorkerConfig) -> Replicas[WorkerServiceStub]:
    """The gateways, by connections that are replaced when the files behind them change."""
    used = _state(config)
    gateways = Replicas(used[0], WorkerServiceStub)
    threading.Thread(target=_follow, args=(config, gateways, used), daemon=True).start()
    return gateways


def _follow(config: WorkerConfig, gateways: Replicas[WorkerServiceStub], used: object) -> NoReturn:
    while True:
        time.sleep(INTERVAL_S)
        try:
            if config.tls.trust:
                folder = config.tls.trust.parent
                request = ExchangeTrustRequest(serial=Trust.read(folder).own.serial)
                exchange.take_latest(folder, exchange.ask(gateways.channels, request))
            while (found := _state(config)) != used:
                time.sleep(_SETTLE_S)
                if found == _state(config):
                    gateways.reconnect(found[0])
                    used = found
                    log.info("took up new credentials")
        except Exception as error:
            log.warning("cannot keep the credentials up to date", extra={"error": error})


def _state(config: WorkerConfig) -> tuple[Endpoint, list[bytes]]:
    tls = config.tls
    return config.endpoint(), [path.read_bytes() for path in (tls.ca, tls.cert, tls.key)]
