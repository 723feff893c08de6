"""The call through which the coordinator or a gateway loads a study's folder."""

from tieline.client.coordinator import PATIENCE_S
from tieline.client.endpoint import Endpoint
from tieline.client.replicas import Replicas
from tieline.v1.folder_pb2 import LoadFolderRequest, LoadFolderResponse
from tieline.v1.folder_pb2_grpc import FolderServiceStub


class Folders(Replicas[FolderServiceStub]):
    """`tieline load` is made of these calls. They raise BadRequestError or UnavailableError."""

    def __init__(self, endpoint: Endpoint) -> None:
        super().__init__(endpoint, FolderServiceStub)

    def load(self, request: LoadFolderRequest) -> LoadFolderResponse:
        """Loads the request's `parts`, or without any says what would become of each."""
        send = self.change if request.parts else self.call
        return send(lambda stub: stub.LoadFolder, request, PATIENCE_S)
