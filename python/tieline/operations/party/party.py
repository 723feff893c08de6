"""A party's own folder, and the changes that only the holder of its authority's key can make.

trust.json          whom the party trusts, and where its replicas are. Every change is a new one.
card.json           the part of that to send to other parties
ca.key              the authority's key; ca.next.key is its successor's, during a rotation
ca.retired.key      the keys of its former authorities, which open the backups of their time
issued/             every certificate that the party has issued
<role>.pem, .key    a dispatcher's and a reader's credentials, or an operator's
"""

import base64
import re
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from tieline.client import BadRequestError
from tieline.client.renewals import personal_certificates
from tieline.client.signatures import has_signed
from tieline.client.trust import FILE, Card, Renewal, Replica, Trust, server_name
from tieline.common import files
from tieline.operations.party import authority, cards, enrolment, origin
from tieline.operations.party.authority import PEM, Authority, term
from tieline.operations.party.enrolment import Grant
from tieline.operations.party.merging import merged
from tieline.operations.party.register import Issued, Register
from tieline.operations.party.succession import Granted

CARD = "card.json"
DAYS = 365
_UNFINISHED = "founding.unfinished"
_CLOCKS_APART = timedelta(days=1)
_LOOPBACK = ("127.", "localhost:", "[::1]:")
_DEFAULT_PORT = 7400
# A replica's certificate has a name for each, and a node takes no chain of over 8,192 bytes.
_MOST_GENERATIONS = 150
REPLICA_ROLES = ("coordinator", "gateway")
_Keyed = x509.CertificateSigningRequest | x509.Certificate
_ADDRESS = re.compile(r"(?P<host>[A-Za-z0-9_.-]+|\[[0-9A-Fa-f:]+\])(:(?P<port>[0-9]{1,5}))?")


def replica_name(area: str | None, index: int) -> str:
    return f"{area}-gateway-{index}" if area else f"coordinator-{index}"


