"""Forks, signals, greenlets and event loops."""

import asyncio
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from conftest import LONG_TIMEOUTS

from tagstore import AsyncClient, Client, Event

FORKING_PROGRAM = """
import gc, os, sys
from tagstore import Client, Event
store = Client([sys.argv[1]], attempt_timeout=60, retry_timeout=0)
store.append([Event("Started")])
if os.fork() == 0:
    del store
    gc.collect()
    os._exit(0)
os.wait()
assert not store.append([Event("Recorded")]).duplicate
store.close()
"""

CLOSING_PROGRAM = """
import asyncio, contextlib, signal, sys
from tagstore import Client, Event, TagstoreError
store = Client([sys.argv[1]])
signal.signal(signal.SIGTERM, lambda *_: store.close())
submit = asyncio.run_coroutine_threadsafe
def submit_with_signal(*arguments):
    asyncio.run_coroutine_threadsafe = submit
    signal.raise_signal(signal.SIGTERM)
    return submit(*arguments)
asyncio.run_coroutine_threadsafe = submit_with_signal
with contextlib.suppress(TagstoreError):
    store.append([Event("Interrupted")])
try:
    store.read()
except TagstoreError as error:
    print(error)
"""


def run_program(source: str, url: str) -> str:
    variables = {"PYTHONPATH": str(Path(__file__).parents[1] / "src")}
    return subprocess.check_output([sys.executable, "-B", "-c", source, url], env=variables, text=True, timeout=120)


def test_forked_child_does_not_disturb_the_client_of_its_parent(url: str) -> None:
    run_program(FORKING_PROGRAM, url)


def test_signal_handler_closes_the_client_during_a_call(url: str) -> None:
    assert run_program(CLOSING_PROGRAM, url) == "invalid_argument: the client is closed\n"


def test_call_fails_if_the_event_loop_cannot_start(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse_second_loop(_loop: Any) -> None:
        """asyncio does this under gevent, whose threads are greenlets of one thread."""
        raise RuntimeError("Cannot run the event loop while another loop is running")

    monkeypatch.setattr(asyncio.SelectorEventLoop, "run_forever", refuse_second_loop)
    with Client([url]) as client, pytest.raises(RuntimeError, match="gevent"):
        client.read()


def test_async_client_refuses_a_second_event_loop(url: str) -> None:
    client = AsyncClient([url], **LONG_TIMEOUTS)
    with asyncio.Runner() as first, asyncio.Runner() as second:
        first.run(client.append([Event("Started")]))
        with pytest.raises(RuntimeError, match="another event loop"):
            second.run(client.append([Event("Continued")]))
        first.run(client.close())
