"""The example runs on the built wheel, outside the checkout."""

import os
import shutil
import subprocess
import sys
from pathlib import Path


def test_example_runs_on_the_wheel(url: str, tmp_path: Path) -> None:
    source, target = tmp_path / "source", tmp_path / "installed"
    shutil.copytree(Path(__file__).parents[1], source, ignore=shutil.ignore_patterns(".*", "build", "*.egg-info"))
    pip, offline = [sys.executable, "-m", "pip", "--quiet"], ["--no-deps", "--no-index"]
    subprocess.run([*pip, "wheel", *offline, "--no-build-isolation", f"--wheel-dir={tmp_path}", source], check=True)
    subprocess.run([*pip, "install", *offline, f"--target={target}", *tmp_path.glob("*.whl")], check=True)
    example = shutil.copy(source / "examples" / "purchase.py", tmp_path)
    shutil.rmtree(source)
    environment = {**os.environ, "PYTHONPATH": str(target), "TAGSTORE_URL": url}
    output = subprocess.check_output([sys.executable, "-W", "error", example], cwd=tmp_path, env=environment, text=True)
    assert (target / "tagstore" / "py.typed").exists()
    (license_path,) = target.glob("tagstore-*.dist-info/licenses/LICENSE")
    assert license_path.read_text() == (Path(__file__).parents[3] / "LICENSE").read_text()
    assert output.splitlines() == [
        "order-1: bought for 40, invoice 1",
        "order-2: seat taken",
        "order-3: sold out",
        "order-4: bought for 30, invoice 2",
        "order-1: bought for 40, invoice 1",
    ]
