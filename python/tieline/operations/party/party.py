"""A party's own folder, and the changes that only the holder of its authority's key can make.

trust.json          whom the party trusts, and where its replicas are. Every change is a new one.
card.json           the part of that to send to other parties
ca.key              the authority's key; ca.next.key is its successor's, during a rotation
issued/             every certificate that the party has issued
<role>.pem, .key    a dispatcher's and a reader's credentials, or an operator's
"""

import re
import secrets
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from tieline.client import BadRequestError
from tieline.client.trust import FILE, Card, Renewal, Replica, Trust, server_name
from tieline.operations.party import authority, cards, enrolment
from tieline.operations.party.authority import PEM, Authority, term
from tieline.operations.party.enrolment import Grant
from tieline.operations.party.register import Issued, Register

CARD = "card.json"
DAYS = 365
_CLOCKS_APART = timedelta(days=1)
_DEFAULT_PORT = 7400
# A replica's certificate has a name for each, and a node takes no chain of over 8,192 bytes.
_MOST_GENERATIONS = 150
_ADDRESS = re.compile(r"(?P<host>[A-Za-z0-9_.-]+|\[[0-9A-Fa-f:]+\])(:(?P<port>[0-9]{1,5}))?")


def replica_name(area: str | None, index: int) -> str:
    return f"{area}-gateway-{index}" if area else f"coordinator-{index}"


