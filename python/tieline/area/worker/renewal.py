"""Following a renewed certificate, a revoked or moved gateway, and a new authority."""

import logging
import threading
import time
from typing import NoReturn

from tieline.area.worker import http_channel, monitor
from tieline.area.worker.config import Tls, WorkerConfig
from tieline.client import exchange
from tieline.client.replicas import Replicas
from tieline.client.trust import Trust
from tieline.v1.trust_pb2 import ExchangeTrustRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

log = logging.getLogger(__name__)

INTERVAL_S = 3.0
# A request for a job lasts a second. If it were cut off, the area would seem to have no worker.
_LINGER_S = 1.5


def connect(config: WorkerConfig) -> Replicas[WorkerServiceStub]:
    """The gateways, by connections that are replaced when what they were made from changes."""
    gateways = Replicas(config.endpoint(), WorkerServiceStub, http_channel.channels)
    monitor.CERTIFICATE_EXPIRY.set_function(lambda: _earliest_expiry_s(config.tls))
    threading.Thread(target=_follow, args=(config, gateways), daemon=True).start()
    return gateways


def _earliest_expiry_s(tls: Tls) -> float:
    from cryptography import x509  # slow to import, and only a scrape needs it

    try:
        chain = x509.load_pem_x509_certificates(tls.cert.read_bytes() + tls.ca.read_bytes())
    except (OSError, ValueError):
        return (
            0.0  # The worker could not connect again with these files, so this is worth an alert.
        )
    return min(link.not_valid_after_utc for link in chain).timestamp()


def _follow(config: WorkerConfig, gateways: Replicas[WorkerServiceStub]) -> NoReturn:
    searched = 0  # the serial of the trust file
    while True:
        time.sleep(INTERVAL_S)
        try:
            if config.tls.trust:
                folder = config.tls.trust.parent
                request = ExchangeTrustRequest(serial=Trust.read(folder).own.serial)
                replies = exchange.ask(gateways.channels, request)
                for name in exchange.distrusted(replies):
                    gateways.look_at(name)
                trust = exchange.take_latest(folder, replies)
                if trust.renewals and trust.own.serial != searched:
                    from tieline.client.renewals import take_up  # slow to import

                    take_up(trust, config.tls.cert)
                    searched = trust.own.serial
            if gateways.refresh(config.endpoint(), _LINGER_S):
                log.info("took up new credentials")
        except Exception as error:
            log.warning("cannot keep the credentials up to date", extra={"error": error})
