"""Load the study in a fault run's folder into its cluster, which runs on separate machines."""

import json
import sys
from pathlib import Path

import grpc
from tieline.client.protocol import stamped
from tieline.study import load_study, scenario_names
from tieline.v1 import (
    acceptance_pb2,
    coordinator_pb2,
    coordinator_pb2_grpc,
    gateway_pb2,
    gateway_pb2_grpc,
)


def channel(cluster: Path, area: str | None) -> grpc.Channel:
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    address = next(node["address"] for node in nodes if node["area"] == area and node["address"])
    folder = cluster / "credentials" / (f"areas/{area}" if area else "coordination")
    holder = "operator" if area else "dispatcher"
    files = ("ca.pem", f"{holder}.key", f"{holder}.pem")
    credentials = grpc.ssl_channel_credentials(*((folder / name).read_bytes() for name in files))
    return stamped(grpc.secure_channel(address, credentials))


def main(folder: Path) -> None:
    for scenario in ["", *scenario_names(folder / "study")]:
        study = load_study(folder / "study", scenario or None)
        with channel(folder / "cluster", None) as coordinator:
            stub = coordinator_pb2_grpc.CoordinatorServiceStub(coordinator)
            if scenario:
                patch = study.grid_patch
                stub.LoadScenario(
                    coordinator_pb2.LoadScenarioRequest(scenario=scenario, patch=patch)
                )
            else:
                stub.LoadGrid(coordinator_pb2.LoadGridRequest(grid=study.grid.message()))
        for area, text in (study.patch_json if scenario else study.area_json).items():
            with channel(folder / "cluster", area) as gateway:
                data = gateway_pb2.LoadAreaRequest(scenario=scenario, json=text)
                own = gateway_pb2_grpc.GatewayServiceStub(gateway)
                own.LoadArea(data)
                grids = {scenario: study.grid.message()}
                own.AcceptTies(acceptance_pb2.AcceptTiesRequest(grids=grids))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
