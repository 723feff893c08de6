"""What `status` says of standing votes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from tieline.v1.coordinator_pb2 import StandingVote


def facts(vote: StandingVote, latest_version: int) -> dict[str, object]:
    """`latest_version` is 0 if that is not known."""
    left = max(vote.last_version - latest_version, 0) if latest_version else None
    return {
        "version": vote.version,
        "last_version": vote.last_version,
        "versions_left": 0 if vote.revoked else left,
        "from_period": vote.from_period,
        "until": vote.until.ToJsonString() if vote.HasField("until") else None,
        "covers_next_roll": vote.HasField("rolled_start"),
        "revoked": vote.revoked,
    }


def notes(votes: Iterable[StandingVote], latest_version: int) -> Iterator[str]:
    """One line for all the votes that last equally long."""
    areas = defaultdict(list)
    for vote in votes:
        areas[_state(vote, latest_version)].append(vote.area)
    for state, names in areas.items():
        yield f"Standing votes that {state}: {', '.join(names)}."


def warnings(recorded: Iterable[StandingVote], latest_version: int) -> Iterator[str]:
    """The votes that still stand, but that the coordinator would not use for the next run."""
    for vote in recorded:
        if vote.trouble and not vote.revoked and vote.last_version > latest_version:
            yield f"the standing vote of {vote.area} does not cover the next run: {vote.trouble}"


def own_warnings(vote: StandingVote, recorded: StandingVote | None) -> Iterator[str]:
    """What only the area's gateway knows. `recorded` is the coordinator's copy, if it replied."""
    area, why = vote.area, f": {vote.trouble}" if vote.trouble else ""
    if vote.revoked:
        yield f"{area} has revoked its standing vote{why}"
        if not (recorded and recorded.revoked):
            yield (
                "the coordinator may not know that: telephone a dispatcher, who must run "
                f"`tieline revoke-vote {area}`"
            )
    elif vote.replanning:
        yield f"{area} has new files, and has yet to plan again at the flows of its standing vote"
    elif vote.trouble:
        yield f"the standing vote of {area} does not cover the next roll{why}"
    if vote.awaits_adoption and not recorded:
        yield f"{area} has a plan for its newest files: if no run comes, run `tieline adopt`"


def _state(vote: StandingVote, latest_version: int) -> str:
    if vote.revoked:
        return "are revoked"
    if vote.last_version <= latest_version:
        return "have run out"
    until = f" and to {vote.until.ToJsonString()}" if vote.HasField("until") else ""
    first = f", for runs from period {vote.from_period} on" if vote.from_period else ""
    return f"last up to version {vote.last_version}{until}{first}"
