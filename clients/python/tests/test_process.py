"""Forks, signals, greenlets and event loops."""

import asyncio
import subprocess
import sys
import threading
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

# A trace function stands in for a signal handler, so that one runs before each line, also of the standard library.
INTERRUPTED_PROGRAM = """
import itertools, sys
from tagstore import Client, Event, TagstoreError
url, handler_action, phase = sys.argv[1:]

def append_event():
    try:
        store.append([Event("Recorded")])
    except TagstoreError as error:
        assert handler_action == "close" or phase == "close", error

def trace_line(frame, event, argument):
    global remaining_count
    if event == "line" and (remaining_count := remaining_count - 1) == 0:
        store.close() if handler_action == "close" else append_event()
    return trace_line

for line_count in itertools.count(1):
    with Client([url], attempt_timeout=60) as store:
        if phase != "first":
            append_event()
        remaining_count = line_count
        sys.settrace(trace_line)
        store.close() if phase == "close" else append_event()
        sys.settrace(None)
        if handler_action == "close" and remaining_count <= 0:
            try:
                store.read()
            except TagstoreError as error:
                assert str(error) == "invalid_argument: the client is closed", error
            else:
                raise AssertionError(f"the client is open after a close at line {line_count}")
    if remaining_count > 0:
        break
print(line_count)
"""


def run_program(source: str, *arguments: str) -> str:
    variables = {"PYTHONPATH": str(Path(__file__).parents[1] / "src")}
    command = [sys.executable, "-B", "-c", source, *arguments]
    return subprocess.check_output(command, env=variables, text=True, timeout=120)


def test_forked_child_does_not_disturb_the_client_of_its_parent(url: str) -> None:
    run_program(FORKING_PROGRAM, url)


@pytest.mark.parametrize("phase", ["first", "later", "close"])
@pytest.mark.parametrize("handler_action", ["append", "close"])
def test_signal_handler_uses_the_client_at_any_line(url: str, handler_action: str, phase: str) -> None:
    assert int(run_program(INTERRUPTED_PROGRAM, url, handler_action, phase)) > 10


def test_new_client_has_no_object_that_gevent_would_have_to_patch(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        for name in ("Lock", "RLock", "local", "Thread"):
            patch.delattr(threading, name)
        client = Client([url], **LONG_TIMEOUTS)
    with client:
        assert not client.append([Event("Started")]).duplicate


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