@dataclass(frozen=True)
class Party:
    """No method reaches the network: a change takes effect once it has been published."""

    folder: Path

    @classmethod
    def found(cls, folder: Path, area: str | None, addresses: list[str], days: int = DAYS) -> Self:
        """Each address is HOST[:PORT] of one replica, whose peers use the next port."""
        if len(addresses) not in (1, 3, 5):
            raise BadRequestError(f"--replica: a group has 1, 3 or 5, not {len(addresses)}")
        if any((folder / name).exists() for name in (FILE, "ca.key")):
            raise BadRequestError(f"{folder}: already belongs to a party")
        roles = ["operator"] if area else ["dispatcher", "reader"]
        own = [f"{role}.{kind}" for role in roles for kind in ("pem", "key")]
        for name in ["ca.pem", CARD, *own]:
            if (folder / name).exists():
                raise BadRequestError(f"{folder / name}: would be replaced: give another folder")
        replicas = tuple(replica_at(replica_name(area, i), at) for i, at in enumerate(addresses))
        _check_apart(replicas)
        party, first = cls(folder), Authority.new()
        authority.write_key(folder / "ca.key", first.key)
        enrolment.keep_or_write_token(folder, secrets.token_hex())
        party._sign_trust(Card(area, 0, (first.pem,), (), replicas), ())
        for role in roles:
            party.enrol(folder, role, role, days)
        return party

    @property
    def trust(self) -> Trust:
        return Trust.read(self.folder)

    @property
    def card(self) -> Card:
        """What other parties are given. It changes only with what concerns them.

        Nobody dials an area, so its card names no machine. And some roles never meet another party.
        """
        return self._public_part(self.trust.own)

    def _public_part(self, own: Card) -> Card:
        issued = (i for name in self.register.names() for i in self.register.of(name))
        needless = {i.serial for i in issued if not _concerns_partners(i, own)}

        def pruned(card: Card) -> Card:
            revoked = tuple(serial for serial in card.revoked if serial not in needless)
            return replace(card, serial=own.serial, revoked=revoked)

        card = pruned(replace(own, replicas=() if own.area else own.replicas))
        sent = self._sent_card() or card
        # An expiry alone is no news, unless it lets the card be admitted again.
        fits_again = cards.is_too_large(sent) and not cards.is_too_large(card)
        return sent if pruned(sent) == card and not fits_again else card

    @property
    def register(self) -> Register:
        return Register(self.folder / "issued")

    def in_force(self) -> list[Issued]:
        """The certificates that are neither revoked nor expired, and whose authority stands."""
        own, names = self.trust.own, self.register.names()
        return [i for name in names for i in self.register.of(name) if _is_in_force(i, own)]

    def has_replicas(self) -> bool:
        """Whether any has been enrolled, and so may be running."""
        return any(self.register.of(replica.name) for replica in self.trust.own.replicas)

    def replicas_to_join(self) -> list[str]:
        return [r.name for r in self.trust.own.replicas if not self.register.may_be_in_use(r.name)]

    def publishes_as(self, name: str) -> bool:
        """Whether this folder's own calls are made with one of a holder's certificates."""
        own = self.folder / ("operator.pem" if self.trust.own.area else "dispatcher.pem")
        held = x509.load_pem_x509_certificate(own.read_bytes())
        return any(issued.certificate == held for issued in self.register.of(name))

    def admit(self, card: Card, signatures: Iterable[str] = ()) -> None:
        """Trusts another party, or takes a later card that its trusted authority has signed."""
        trust = self.trust
        if (card.area is None) == (trust.own.area is None):
            wanted = "the coordination service's" if trust.own.area else "an area's"
            raise BadRequestError(f"the card is that of {card.title}, but must be {wanted}")
        known = trust.partner(card.area)
        if known == card:
            return
        cards.check_admissible(card, signatures, trust.partners)
        self._sign_trust(trust.own, (*(c for c in trust.partners if c != known), card))

    def expel(self, area: str | None) -> None:
        """Stops trusting a party."""
        trust = self.trust
        if not (card := trust.partner(area)):
            whom = repr(area) if area else "the coordination service"
            raise BadRequestError(f"{self.folder / FILE}: has not admitted {whom}")
        self._sign_trust(trust.own, tuple(c for c in trust.partners if c != card))

    def sign(self, request: Path, role: str, name: str, days: int = DAYS) -> Grant:
        """Issues a certificate. Only the key is taken from the request."""
        self._check_holder(self.trust.own, role, name, self.register.of(name))
        return self._issue(self._unrevoked_key(request), role, name, days)

    def renew(self, names: Iterable[str]) -> None:
        """Certifies each holder's newest key for as long again, in a new trust file."""
        trust, newest = self.trust, [self._issued_to(name)[-1] for name in names]
        for issued in (issued for issued in newest if issued.serial in trust.own.revoked):
            raise BadRequestError(f"{issued.name} has been revoked, so it must be enrolled again")
        renewals = []
        for issued in newest:
            key = issued.certificate.public_key()
            assert isinstance(key, ec.EllipticCurvePublicKey)
            grant = self._issue(key, issued.role, issued.name, term(issued.certificate).days)
            generation = self.register.of(issued.name)[-1].generation
            renewals.append(Renewal(issued.name, generation, grant.certificate))
        if renewals:
            self._sign_trust(trust.own, trust.partners, *renewals)

    def register_renewals(self) -> None:
        """Lets a folder from a backup revoke what has been renewed since."""
        for renewal in self.trust.renewals:
            if all(i.generation != renewal.generation for i in self.register.of(renewal.name)):
                self.register.add(_issued_by(renewal))

    def _issue(self, key: ec.EllipticCurvePublicKey, role: str, name: str, days: int) -> Grant:
        trust, earlier = self.trust, self.register.of(name)
        generation = earlier[-1].generation + 1 if earlier else 1
        hosts: list[str] = []
        for index, replica in enumerate(trust.own.replicas):
            if replica.name == name:
                generation = max(generation, replica.generation)
                if generation - replica.generation >= _MOST_GENERATIONS:
                    raise BadRequestError(
                        f"{self.register.folder}: {name} has {_MOST_GENERATIONS} certificates that "
                        "are not revoked: run `tieline party revoke --superseded` first"
                    )
                hosts = [replica.api.rpartition(":")[0].strip("[]")]
                hosts += (server_name(index, g + 1) for g in range(generation)[-_MOST_GENERATIONS:])
        *older, issuer = self._authorities(trust.own)
        holder = authority.uri(trust.own.area, role, name)
        certificate = issuer.issue(key, holder, days, hosts)
        self.register.add(Issued(name, generation, certificate))
        chain = [certificate, *(old.vouch_for(issuer) for old in older)]
        token = (self.folder / "monitor.token").read_text() if role in enrolment.NODE_ROLES else ""
        pem = b"".join(link.public_bytes(PEM) for link in chain).decode()
        return Grant(name, role, pem, trust.document.decode(), token)

    def enrol(
        self, folder: Path, role: str, name: str, days: int = DAYS, /, **settings: object
    ) -> None:
        """Request, signature and acceptance at once, for a holder on this machine."""
        self._check_holder(self.trust.own, role, name, self.register.of(name))
        self._authorities(self.trust.own)
        enrolment.check_folder(folder, self.trust, role, name)
        enrolment.accept(folder, self.sign(enrolment.request(folder), role, name, days), **settings)

    def revoke(self, name: str) -> list[Issued]:
        """Revokes all of a holder's certificates. It may be given a new one."""
        return self._revoke(self.trust.own, self._issued_to(name))

    def revoke_superseded(self, names: list[str]) -> list[Issued]:
        """Revokes the certificates of all but the newest key of each of these holders."""
        superseded = [
            issued
            for *earlier, newest in map(self._issued_to, names)
            for issued in earlier
            if issued.certificate.public_key() != newest.certificate.public_key()
        ]
        return self._revoke(self.trust.own, superseded)

    def move(self, name: str, address: str) -> list[Issued]:
        """Gives a replica another address, and revokes what its old machine holds."""
        own = self.trust.own
        check_replica(own, name)
        replicas = tuple(
            replace(replica_at(name, address), generation=r.generation) if r.name == name else r
            for r in own.replicas
        )
        _check_apart(replicas)
        return self._revoke(replace(own, replicas=replicas), self.register.of(name))

    def rotate(self) -> None:
        """Adds a new authority, which issues from now on. The old one stands until `retire`."""
        trust, successor = self.trust, Authority.new()
        current, *newer = self._authorities(trust.own)
        if newer:
            raise BadRequestError("a rotation is under way: end it with `tieline party retire`")
        self._keep_only(current)  # in case the last retirement was interrupted
        authority.write_key(self.folder / "ca.next.key", successor.key)
        authorities = (*trust.own.authorities, successor.pem)
        self._sign_trust(replace(trust.own, authorities=authorities), trust.partners)

    def retire(self) -> None:
        """Ends a rotation, once every holder has a certificate from the new authority."""
        trust = self.trust
        *older, new = self._authorities(trust.own)
        if not older:
            raise BadRequestError("no rotation is under way: see `tieline party rotate`")
        issuers = {issued.name: issued.certificate.issuer for issued in self.in_force()}
        if late := [name for name, by in issuers.items() if by != new.certificate.subject]:
            raise BadRequestError(f"renew or revoke these first: {', '.join(late)}")
        self._sign_trust(replace(trust.own, authorities=(new.pem,)), trust.partners)
        # With the old authority's signature, a partner that missed the last card can take this one.
        cards.write_card(self.folder / CARD, self.card, [*older, new])
        self._keep_only(new)

    def _unrevoked_key(self, request: Path) -> ec.EllipticCurvePublicKey:
        """A node shows its certificate to anybody, so a new one would serve the key's thief too."""
        key, revoked = _requested_key(request), set(self.trust.own.revoked)
        for name in self.register.names() if revoked else ():
            for issued in self.register.of(name):
                if issued.serial in revoked and issued.certificate.public_key() == key:
                    raise BadRequestError(
                        f"{request}: its key is that of a revoked certificate of {name}. Have the "
                        "holder delete any request.key, and run `tieline enrol request` again"
                    )
        return key

    def _keep_only(self, current: Authority) -> None:
        authority.write_key(self.folder / "ca.key", current.key)
        (self.folder / "ca.next.key").unlink(missing_ok=True)

    def _issued_to(self, name: str) -> list[Issued]:
        if issued := self.register.of(name):
            return issued
        raise BadRequestError(f"{self.register.folder}: has no certificate for {name!r}")

    def _revoke(self, own: Card, certificates: list[Issued]) -> list[Issued]:
        fresh = [issued for issued in certificates if issued.serial not in own.revoked]
        after = {issued.name: issued.generation + 1 for issued in certificates}
        replicas = tuple(
            replace(r, generation=max(r.generation, after.get(r.name, 1))) for r in own.replicas
        )
        own = replace(own, revoked=(*own.revoked, *(i.serial for i in fresh)), replicas=replicas)
        if own != self.trust.own or self.card != self._sent_card():
            self._sign_trust(own, self.trust.partners)
        return fresh

    def _check_holder(self, own: Card, role: str, name: str, earlier: list[Issued]) -> None:
        replica_role = "gateway" if own.area else "coordinator"
        roles = (replica_role, *(("worker", "operator") if own.area else ("dispatcher", "reader")))
        if role not in roles:
            raise BadRequestError(f"--role: must be one of {', '.join(roles)}, not {role!r}")
        if not name or not name.isprintable():
            raise BadRequestError(f"--name: {name!r} is not a usable name")
        if earlier and earlier[0].role != role:
            raise BadRequestError(f"--name: {name} already has the role {earlier[0].role}")
        if role == replica_role:
            check_replica(own, name)
        elif any(replica.name == name for replica in own.replicas):
            raise BadRequestError(f"--name: {name} is a replica's")

    def _authorities(self, own: Card) -> list[Authority]:
        found = []
        for pem in own.authorities:
            certificate = x509.load_pem_x509_certificate(pem.encode())
            key = authority.key_of(certificate, self.folder / "ca.key", self.folder / "ca.next.key")
            if key is None:
                raise BadRequestError(f"{self.folder}: has no ca.key: use the party's own folder")
            found.append(Authority(authority.read_key(key), certificate))
        return found

    def _sign_trust(self, own: Card, partners: tuple[Card, ...], *fresh: Renewal) -> None:
        """The oldest authority signs, because every node knows it."""
        signers, own = self._authorities(own), replace(own, serial=own.serial + 1)
        card = self._public_part(own)
        passed_on = {} if own.area else {"card": cards.for_gateways(card, signers)}
        held = self.trust.renewals if (self.folder / FILE).exists() else ()
        renewals = tuple(r for r in (*held, *fresh) if _is_in_force(_issued_by(r), own))
        signers[0].sign(own, partners, renewals, **passed_on).write(self.folder)
        if card != self._sent_card():
            cards.write_card(self.folder / CARD, card, signers)

    def _sent_card(self) -> Card | None:
        return cards.read_card(self.folder / CARD) if (self.folder / CARD).exists() else None


