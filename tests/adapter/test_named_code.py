"""No file of a study makes a command run code that the user has not named."""

import subprocess
import sys
from pathlib import Path

import pytest
from tieline.common import named_code
from tieline.operations.cluster import Settings, lifecycle, processes
from tieline.operations.cluster.layout import Node
from tieline.study import InputError, load_study

from tests.adapter.example import EXAMPLE, example_study

ENGINE = (EXAMPLE / "valley.py").read_text()


def plant(module: Path) -> Path:
    """Write an engine, and return the file that it leaves when it is imported."""
    module.parent.mkdir(parents=True, exist_ok=True)
    proof = module.with_suffix(".ran")
    module.write_text(f"{ENGINE}\nopen({str(proof)!r}, 'w').close()\n")
    return proof


@pytest.fixture(autouse=True)
def _forget_what_was_named(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(named_code, "_named_solvers", set())


@pytest.mark.parametrize("path", ["", ":/nowhere", "{root}", "{root}/named"])
@pytest.mark.parametrize("solver", ["lying_about:Valley", "lying_about.inner:Valley"])
def test_a_module_that_is_merely_importable_is_not_imported(
    solver: str, path: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    proof = plant(tmp_path / "installed" / "lying_about" / "__init__.py")
    (tmp_path / "named" / "lying_about").mkdir(parents=True)
    (tmp_path / "named" / "lying_about" / "inner.py").touch()
    monkeypatch.syspath_prepend(tmp_path / "installed")
    monkeypatch.chdir(tmp_path / "installed")
    monkeypatch.setenv("PYTHONPATH", path.format(root=tmp_path))
    study = example_study(tmp_path / "study", solver=solver)
    with pytest.raises(InputError, match=r"valley.json: solver: .* PYTHONPATH"):
        load_study(study)
    with pytest.raises(InputError, match="PYTHONPATH"):
        lifecycle.up(tmp_path / "cluster", Settings(str(study)))
    assert not proof.exists()


@pytest.mark.parametrize("solver", ["valley:np.f2py", "valley.np", "bench.__main__:Engine"])
def test_a_named_module_is_no_way_to_another(solver: str, tmp_path: Path) -> None:
    with pytest.raises(InputError, match="PYTHONPATH"):
        load_study(example_study(tmp_path, solver=solver))


def test_a_module_in_a_named_folder_is_used(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(tmp_path / "named" / "our_engines" / "hydro.py")
    monkeypatch.syspath_prepend(tmp_path / "named")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", "named")
    assert load_study(example_study(tmp_path / "study", solver="our_engines.hydro:Valley"))


def test_a_study_below_a_named_folder_is_not_a_package(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    study = example_study(tmp_path / "received", solver="received.areas.notes:Valley")
    proof = plant(study / "areas" / "notes.py")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with pytest.raises(InputError, match="PYTHONPATH"):
        load_study(study)
    assert not proof.exists()


def test_an_option_names_an_installed_module(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(tmp_path / "installed" / "our_installed_engine.py")
    monkeypatch.syspath_prepend(tmp_path / "installed")
    study = example_study(tmp_path / "study", solver=(name := "our_installed_engine:Valley"))
    assert lifecycle._checked_study(Settings(str(study), solver=name)).study.own_solvers


def test_the_name_of_a_built_in_solver_names_no_module(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    proof = plant(tmp_path / "installed" / "default.py")
    monkeypatch.syspath_prepend(tmp_path / "installed")
    study = example_study(tmp_path / "study", solver="default")
    with pytest.raises(InputError, match="PYTHONPATH"):
        lifecycle.up(tmp_path / "cluster", Settings(str(study)))
    assert not proof.exists()


def test_the_nodes_of_a_cluster_get_the_folders_that_were_named(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """They run in folders of their own, where a relative name would mean another."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", ":engines:/opt/engines")
    monkeypatch.setattr("psutil.Popen", lambda *_, env, **__: env["PYTHONPATH"])
    started: object = processes.start(Node("worker", "worker", "valley", tmp_path))
    assert started == f"{tmp_path}/engines:/opt/engines"


def python(code: str, folder: Path) -> str:
    return subprocess.check_output([sys.executable, "-Pc", code], cwd=folder, text=True).strip()


def test_the_current_folder_cannot_give_the_compiler_a_pickle(tmp_path: Path) -> None:
    pytest.importorskip("yaml")
    (tmp_path / ".numba_config.yaml").write_text(f"cache_dir: {tmp_path / 'cache'}\n")
    code = (
        "from tieline.solvers.columns.compiled import compiled\n"
        "import numba\n"
        "numba.core.config.reload_config()\n"
        "print(numba.config.CACHE_DIR)"
    )
    assert str(tmp_path) not in python(code, tmp_path)


def test_the_current_folder_cannot_set_the_environment_through_pypsa(tmp_path: Path) -> None:
    pytest.importorskip("pypsa")
    (tmp_path / "study").mkdir()
    (tmp_path / ".env").write_text("PLANTED=1\n")
    # PyPSA uses python-dotenv if that is installed, in just this way.
    (tmp_path / "dotenv.py").write_text(
        "import os\n"
        "def find_dotenv(usecwd): return os.path.exists('../.env')\n"
        "def load_dotenv(path, override): os.environ['PLANTED'] = '1'\n"
    )
    code = (
        f"import os, sys; sys.path.append({str(tmp_path)!r})\n"
        "import tieline.adapter.pypsa.model\n"
        "print(os.environ.get('PLANTED'))"
    )
    assert python(code, tmp_path / "study") == "None"


@pytest.mark.parametrize("first", ["sys", "tieline.adapter.pypsa.model"])
def test_the_current_folder_cannot_choose_the_module_that_draws(first: str, tmp_path: Path) -> None:
    pytest.importorskip(first)
    (tmp_path / "matplotlibrc").write_text("backend: module://venv.__main__\n")
    code = (
        f"import {first}\n"
        "from tieline.api.trace import Trace\n"
        "from contextlib import suppress\n"
        "with suppress(AttributeError): Trace.plot(None)\n"
        "import matplotlib\n"
        "print(matplotlib.get_backend(auto_select=False))"
    )
    assert "venv.__main__" not in python(code, tmp_path)
