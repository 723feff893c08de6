"""What a party's running replicas know. They are believed over its folder, which may be old."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509

from tieline.client import BadRequestError, UnavailableError, exchange
from tieline.client.renewals import take_up_personal
from tieline.client.signatures import is_signed
from tieline.client.trust import FILE, Trust
from tieline.common import changed, files
from tieline.operations.party import blind, origin
from tieline.operations.party.merging import can_merge
from tieline.operations.party.party import CARD, Party
from tieline.operations.party.register import Issued

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Group:
    """A party whose folder has caught up with its replicas, and what they replied."""

    party: Party
    replies: exchange.Replies

    def may_run(self) -> bool:
        """False while the party is being founded."""
        return exchange.is_anybody_there(self.replies) or self.party.has_replicas()

    def in_use(self) -> list[Issued]:
        """The certificates of the replicas that have answered, and of their connected workers."""
        used = {
            x509.load_der_x509_certificate(seen.der)
            for reply in self.replies.values()
            for seen in reply.seen
            if seen.in_use
        }
        return [issued for issued in self.party.in_force() if issued.certificate in used]

    def missing_marks(self) -> dict[str, str]:
        """The machines of those replicas whose certificates are from before they named any."""
        return {
            issued.name: origin.mark_of(reply.machine)
            for issued in self.in_use()
            if not issued.machine and issued == self.party.register.of(issued.name)[-1]
            if (reply := self.replies.get(issued.name)) and reply.machine
        }

    def holders(self, name: str) -> list[str]:
        """That one, or for "" all."""
        return [name] if name else self.party.register.names()

    def note_if_blind(self, name: str, *, superseded: bool = False) -> blind.Revocation | None:
        """Has a revocation finished later, unless the replicas have said which keys they know."""
        if exchange.is_stored(self.replies):
            return None
        return blind.note(self.party.folder, name, superseded=superseded)

    def unrenewed(self, names: list[str]) -> list[str]:
        """Those of these running nodes that have yet to take up their new keys.

        Once a worker's new key has been seen, whoever still uses the old one may be a thief.
        """
        seen = self._seen_keys()

        def is_renewed(used: Issued) -> bool:
            key = self.party.register.of(used.name)[-1].certificate.public_key()
            return key in seen if used.role == "worker" else key == used.certificate.public_key()

        return [used.name for used in self.in_use() if used.name in names and not is_renewed(used)]

    def silent_and_unrenewed(self, names: list[str]) -> list[str]:
        """Those of these nodes that are not connected, and were seen only with an older key."""
        seen, register = self._seen_keys(), self.party.register
        held = [i for i in self.party.in_force() if i.certificate.public_key() in seen]
        workers = {i.name for i in held if i.role == "worker"} - {i.name for i in self.in_use()}
        replicas = {name for name, reply in self.replies.items() if not reply.serial}
        silent = {i.name for i in held} & (workers | replicas)
        keys = {name: register.of(name)[-1].certificate.public_key() for name in silent}
        return [name for name in names if name in silent and keys[name] not in seen]

    def _seen_keys(self) -> list[object]:
        ders = {seen.der for reply in self.replies.values() for seen in reply.seen}
        return [x509.load_der_x509_certificate(der).public_key() for der in ders]

    def check_renewed(self, names: list[str]) -> None:
        """Keeps a node from being cut off before it has taken up its new key."""
        for name in self.unrenewed(names):
            raise BadRequestError(
                f"{name} still uses an older certificate: run `tieline enrol accept` there, "
                "or shut it out by revoking it without --superseded"
            )

    def check_retirement(self) -> None:
        """A node fetches its renewal with its old certificate, which must still be trusted."""
        party, used = self.party, self.in_use()
        if not exchange.is_stored(self.replies):
            raise UnavailableError(
                "the replicas cannot say which certificates are in use, so the old authority "
                "stands: run `tieline party status`"
            )
        self.check_renewed(list(self.replies))
        newest = {issued.name: issued for issued in party.in_force()}
        away = [name for name, reply in self.replies.items() if not reply.serial]
        late = {issued.name for issued in used if newest[issued.name] not in used}
        late |= {n for n in away if not party.register.of(n) or newest.get(n) in party.renewals()}
        if late:
            raise BadRequestError(
                "these have not been seen with their renewals, and would be shut out. "
                f"Let them run for a few seconds, or revoke them: {', '.join(sorted(late))}"
            )


@contextmanager
def locked(folder: Path) -> Iterator[Party]:
    """The party, which no other command changes meanwhile."""
    Trust.read(folder)
    Party(folder).check_finished()
    with files.locked(folder / ".lock"):
        with changed.unnoted():
            (party := Party(folder)).learn(())
        yield party


@contextmanager
def consulted(folder: Path, *, wait_for_all: bool = False) -> Iterator[Group]:
    """The same, once it has the replicas' trust file and the certificates that they have seen."""
    with locked(folder) as party:
        with changed.unnoted():
            group = _consult(party, wait_for_all=wait_for_all)
            card = party.card
            if _finish_revocations(group):
                group = _consult(party, wait_for_all=wait_for_all)
            while exchange.is_stored(group.replies) and party.outnumber(group.in_use()):
                group = _consult(party, wait_for_all=wait_for_all)
            if party.card != card:
                text = "a revocation has changed %s: send it to your partners. Fingerprint: %s"
                log.warning(text, folder / CARD, party.card.fingerprint)
        yield group


