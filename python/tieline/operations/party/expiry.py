"""When certificates and authorities expire, and what to tell their administrator a month before."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from cryptography import x509

from tieline.client.renewals import personal_certificates
from tieline.client.trust import Card
from tieline.operations.party.authority import term
from tieline.operations.party.party import Party
from tieline.operations.party.register import Issued, holder_of
from tieline.v1.trust_pb2 import Expiry

_NOTICE = timedelta(days=30)


def of_authorities(card: Card) -> list[datetime]:
    certificates = (x509.load_pem_x509_certificate(pem.encode()) for pem in card.authorities)
    return [certificate.not_valid_after_utc for certificate in certificates]


def of_party(party: Party) -> Iterable[Expiry]:
    """Of the authorities, of each holder's newest certificate, and of the folder's own.

    A holder whose certificate has run out stays listed until it is renewed or revoked.
    """
    trust = party.trust
    yield _expiry(trust.own.title, min(of_authorities(trust.own)), of_authority=True)
    for card in trust.partners:
        yield _expiry(card.title, max(of_authorities(card)), of_authority=True)
    for name in party.register.names():
        for newest in party.register.of(name)[-1:]:
            if newest.serial not in trust.own.revoked:
                yield _expiry(name, newest.certificate.not_valid_after_utc, of_authority=False)
    for own in _own_certificates(party):
        yield _expiry(holder_of(own)[1], own.not_valid_after_utc, of_authority=False)


def _own_certificates(party: Party) -> list[x509.Certificate]:
    paths = personal_certificates(party.folder)
    return [x509.load_pem_x509_certificate(path.read_bytes()) for path in paths]


def _is_old(held: x509.Certificate) -> bool:
    return 3 * (held.not_valid_after_utc - datetime.now(UTC)) < term(held)


def own_due(party: Party) -> list[Issued]:
    """The folder's own that are due, although their names have since been given to other keys.

    Like `Party.behind_grants`, it carries no such key over to a new authority.
    """
    issuer = x509.load_pem_x509_certificate(party.trust.own.authorities[-1].encode()).subject
    return [
        issued
        for issued in party.in_force()
        if (held := issued.certificate) in _own_certificates(party)
        and held.public_key() != party.register.of(issued.name)[-1].certificate.public_key()
        and held.issuer == issuer
        and _is_old(held)
    ]


def due(party: Party, running: Iterable[str], behind: Iterable[Issued] = ()) -> list[str]:
    """The holders that are in the last third of their term, or under an authority being replaced.

    Only the replicas, the workers that are running and the party's own folder count. So the
    certificate of a forgotten machine runs out, and so does that of a person who has left.
    `behind` is from `Party.behind_grants`.
    """
    own, now = party.trust.own, datetime.now(UTC)
    issuer = x509.load_pem_x509_certificate(own.authorities[-1].encode()).subject
    nodes = {*running, *(replica.name for replica in own.replicas)}
    own_keys = [certificate.public_key() for certificate in _own_certificates(party)]

    def is_due(newest: Issued) -> bool:
        held = newest.certificate
        is_wanted = newest.name in nodes or held.public_key() in own_keys
        is_old = _is_old(held) or held.issuer != issuer
        return is_wanted and is_old and newest.serial not in own.revoked

    def begun(name: str) -> list[Issued]:
        """Its holder has not taken up one from a fast clock."""
        return [i for i in party.register.of(name) if i.certificate.not_valid_before_utc <= now]

    latest = (issued for name in party.register.names() for issued in begun(name)[-1:])
    # A fast clock on this machine has the folder take up what it has just issued.
    early = {holder_of(c)[1] for c in _own_certificates(party) if c.not_valid_before_utc > now}
    return sorted({issued.name for issued in (*latest, *behind) if is_due(issued)} | early)


def _expiry(holder: str, at: datetime, *, of_authority: bool) -> Expiry:
    expiry = Expiry(holder=holder, of_authority=of_authority, near=at - datetime.now(UTC) < _NOTICE)
    expiry.at.FromDatetime(at)
    return expiry
