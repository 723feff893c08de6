"""Lay out a fault run's cluster for separate machines, dealing its nodes to them in turn.

`tieline up` makes the files. This changes their addresses, and reissues the replicas' certificates.
"""

import argparse
import itertools
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import serialization

FIRST_PORT = 7400


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def write(path: Path, document: Any) -> None:
    path.write_text(json.dumps(document, indent=2))


def found_locally(folder: Path, seed: int) -> None:
    study, cluster = folder / "study", folder / "cluster"
    shape = ["--areas=3", "--ties=4", "--generators=6:10", "--periods=8", f"--seed={seed}"]
    subprocess.run(["tieline", "generate", study, *shape], check=True)
    try:
        subprocess.run(["tieline", "up", study, "--dir", cluster, "--workers=2"], check=True)
    finally:
        subprocess.run(["tieline", "down", "--dir", cluster], check=True)


def reissue(path: Path, authority_key: Path, host: str) -> None:
    old = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(
        old.issuer,
        old.subject,
        old.public_key(),
        x509.random_serial_number(),
        old.not_valid_before_utc,
        old.not_valid_after_utc,
    )
    for extension in old.extensions:
        value = extension.value
        if isinstance(value, x509.SubjectAlternativeName):
            value = x509.SubjectAlternativeName([*value, x509.DNSName(host)])
        builder = builder.add_extension(value, extension.critical)
    key: Any = serialization.load_pem_private_key(authority_key.read_bytes(), password=None)
    algorithm: Any = old.signature_hash_algorithm
    path.write_bytes(builder.sign(key, algorithm).public_bytes(serialization.Encoding.PEM))


def spread(cluster: Path, hosts: list[str], data_root: Path) -> None:
    nodes = read(cluster / "cluster.json")["nodes"]
    nodes.sort(key=lambda node: node["role"] == "worker")
    ports = itertools.count(FIRST_PORT)
    moved: dict[str, str] = {}
    for node, host in zip(nodes, itertools.cycle(hosts)):
        path = Path(node["config"])
        shutil.rmtree(node["data_dir"])
        with (cluster / f"{host}.nodes").open("a") as listing:
            print(node["name"], file=listing)
        if node["role"] == "worker":
            continue
        config = read(path)
        for purpose, address in config["listen"].items():
            port = next(ports)
            moved[address], config["listen"][purpose] = f"{host}:{port}", f"0.0.0.0:{port}"
        write(path, config | {"data_dir": str(data_root / node["name"])})
        organisation = f"areas/{node['area']}" if node["area"] else "coordination"
        reissue(path.with_name("node.pem"), cluster / "credentials" / organisation / "ca.key", host)
    for path in [cluster / "cluster.json", *(Path(node["config"]) for node in nodes)]:
        text = path.read_text()
        for old, new in moved.items():
            text = text.replace(f'"{old}"', f'"{new}"')
        path.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="to create, and copy to every machine")
    parser.add_argument("hosts", nargs="+", help="the names of at least three machines")
    parser.add_argument("--data-root", type=Path, default=Path("/var/lib/tieline"))
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    found_locally(args.folder, args.seed)
    spread(args.folder / "cluster", args.hosts, args.data_root)


if __name__ == "__main__":
    main()
