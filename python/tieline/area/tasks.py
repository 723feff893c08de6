"""What the coordinator can ask of an area, whichever solver it has. border.proto defines each."""

from abc import ABC, abstractmethod

from tieline.area.state import State
from tieline.v1.border_pb2 import Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job


class Tasks(ABC):
    """One run's tasks. It keeps only warm starts: the State travels with each job."""

    def do(self, job: Job) -> FinishJobRequest:
        state = State.from_bytes(job.state) if job.state else self._blank_state()
        calls = {
            Task.KIND_PRICE: self._price,
            Task.KIND_BOUND: self._bound,
            Task.KIND_REACH: self._reach,
            Task.KIND_COMMIT: self._commit,
            Task.KIND_SETTLE: self._settle,
            Task.KIND_CONFIRM: self._confirm,
            Task.KIND_KEEP: self._keep,
        }
        return calls[job.task.kind](job.task, state)

    @abstractmethod
    def _blank_state(self) -> State:
        """The state before the run's first task."""

    @abstractmethod
    def _price(self, task: Task, state: State) -> FinishJobRequest:
        """Solve the relaxation, with nothing fixed."""

    @abstractmethod
    def _bound(self, task: Task, state: State) -> FinishJobRequest:
        """Prove a lower bound at the multipliers."""

    @abstractmethod
    def _reach(self, task: Task, state: State) -> FinishJobRequest:
        """Say how far the area is forced beyond its targets."""

    @abstractmethod
    def _commit(self, task: Task, state: State) -> FinishJobRequest:
        """Fix more decisions, and solve."""

    @abstractmethod
    def _settle(self, task: Task, state: State) -> FinishJobRequest:
        """Solve under the latest whole commitment."""

    @abstractmethod
    def _confirm(self, task: Task, state: State) -> FinishJobRequest:
        """Meet the targets with a plan that the validator accepts."""

    @abstractmethod
    def _keep(self, task: Task, state: State) -> FinishJobRequest:
        """Confirm the base version's plan, if it still stands."""
