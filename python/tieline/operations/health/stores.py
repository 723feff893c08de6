"""What `status` says of a replica group's stores, and of restarting its replicas."""

from collections.abc import Collection, Iterator, Mapping

from tieline.v1.coordinator_pb2 import StoreHealth

_MAKE_ROOM = "Raise store.quota_mib, or archive more versions, as the runbook describes"


def full(group: str, store: StoreHealth | None = None) -> str:
    size = f" ({_size(store)})" if store else ""
    return f"the store of {group} is full{size}, so no run can start. {_MAKE_ROOM}"


def filling(group: str, store: StoreHealth | None = None) -> str:
    size = f" ({_size(store)})" if store else ""
    if store and store.HasField("days_left"):
        size += f", and will be full in about {store.days_left:.0f} days"
    return f"the store of {group} is filling{size}. {_MAKE_ROOM}"


def _size(store: StoreHealth) -> str:
    return f"{store.used_bytes / 2**20:,.1f} of {store.quota_bytes / 2**20:,.1f} MiB"


def damage(stores: Mapping[str, StoreHealth]) -> Iterator[str]:
    for name, store in stores.items():
        if store.damage:
            yield (
                f"the disk of {name} is damaged: {store.damage}. It repairs itself as soon as its "
                "group has a majority without it. In a group of one, restore a backup"
            )


def archives(stores: Mapping[str, StoreHealth]) -> Iterator[str]:
    for name, store in stores.items():
        if store.archive_trouble:
            yield (
                f"{name} cannot use its archive in full: {store.archive_trouble}. Runs go on, and "
                "no version leaves the store unless a majority of the group has its files"
            )


def restarts(group: str, members: Collection[str], ready: Collection[str]) -> Iterator[str]:
    """Warns if the group has lost replicas, and has just its majority left."""
    missing = sorted(set(members) - set(ready))
    if missing and len(ready) == len(members) // 2 + 1:
        yield (
            f"{group} has no replica to spare while {' and '.join(missing)} "
            f"{'is' if len(missing) == 1 else 'are'} away. An orderly restart (SIGTERM) of "
            f"{' or '.join(sorted(ready))}, one at a time, pauses it until that replica is back. "
            "A power cut, a changed disk or two restarts at once would stop it "
            f"until {' and '.join(missing)} can be started, and so might a kill or a crash"
        )