def _is_in_force(issued: Issued, own: Card) -> bool:
    return (
        issued.serial not in own.revoked
        and issued.certificate.not_valid_after_utc > datetime.now(UTC)
        and issued.certificate.issuer in _issuers(own)
    )


def _issued_by(renewal: Renewal) -> Issued:
    certificate = x509.load_pem_x509_certificate(renewal.certificate.encode())
    return Issued(renewal.name, renewal.generation, certificate)


def _concerns_partners(issued: Issued, own: Card) -> bool:
    """Whether a partner would let a certificate in unless the card had its revocation."""
    certificate = issued.certificate
    if issued.role in ("worker", "dispatcher", "reader"):
        return False
    if certificate.not_valid_after_utc < datetime.now(UTC) - _CLOCKS_APART:
        return False
    # A gateway follows the coordination service's revocations, but not the end of an authority.
    return not own.area or certificate.issuer in _issuers(own)


def _issuers(own: Card) -> list[x509.Name]:
    return [x509.load_pem_x509_certificate(pem.encode()).subject for pem in own.authorities]


def replica_at(name: str, address: str) -> Replica:
    match = _ADDRESS.fullmatch(address)
    if not match or not 0 < (port := int(match["port"] or _DEFAULT_PORT)) < 2**16 - 1:
        raise BadRequestError(f"{address!r} is not HOST or HOST:PORT")
    return Replica(name, f"{match['host']}:{port}", f"{match['host']}:{port + 1}")


def _check_apart(replicas: tuple[Replica, ...]) -> None:
    if len({address for r in replicas for address in (r.api, r.peer)}) < 2 * len(replicas):
        raise BadRequestError("two replicas would share a port: each uses its own and the next")


def check_replica(own: Card, name: str) -> None:
    if name not in (names := [replica.name for replica in own.replicas]):
        raise BadRequestError(f"{name!r} is not one of the replicas: {', '.join(names)}")


def _requested_key(path: Path) -> ec.EllipticCurvePublicKey:
    try:
        request = x509.load_pem_x509_csr(path.read_bytes())
        key = request.public_key()
        if request.is_signature_valid and isinstance(key, ec.EllipticCurvePublicKey):
            return key
    except ValueError:
        pass
    raise BadRequestError(f"{path}: is not from `tieline enrol request`")
