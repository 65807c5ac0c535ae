"""Starts nodes of the binary that TAGSTORE_BINARY names."""

import json
import os
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from tagstore import Client

# No test depends on a timeout of the client, however loaded the machine is.
LONG_TIMEOUTS = {"attempt_timeout": 60.0, "retry_timeout": 60.0}


@contextmanager
def run_node(
    directory: Path, dev_flags: list[str], serve_flags: list[str], variables: dict[str, str] | None = None
) -> Iterator[str]:
    """Yields the HTTP address of a new cluster of one node."""
    command = [os.environ["TAGSTORE_BINARY"], "dev", "--nodes=1", "--partitions=4", "--base-port=0"]
    command += [f"--data-dir={directory}", *dev_flags, "--", "--memory=512MiB", "--preallocate-memory=false"]
    manifest_path = directory / "cluster.json"
    with subprocess.Popen(command + serve_flags, env=variables or {}, stdout=subprocess.DEVNULL) as supervisor:
        try:
            while not manifest_path.exists():
                assert supervisor.poll() is None, "tagstore dev has exited"
                time.sleep(0.02)
            yield json.loads(manifest_path.read_text())["nodes"][0]["httpAddress"]
        finally:
            supervisor.terminate()


@pytest.fixture(scope="session")
def url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_node(tmp_path_factory.mktemp("node"), [], []) as address:
        yield f"http://{address}"


@pytest.fixture
def store(url: str) -> Iterator[Client]:
    with Client([url], **LONG_TIMEOUTS) as client:
        yield client


@pytest.fixture
def tag() -> str:
    """A tag that no other test has."""
    return f"test:{uuid.uuid4().hex}"
