"""The south's gateway turns hostile, with its genuine certificate, on a real cluster."""

import math
import queue
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from datetime import timedelta

import grpc
import pytest
from tieline.client import Coordinator, Credentials, Endpoint, UnavailableError
from tieline.operations.cluster import Cluster, processes
from tieline.v1 import border_pb2 as pb
from tieline.v1.border_pb2_grpc import BorderServiceStub
from tieline.v1.coordinator_pb2 import Run

from tests.privacy import nodes
from tests.privacy.markers import PERIODS
from tests.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.xdist_group("rogue")  # They share one cluster.

DEADLINE = timedelta(seconds=PATIENCE_S)
HUGE = 2**64 - 1


class Rogue:
    """One stream to the coordinator, on which anything may be said."""

    def __init__(self, channel: grpc.Channel) -> None:
        self.stub = BorderServiceStub(channel)
        self._outbox = queue.SimpleQueue[bytes | None]()
        self._inbox = channel.stream_stream(
            "/tieline.v1.BorderService/Attend", bytes, pb.Instruction.FromString
        )(iter(self._outbox.get, None), timeout=PATIENCE_S, wait_for_ready=True)

    def hear(self, *kinds: str) -> pb.Instruction:
        return next(heard for heard in self._inbox if heard.WhichOneof("body") in kinds)

    def say(self, message: pb.Report | bytes) -> None:
        self._outbox.put(message if isinstance(message, bytes) else message.SerializeToString())

    def reply(self, instruction: pb.Instruction, report: pb.Report) -> None:
        report.epoch, report.sequence = instruction.epoch, instruction.sequence
        self.say(report)

    def finish(self) -> None:
        """Returns once the coordinator has dealt with all that was said."""
        self.close()
        with pytest.raises(grpc.RpcError):
            list(self._inbox)

    def close(self) -> None:
        self._outbox.put(None)


@contextmanager
def rogue(cluster: Cluster) -> Iterator[Rogue]:
    south = cluster.replicas("south")[0]
    nodes.stop(south)
    keys = Credentials(
        cluster.organisation(None) / "ca.pem", south.folder / "node.pem", south.folder / "node.key"
    )
    (channel,) = Endpoint(cluster.endpoint().addresses, keys).channels().values()
    with channel, closing(Rogue(channel)) as stream:
        yield stream


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with nodes.founded(tmp_path_factory.mktemp("rogue")) as cluster:
        yield cluster


@pytest.fixture
def coordinator(cluster: Cluster) -> Iterator[Coordinator]:
    """Afterwards it must be alive, never have panicked, and commit with an honest south."""
    nodes.up(cluster)
    replica = cluster.replicas(None)[0]
    with Coordinator(cluster.endpoint()) as client:
        yield client
        assert processes.find([replica])
        assert "panic" not in replica.log.read_text()
        nodes.up(cluster)
        assert client.follow(client.submit(DEADLINE)).outcome == Run.OUTCOME_COMMITTED


def answer(exports_mw: float = 0.0, multiplier: float = -40.0, size: int = PERIODS) -> pb.Report:
    exports, multipliers = [exports_mw] * size, [multiplier] * size
    solved = pb.Answer.STATUS_SOLVED
    return pb.Report(answer=pb.Answer(status=solved, exports_mw=exports, multipliers=multipliers))


def answers_reads(cluster: Cluster) -> bool:
    with Coordinator(cluster.endpoint(), patience_s=0.1) as hasty, suppress(UnavailableError):
        return hasty.schedule() is not None
    return False


def test_nonsense_costs_only_its_own_run(cluster: Cluster, coordinator: Coordinator) -> None:
    latest = coordinator.schedule()
    with rogue(cluster) as south:
        run = coordinator.submit(DEADLINE)
        order = south.hear("order")
        south.reply(order, pb.Report(vote=pb.VOTE_PREPARED))
        south.reply(order, pb.Report(recollection=pb.Recollection(installed_version=HUGE)))
        south.say(pb.Report(epoch=HUGE, sequence=order.sequence, answer=answer().answer))
        south.reply(order, answer(multiplier=math.nan))
        for nonsense in (answer(exports_mw=1e6), answer(size=100_000)):
            south.reply(order, answer())  # too late: that round is over
            south.reply(order := south.hear("order"), nonsense)
        run = coordinator.follow(run)
    assert (run.refusal, list(run.areas_at_fault)) == (Run.REFUSAL_AREA_FAILED, ["south"])
    for garbage in (b"\xff" * 100, bytes(32 << 20)):
        with rogue(cluster) as south:
            south.hear("agenda")
            south.say(garbage)
            south.finish()
    assert coordinator.schedule() == latest


def test_it_cannot_answer_for_another_area(cluster: Cluster, coordinator: Coordinator) -> None:
    # The north's one tie is like the south's, so only the sender tells their answers apart.
    nodes.stop(cluster.replicas("north")[0])
    with rogue(cluster) as south:
        run = coordinator.submit(DEADLINE)
        order = south.hear("order")
        well_formed = answer()
        if order.order.task.keep.HasField("terms"):  # A run that follows a version asks for more.
            well_formed.answer.relaxed_exports_mw[:] = well_formed.answer.exports_mw
        for sequence in range(order.sequence + 100):
            south.reply(pb.Instruction(epoch=order.epoch, sequence=sequence), well_formed)
        south.finish()
    progress = eventually(lambda: (p := coordinator.runs()[0].progress).solves["south"] and p)
    assert progress and progress.solves["north"] == 0
    assert "north" in progress.waiting_for
    coordinator.cancel(run.id)


def test_an_inquiry_gives_its_own_ties_only_and_is_bounded(
    cluster: Cluster, coordinator: Coordinator
) -> None:
    coordinator.follow(coordinator.submit(DEADLINE))
    with rogue(cluster) as south:
        versions = south.stub.Inquire(pb.Inquiry()).versions
        assert {flow.tie for version in versions for flow in version.flows} == {"lower-tie"}
        assert not south.stub.Inquire(pb.Inquiry(installed_version=HUGE)).versions
        for runs in (["x"] * 1001, ["x" * 2**20]):
            with pytest.raises(grpc.RpcError):
                south.stub.Inquire(pb.Inquiry(runs=runs))


def test_a_restored_coordinator_believes_no_false_history(
    cluster: Cluster, coordinator: Coordinator
) -> None:
    replica = cluster.replicas(None)[0]
    nodes.back_up(replica, backup := replica.folder / "backup")
    run = coordinator.follow(coordinator.submit(DEADLINE))
    truth = coordinator.schedule()
    nodes.stop(cluster.replicas("south")[0])
    nodes.restore(replica, backup)

    def lie() -> bool:
        # Each step of a recovery ends the term, and the stream with it.
        with suppress(grpc.RpcError), rogue(cluster) as south:
            recall = south.hear("recall", "agenda")
            tie = pb.Tie(name="upper-tie", from_area="north", to_area="middle")
            flows = [pb.Flow(tie=tie.name, mw=[-60] * PERIODS)]
            installed = [
                pb.Holding(version=pb.Version(number=number, flows=flows), ties=[tie])
                for number in range(recall.recall.after_version + 1, run.version + 2)
            ]
            memory = pb.Recollection(installed_version=run.version + 1, installed=installed)
            south.reply(recall, pb.Report(recollection=memory))
            south.finish()
        return "a person" in replica.log.read_text() or answers_reads(cluster)

    eventually(lie)
    nodes.up(cluster)
    assert coordinator.schedule() == truth
    coordinator.confirm_files()