@dataclass(frozen=True)
class Party:
    """No method reaches the network: a change takes effect once it has been published.

    Its command may fail before that, so the latest change can always be repeated.
    """

    folder: Path

    @classmethod
    def found(cls, folder: Path, area: str | None, addresses: list[str], days: int = DAYS) -> Self:
        """Each address is HOST[:PORT] of one replica, whose peers use the next port."""
        if len(addresses) not in (1, 3, 5):
            raise BadRequestError(f"--replica: a group has 1, 3 or 5, not {len(addresses)}")
        party, roles = cls(folder), ["operator"] if area else ["dispatcher", "reader"]
        own = [f"{role}.{kind}" for role in roles for kind in ("pem", "key")]
        if not (folder / _UNFINISHED).exists():
            if any((folder / name).exists() for name in (FILE, "ca.key")):
                raise BadRequestError(f"{folder}: already belongs to a party")
            for name in (name for name in ["ca.pem", CARD, *own] if (folder / name).exists()):
                raise BadRequestError(f"{folder / name}: would be replaced: give another folder")
        replicas = tuple(replica_at(replica_name(area, i), at) for i, at in enumerate(addresses))
        _check_apart(replicas)
        party._begin_founding()
        first = Authority.new()
        authority.write_key(folder / "ca.key", first.key)
        enrolment.keep_or_write_token(folder, secrets.token_hex())
        party._sign_trust("found", Card(area, 0, (first.pem,), (), replicas), ())
        for role in roles:
            party.enrol(folder, role, role, days)
        files.remove(folder / _UNFINISHED)
        return party

    def _begin_founding(self) -> None:
        """Marks the folder, or clears away what an interrupted founding has left in it."""
        if (self.folder / _UNFINISHED).exists():
            for path in (self.folder / FILE, self.folder / CARD, *self.register.files()):
                path.unlink(missing_ok=True)
        files.write(self.folder / _UNFINISHED, b"")

    def check_finished(self) -> None:
        """An authority must not come into use while a repeated founding would replace it."""
        if (self.folder / _UNFINISHED).exists():
            raise BadRequestError(f"{self.folder}: its founding was interrupted: repeat that first")

    def is_founded(self) -> bool:
        made = all((self.folder / name).exists() for name in (FILE, "ca.key"))
        return made and not (self.folder / _UNFINISHED).exists()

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
        needless = {i.serial for i in self.register.all() if not _concerns_partners(i, own)}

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
        own = self.trust.own
        return [issued for issued in self.register.all() if _is_in_force(issued, own)]

    def renewals(self) -> list[Issued]:
        """The certificates that reach their holders in the trust file."""
        return [*map(_issued_by, self.trust.renewals)]

    def learn(self, seen: Iterable[x509.Certificate]) -> None:
        """Registers the renewals, and those certificates that the party has issued.

        A folder from a backup could otherwise neither renew nor revoke what was issued since.
        """
        for renewal in self.renewals():
            self.register.learn(renewal.certificate, renewal.generation)
        own = self.trust.own
        for certificate in sorted(seen, key=lambda each: each.not_valid_before_utc):
            signature = base64.b64encode(certificate.signature).decode()
            if has_signed(own, certificate.tbs_certificate_bytes, signature):
                self.register.learn(certificate)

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
        """Trusts another party, or takes a card that its trusted authority has signed.

        If that is no later than the admitted one, only its revocations are taken.
        """
        trust = self.trust
        if (card.area is None) == (trust.own.area is None):
            wanted = "the coordination service's" if trust.own.area else "an area's"
            raise BadRequestError(f"the card is that of {card.title}, but must be {wanted}")
        known = trust.partner(card.area)
        if known == card:
            return
        cards.check_admissible(card, signatures, trust.partners)
        if known and not cards.is_later(card, known):
            self._take_revocations(card, known)
            return
        change = f"{'update' if known else 'admit'} {card.area or ''}"
        self._sign_trust(change, trust.own, (*(c for c in trust.partners if c != known), card))

    def _take_revocations(self, card: Card, known: Card) -> None:
        """The admitted card may be from a copy of its party's folder, which has used the serial."""
        trust, change = self.trust, f"take revocations {card.fingerprint}"
        if cards.revokes_more(card, known, trust):
            self._sign_trust(change, trust.own, trust.partners, outranked=card)
        elif trust.changes[-1] != change:
            raise BadRequestError(cards.why_not_later(card, known))

    def expel(self, area: str | None) -> None:
        """Stops trusting a party."""
        trust, change = self.trust, f"expel {area or ''}"
        if card := trust.partner(area):
            others = tuple(c for c in trust.partners if c != card)
            self._sign_trust(change, trust.own, others)
        elif trust.changes[-1] != change:
            whom = repr(area) if area else "the coordination service"
            raise BadRequestError(f"{self.folder / FILE}: has not admitted {whom}")

    def sign(
        self, request: Path, role: str, name: str, days: int = DAYS, *, unused: bool = False
    ) -> Grant:
        """Issues a certificate. Only the key is taken from the request."""
        self._check_holder(self.trust.own, role, name, self.register.of(name))
        holder = self._unrevoked(request)
        self._pass_expired([name])
        issued, chain = self._certify(holder, role, name, days)
        self.register.add(issued, unused=unused)
        token = enrolment.new_node_token(self.folder) if role in enrolment.NODE_ROLES else ""
        return Grant(name, role, chain, self.trust.document.decode(), token)

    def behind_grants(self, in_use: Sequence[Issued]) -> list[Issued]:
        """Those in use whose holders have not accepted the grant for a newer key.

        The old key may have been stolen, so a rotation does not carry it to the new authority.
        """
        keys, issuer = [i.certificate.public_key() for i in in_use], _issuers(self.trust.own)[-1]
        return [
            issued
            for issued in in_use
            if self.register.of(issued.name)[-1].certificate.public_key() not in keys
            and issued.certificate.issuer == issuer
        ]

    def renew(
        self,
        names: Sequence[str],
        in_use: Sequence[Issued] = (),
        marks: Mapping[str, str] = {},
        also: Sequence[Issued] = (),
    ) -> None:
        """Certifies each holder's newest key for as long again, in a new trust file.

        A node may never have accepted that key, so the one that it runs with is certified too.
        `marks` has the machines of holders whose certificates name none. Those in `also` are
        renewed without their names' newest keys.
        """
        newest = [self._issued_to(name)[-1] for name in names]
        self._pass_expired(names)
        trust = self.trust
        for issued in (issued for issued in newest if issued.serial in trust.own.revoked):
            raise BadRequestError(f"{issued.name} has been revoked, so it must be enrolled again")
        older = {i.name: i for i in self.behind_grants(in_use) if i.name in names}
        made = [self._again(issued) for issued in older.values()]
        made += (self._again(i, int(i.name in older), marks.get(i.name)) for i in newest)
        made += (self._again(i, sum(m.name == i.name for m, _ in made)) for i in also)
        if renewals := [Renewal(issued.name, issued.generation, chain) for issued, chain in made]:
            # The register comes second. A certificate that was only there would never arrive.
            self._sign_trust("renew", trust.own, trust.partners, *renewals)
            self.learn(())

    def _pass_expired(self, names: Sequence[str]) -> None:
        """Has clients ask for no generation of these replicas whose certificate has expired.

        That is done when half of them are used up, so that the new card has time to get round.
        """
        own = self.trust.own

        def passed(replica: Replica) -> Replica:
            held = self.register.of(replica.name) if replica.name in names else []
            newest = max((issued.generation for issued in held), default=0)
            if newest - replica.generation < _MOST_GENERATIONS // 2:
                return replica
            oldest = min((i.generation for i in held if _is_in_force(i, own)), default=newest)
            return replace(replica, generation=max(replica.generation, oldest))

        if (replicas := tuple(map(passed, own.replicas))) != own.replicas:
            self._sign_trust("revoke", replace(own, replicas=replicas), self.trust.partners)

    def _again(self, old: Issued, after: int = 0, mark: str | None = None) -> tuple[Issued, str]:
        days, granted = term(old.certificate).days, self.register.granted(old)
        return self._certify(old.certificate, old.role, old.name, days, after, mark, granted)

    def _certify(
        self,
        holder: _Keyed,
        role: str,
        name: str,
        days: int,
        after: int = 0,
        mark: str | None = None,
        granted: Granted | None = None,
    ) -> tuple[Issued, str]:
        """The next certificate for the key of a request or an earlier one, and its chain in PEM.

        It comes `after` so many of the holder's that are not yet in the register. Without
        `granted`, its key becomes the holder's newest.
        """
        trust, earlier = self.trust, self.register.of(name)
        generation = max(i.generation for i in earlier) + 1 + after if earlier else 1
        hosts: list[str] = []
        for index, replica in enumerate(trust.own.replicas):
            if replica.name == name:
                generation = max(generation, replica.generation)
                if generation - replica.generation >= _MOST_GENERATIONS:
                    raise BadRequestError(
                        f"{self.register.folder}: {name} has {_MOST_GENERATIONS} certificates that "
                        "are in force: run `tieline party revoke --superseded` first, or if they "
                        "have one key, revoke it and enrol it again"
                    )
                hosts = [replica.api.rpartition(":")[0].strip("[]")]
                hosts += (server_name(index, g + 1) for g in range(generation)[-_MOST_GENERATIONS:])
        *older, issuer = self._authorities(trust.own)
        key, uri = holder.public_key(), authority.uri(trust.own.area, role, name)
        assert isinstance(key, ec.EllipticCurvePublicKey)
        machine = origin.machine_in(holder.subject) or mark
        granted = granted or self.register.next_grant(name)
        certificate = issuer.issue(key, uri, days, hosts, machine, granted)
        chain = [certificate, *(old.vouch_for(issuer) for old in older)]
        pem = b"".join(link.public_bytes(PEM) for link in chain).decode()
        return Issued(name, generation, certificate), pem

    def enrol(
        self, folder: Path, role: str, name: str, days: int = DAYS, /, **settings: object
    ) -> None:
        """Request, signature and acceptance at once, for a holder on this machine."""
        self._check_holder(self.trust.own, role, name, self.register.of(name))
        self._authorities(self.trust.own)
        enrolment.check_folder(folder, self.trust, role, name)
        enrolment.accept(folder, self.sign(enrolment.request(folder), role, name, days), **settings)

    def revoke(self, name: str, spared: Sequence[Issued] = ()) -> list[Issued]:
        """Revokes all of a holder's certificates. It may be given a new one.

        A replica's name, or the host of a machine with only workers, stands for the whole machine.
        """
        held, workers = self.register.of(name), self.workers_at(name)
        if not held and not workers:
            raise self._unknown(name)
        revoked = self._revoke("revoke", self.trust.own, held, workers, spared)
        self._keep_newest(spared)
        return revoked

    def _keep_newest(self, spared: Sequence[Issued]) -> None:
        """Renews those that an old copy of the folder has numbered below a revoked one."""
        trust = self.trust
        live = {i.name: i for i in spared if _is_in_force(i, trust.own)}
        made = [
            self._certify(issued.certificate, issued.role, name, term(issued.certificate).days)
            for name, issued in live.items()
            if self.register.of(name)[-1].serial in trust.own.revoked
        ]
        if renewals := [Renewal(issued.name, issued.generation, chain) for issued, chain in made]:
            self._sign_trust("renew", trust.own, trust.partners, *renewals)
            self.learn(())

    def outnumbered(self) -> dict[str, int]:
        """By replica, the generation that would end a revoked certificate that clients accept.

        Clients ask for a generation first, and an old copy of the folder may have given a valid key
        no higher a number than a revoked one has. A replica's only key is renewed for that. Any
        others must be ones that clients can ask for by their serial numbers.
        """
        own, wanted = self.trust.own, {}
        for replica in own.replicas:
            held = self.register.of(replica.name)
            last = max((i.generation for i in held if i.serial in own.revoked), default=0)
            valid = [issued for issued in held if _is_in_force(issued, own)]
            can_be_reached = all(i.generation > last or i.names_its_serial for i in valid)
            if last >= replica.generation and (_have_one_key(valid) or can_be_reached):
                wanted[replica.name] = last + 1
        return wanted

    def outnumber(self, in_use: Sequence[Issued]) -> bool:
        """Takes the next step for those, once the group has stored the last. False if none is due.

        The valid key is renewed first, since no client could bring it the renewal afterwards.
        """
        if not (wanted := self.outnumbered()):
            return False
        trust = self.trust
        in_force = sorted(self.in_force(), key=lambda issued: issued.generation)
        alone = {n for n in wanted if _have_one_key([i for i in in_force if i.name == n])}
        valid = {issued.name: issued for issued in in_force if issued.name in alone}
        if made := [self._again(i) for name, i in valid.items() if i.generation < wanted[name]]:
            renewals = (Renewal(issued.name, issued.generation, chain) for issued, chain in made)
            self._sign_trust("renew", trust.own, trust.partners, *renewals)
            self.learn(())
            return True
        if any(i.generation < wanted[i.name] for i in in_use if i.name in alone):
            return False
        raised = (
            replace(r, generation=wanted.get(r.name, r.generation)) for r in trust.own.replicas
        )
        self._sign_trust("revoke", replace(trust.own, replicas=tuple(raised)), trust.partners)
        return True

    def revoke_superseded(self, names: list[str], spared: Sequence[Issued] = ()) -> list[Issued]:
        """Revokes the certificates of all but the newest key of each of these holders."""
        held = [[i for i in self._issued_to(name) if i not in spared] for name in names]
        superseded = [
            issued
            for *earlier, newest in filter(None, held)
            for issued in earlier
            if issued.certificate.public_key() != newest.certificate.public_key()
        ]
        kept = [*spared, *(issued[-1] for issued in held if issued)]
        return self._revoke("revoke", self.trust.own, superseded, kept=kept)

    def move(self, name: str, address: str) -> list[Issued]:
        """Gives a replica another address, and revokes what its old machine holds."""
        own = self.trust.own
        check_replica(own, name)
        replicas = tuple(
            replace(replica_at(name, address), generation=r.generation) if r.name == name else r
            for r in own.replicas
        )
        _check_apart(replicas)
        moved, held = replace(own, replicas=replicas), self.register.of(name)
        return self._revoke(f"move {name}", moved, held, self.workers_at(name))

    def merge(self, stored: Trust) -> None:
        """Makes a file that has the changes of this folder's, and of the group's rival one."""
        for renewal in stored.renewals:
            self.register.learn(_issued_by(renewal).certificate, renewal.generation)
        own, partners = merged(self.trust, stored)
        # Either side may have renewed a key that the other has revoked.
        every = self.register.all()
        keys = [issued.certificate.public_key() for issued in every if issued.serial in own.revoked]
        renewed = (issued.serial for issued in every if issued.certificate.public_key() in keys)
        own = replace(own, revoked=tuple(dict.fromkeys((*own.revoked, *renewed))))
        missed = (renewal for renewal in stored.renewals if renewal not in self.trust.renewals)
        self._sign_trust("merge", own, partners, *missed, rival=stored)

    def rotate(self) -> None:
        """Adds a new authority, which issues from now on. The old one stands until `retire`."""
        trust, successor = self.trust, Authority.new()
        current, *newer = self._authorities(trust.own)
        if trust.changes[-1] == "rotate":
            self.write_card()
            return
        if newer:
            raise BadRequestError("a rotation is under way: end it with `tieline party retire`")
        self._keep_only(current)  # in case the last retirement was interrupted
        authority.write_key(self.folder / "ca.next.key", successor.key)
        authorities = (*trust.own.authorities, successor.pem)
        self._sign_trust("rotate", replace(trust.own, authorities=authorities), trust.partners)

    def retire(self, check: Callable[[], None] = lambda: None) -> None:
        """Ends a rotation, once every holder has a certificate from the new authority.

        `check` has the last word, and raises an error to keep the old authority.
        """
        trust = self.trust
        *older, new = self._authorities(trust.own)
        if older:
            issuers = {issued.name: issued.certificate.issuer for issued in self.in_force()}
            if late := [name for name, by in issuers.items() if by != new.certificate.subject]:
                raise BadRequestError(f"renew or revoke these first: {', '.join(late)}")
            check()
            own = replace(trust.own, authorities=(new.pem,))
            # With the old authority's signature, a partner that missed the last card can take this.
            # It is written first, since that authority is unknown after an interruption.
            card = self._public_part(replace(own, serial=own.serial + 1))
            cards.write_card(self.folder / CARD, card, [*older, new])
            self._sign_trust("retire", own, trust.partners)
        elif trust.changes[-1] != "retire":
            raise BadRequestError("no rotation is under way: see `tieline party rotate`")
        self._keep_only(new)
        for left in self.folder.glob(".ca.*.partial"):  # by a command that was killed
            left.unlink()

    def write_card(self) -> None:
        """Brings card.json up to date with the trust file."""
        if (card := self.card) != self._sent_card():
            cards.write_card(self.folder / CARD, card, self._authorities(self.trust.own))

    def _unrevoked(self, request: Path) -> x509.CertificateSigningRequest:
        """A node shows its certificate to anybody, so a new one would serve the key's thief too."""
        asked, revoked = _read_request(request), set(self.trust.own.revoked)
        for issued in self.register.all() if revoked else ():
            if issued.serial in revoked and issued.certificate.public_key() == asked.public_key():
                raise BadRequestError(
                    f"{request}: its key is that of a revoked certificate of {issued.name}. Have "
                    "the holder delete any request.key, and run `tieline enrol request` again"
                )
        return asked

    def _keep_only(self, current: Authority) -> None:
        former, retired = self.folder / "ca.key", self.folder / "ca.retired.key"
        kept = retired.read_bytes() if retired.exists() else b""
        is_former = former.exists() and not authority.key_of(current.certificate, former)
        if is_former and (key := former.read_bytes()) not in kept:
            files.write(retired, kept + key, mode=0o600)
        authority.write_key(self.folder / "ca.key", current.key)
        (self.folder / "ca.next.key").unlink(missing_ok=True)

    def _issued_to(self, name: str) -> list[Issued]:
        if issued := self.register.of(name):
            return issued
        raise self._unknown(name)

    def _unknown(self, name: str) -> BadRequestError:
        return BadRequestError(f"{self.register.folder}: has no certificate for {name!r}")

    def workers_at(self, place: str) -> list[Issued]:
        """Those that have joined with a replica, or on a host of their own."""
        if any(issued.role not in REPLICA_ROLES for issued in self.register.of(place)):
            return []
        workers = (issued for issued in self.register.all() if issued.role == "worker")
        return [worker for worker in workers if origin.is_worker_at(place, worker.name)]

    def _revoke(
        self,
        change: str,
        own: Card,
        held: list[Issued],
        workers: Sequence[Issued] = (),
        spared: Sequence[Issued] = (),
        kept: Sequence[Issued] = (),
    ) -> list[Issued]:
        """A replica's key takes its machine's others with it, and so do those of `workers`.

        Those in `spared` count as not yet issued. Clients go on accepting them and those in `kept`,
        which an old copy of the folder may have numbered no higher than a revoked one.
        """
        every = [issued for issued in self.register.all() if issued.serial not in own.revoked]
        unrevoked = [issued for issued in every if issued not in spared]
        replicas = [issued for issued in unrevoked if issued.role in REPLICA_ROLES]
        machines = {i.machine for i in unrevoked if i in workers or (i in replicas and i in held)}
        # A machine that keeps a replica is not being shut out. Nor is one that has a whole trial.
        machines -= {None, *(i.machine for i in replicas if i not in held)}
        if all(replica.api.startswith(_LOOPBACK) for replica in own.replicas):
            machines.discard(origin.this_machine())
        fresh = [i for i in unrevoked if i in held or i in workers or i.machine in machines]
        after = {i.name: i.generation + 1 for i in sorted(held, key=lambda i: i.generation)}
        for issued in (i for i in every if i in (*spared, *kept) and i.name in after):
            after[issued.name] = min(after[issued.name], issued.generation)  # See `outnumbered`.
        members = tuple(
            replace(r, generation=max(r.generation, after.get(r.name, 1))) for r in own.replicas
        )
        own = replace(own, revoked=(*own.revoked, *(i.serial for i in fresh)), replicas=members)
        if own != self.trust.own or self.card != self._sent_card():
            self._replace_own_keys([issued for issued in fresh if issued not in held])
            self._sign_trust(change, own, self.trust.partners)
        return fresh

    def _replace_own_keys(self, revoked: list[Issued]) -> None:
        """The folder may have been made on a machine that is now being shut out."""
        for path in personal_certificates(self.folder):
            own = x509.load_pem_x509_certificate(path.read_bytes())
            for issued in (issued for issued in revoked if issued.certificate == own):
                self.enrol(self.folder, issued.role, issued.name, term(own).days)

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

    def _sign_trust(
        self,
        change: str,
        own: Card,
        partners: tuple[Card, ...],
        *fresh: Renewal,
        rival: Trust | None = None,
        outranked: Card | None = None,
    ) -> None:
        """The oldest authority signs, because every node knows it."""
        signers, own = self._authorities(own), replace(own, serial=own.serial + 1)
        last = self.trust if (self.folder / FILE).exists() else None
        renewals = (*(last.renewals if last else ()), *fresh)
        lineage = (rival.lineage if rival else {}) | (last.lineage if last else {})
        earlier = [trust for trust in (rival, last) if trust]
        content: dict[str, object] = {
            "own": asdict(own),
            "partners": [asdict(card) for card in partners],
            "renewals": [asdict(r) for r in renewals if _is_in_force(_issued_by(r), own)],
            "still_revoked": cards.still_revoked(partners, earlier, outranked),
            "generations": cards.generations(partners, earlier, outranked),
            "ancestors": [*lineage],
            "changes": [*lineage.values(), change],
        }
        card = self._public_part(own)
        signers[0].sign(content, card=cards.for_partners(card, signers)).write(self.folder)
        self.write_card()

    def _sent_card(self) -> Card | None:
        return cards.read_card(self.folder / CARD) if (self.folder / CARD).exists() else None


def _is_in_force(issued: Issued, own: Card) -> bool:
    return (
        issued.serial not in own.revoked
        and issued.certificate.not_valid_after_utc > datetime.now(UTC)
        and issued.certificate.issuer in _issuers(own)
    )


def _have_one_key(held: list[Issued]) -> bool:
    keys = [issued.certificate.public_key() for issued in held]
    return bool(keys) and all(key == keys[0] for key in keys)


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


def _read_request(path: Path) -> x509.CertificateSigningRequest:
    try:
        request = x509.load_pem_x509_csr(path.read_bytes())
        key = request.public_key()
        if request.is_signature_valid and isinstance(key, ec.EllipticCurvePublicKey):
            return request
    except ValueError:
        pass
    raise BadRequestError(f"{path}: is not from `tieline enrol request`")