def _consult(party: Party, *, wait_for_all: bool) -> Group:
    replies = catch_up(party.folder, wait_for_all=wait_for_all)
    seen = {each.der for reply in replies.values() for each in reply.seen}
    party.learn(map(x509.load_der_x509_certificate, seen))
    party.write_card()
    return Group(party, replies)


def _finish_revocations(group: Group) -> bool:
    """Extends those that were made blind to the keys that are known now. True if there were any."""
    party, revoked = group.party, list[Issued]()
    for each in blind.unfinished(party.folder) if exchange.is_stored(group.replies) else ():
        if each.trust not in party.trust.lineage:
            text = (
                "trust.json has been replaced: if the revocation of %s is still wanted, repeat it"
            )
            log.warning(text, each.name or "the superseded keys")
        elif not each.superseded:
            is_known = each.name in party.register.names() or party.workers_at(each.name)
            revoked += party.revoke(each.name, each.spares(party.register)) if is_known else ()
        else:
            # Nobody has chosen this moment, at which a node may just be slow to start.
            names = group.holders(each.name)
            waiting = {*group.unrenewed(names), *group.silent_and_unrenewed(names)}
            ready = [name for name in names if name not in waiting]
            revoked += party.revoke_superseded(ready, each.spares(party.register))
            if waiting:
                text = "%s: an older key is not revoked until the new one is in use"
                log.warning(text, ", ".join(sorted(waiting)))
                continue
        blind.finish(party.folder, each)
    for issued in revoked:
        text = "revoked certificate %d of %s too, which only the replicas knew of"
        log.warning(text, issued.generation, issued.name)
    return bool(revoked)


def catch_up(folder: Path, *, wait_for_all: bool = True) -> exchange.Replies:
    """Leaves the replicas, and a party's or a person's folder, with the later of their files."""
    while True:
        take_up_personal(folder)
        held, replies = Trust.read(folder), exchange.publish(folder, wait_for_all=wait_for_all)
        if (rivals := [r for r in replies.values() if r.forked]) and not exchange.is_stored(
            replies
        ):
            latest = max(rivals, key=lambda reply: reply.serial)
            _merge(Party(folder), Trust.parse(latest.trust_json, "the replicas' trust file"))
        elif (
            exchange.take_latest(folder, {n: r for n, r in replies.items() if not r.forked}) == held
        ):
            return replies


def _merge(party: Party, stored: Trust) -> None:
    """Otherwise the folder stays as it is, so that no command hides that its changes were lost."""
    ours = party.trust
    is_new = not stored.lineage.keys() <= ours.lineage.keys()
    if not (
        party.is_founded() and is_new and can_merge(ours, stored) and is_signed(stored, ours.own)
    ):
        raise BadRequestError(
            f"{party.folder / FILE}: was made from a file that is older than the replicas', so "
            "they refuse it. Put a replica's trust.json in its place, and repeat each change that "
            "was not reported as stored"
        )
    party.merge(stored)
