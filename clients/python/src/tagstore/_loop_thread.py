"""An event loop on its own thread, for blocking callers.

A signal handler may call or stop it between any two steps of another call. So no caller holds a lock that another
caller or the loop waits for, which rules out concurrent.futures and Thread.start.
"""

import _thread
import asyncio
import os
import selectors
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import Context
from typing import TypeVar

from ._core.errors import TagstoreError

ValueT = TypeVar("ValueT")


def build_closed_error() -> TagstoreError:
    return TagstoreError("invalid_argument", "the client is closed")


class LoopThread:
    """The first call starts the thread."""

    def __init__(self) -> None:
        # A forked child shares an epoll instance, and would remove the parent's sockets when it finalizes the client.
        can_fork = hasattr(os, "fork")
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector()) if can_fork else asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._run_loop, name="tagstore", daemon=True)
        self._process_id = os.getpid()
        # These are acquired once, and without blocking.
        self._start_claim, self._stop_claim = threading.Lock(), threading.Lock()
        # Each waiting caller has a lock of its own, which whoever removes it from here releases.
        self._latches: set[threading.Lock] = set()
        self._has_ended = False
        self._start_error: RuntimeError | None = None

    def run_call(self, start_call: Callable[[], Awaitable[ValueT]], context: Context) -> ValueT:
        if self._process_id != os.getpid():
            raise RuntimeError("the client was used before a fork; create one client in each process")
        latch, tasks = self._add_latch(), list[asyncio.Task[ValueT]]()

        async def await_call() -> ValueT:
            return await start_call()

        def start_task() -> None:
            tasks.append(self._loop.create_task(await_call(), context=context))
            tasks[0].add_done_callback(lambda _: self._release_latch(latch))

        try:
            self._schedule_callback(start_task)
            if not self._start_claim.locked():
                _thread.start_new_thread(self._start_thread, ())
            latch.acquire()
        except BaseException:
            self._schedule_callback(lambda: [task.cancel() for task in tasks])
            raise
        if tasks and tasks[0].done():
            return tasks[0].result()
        if cause := self._start_error:
            message = f"the client's event loop cannot start: {cause}; under gevent, a process can use only one Client"
            raise RuntimeError(message)
        raise build_closed_error()

    def stop(self, end_calls: Callable[[], Awaitable[None]]) -> None:
        """Runs `end_calls` if the loop has started, and waits for the remaining tasks and the thread."""
        if self._process_id != os.getpid():
            return
        latch = self._add_latch()
        if not self._stop_claim.acquire(blocking=False):
            return
        if self._start_claim.acquire(blocking=False):
            self._close_loop()
            return
        self._schedule_callback(lambda: self._loop.create_task(self._end_tasks(end_calls)))
        latch.acquire()
        with suppress(RuntimeError):  # The thread could not start.
            self._thread.join()

    async def _end_tasks(self, end_calls: Callable[[], Awaitable[None]]) -> None:
        try:
            await end_calls()
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.wait(tasks)
            await self._loop.shutdown_asyncgens()
        finally:
            self._loop.stop()

    def _add_latch(self) -> threading.Lock:
        if self._thread is threading.current_thread():
            raise RuntimeError("a rule has called its client; give it the data through its query or command")
        latch = threading.Lock()
        latch.acquire()
        self._latches.add(latch)
        if self._has_ended:
            self._release_latch(latch)
        return latch

    def _release_latch(self, latch: threading.Lock) -> None:
        with suppress(KeyError):
            self._latches.remove(latch)
            latch.release()

    def _schedule_callback(self, callback: Callable[[], object]) -> None:
        with suppress(RuntimeError):  # The loop is closed, and has released all latches.
            self._loop.call_soon_threadsafe(callback)

    def _start_thread(self) -> None:
        if self._start_claim.acquire(blocking=False):
            try:
                self._thread.start()
            except RuntimeError as cause:
                self._start_error = cause
                self._close_loop()

    def _run_loop(self) -> None:
        try:
            self._loop.run_forever()
        except RuntimeError as cause:
            self._start_error = cause
        finally:
            self._close_loop()

    def _close_loop(self) -> None:
        self._has_ended = True
        for latch in self._latches.copy():
            self._release_latch(latch)
        self._loop.close()
