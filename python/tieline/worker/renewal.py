"""Following a renewed certificate, a revoked or moved gateway, and a new authority."""

import logging
import threading
import time
from typing import NoReturn

from tieline.client.replicas import Replicas
from tieline.client.trust import Trust
from tieline.party import exchange
from tieline.v1.trust_pb2 import ExchangeTrustRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub
from tieline.worker.config import WorkerConfig

log = logging.getLogger(__name__)

INTERVAL_S = 3.0


def connect(config: WorkerConfig) -> Replicas[WorkerServiceStub]:
    """The gateways, by connections that are replaced when what they were made from changes."""
    gateways = Replicas(config.endpoint(), WorkerServiceStub)
    threading.Thread(target=_follow, args=(config, gateways), daemon=True).start()
    return gateways


def _follow(config: WorkerConfig, gateways: Replicas[WorkerServiceStub]) -> NoReturn:
    while True:
        time.sleep(INTERVAL_S)
        try:
            if config.tls.trust:
                folder = config.tls.trust.parent
                request = ExchangeTrustRequest(serial=Trust.read(folder).own.serial)
                exchange.take_latest(folder, exchange.ask(gateways.channels, request))
            if gateways.refresh(config.endpoint()):
                log.info("took up new credentials")
        except Exception as error:
            log.warning("cannot keep the credentials up to date", extra={"error": error})
