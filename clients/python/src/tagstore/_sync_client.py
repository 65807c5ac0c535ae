"""The synchronous interface: an AsyncClient on an event loop thread, so that all threads share its batches."""

import asyncio
import os
import selectors
import ssl
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from ._async_client import AsyncClient
from ._core.call import capture_call_start
from ._core.errors import TagstoreError
from ._core.model import Outcome, ResultT
from ._core.rules import CommandT, Decider

Parameters = ParamSpec("Parameters")
ValueT = TypeVar("ValueT")


class _Options(TypedDict, total=False):
    token: str
    ssl_context: ssl.SSLContext | None
    cluster_id: str
    attempt_timeout: float
    retry_timeout: float
    tracer_provider: Any


def _wrap_call(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, ValueT]],
) -> Callable[Concatenate["Client", Parameters], ValueT]:
    @wraps(method)
    def call_method(self: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> ValueT:
        return self._run_call(lambda: method(self._client, *args, **kwargs))

    return call_method


def _wrap_generator(
    method: Callable[Concatenate[AsyncClient, Parameters], AsyncGenerator[ValueT, None]],
) -> Callable[Concatenate["Client", Parameters], Generator[ValueT, None, None]]:
    @wraps(method)
    def iterate_values(
        self: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Generator[ValueT, None, None]:
        # The event loop closes `values` when its last reference is gone.
        values = method(self._client, *args, **kwargs)
        with suppress(StopAsyncIteration):
            while True:
                yield self._run_call(values.__anext__)

    return iterate_values


def _start_loop() -> tuple[asyncio.AbstractEventLoop, threading.Thread]:
    # A forked child shares an epoll instance, and would remove the parent's sockets when it finalizes this client.
    loop = asyncio.SelectorEventLoop(selectors.PollSelector()) if hasattr(os, "fork") else asyncio.new_event_loop()
    started: Future[None] = Future()

    def run_loop() -> None:
        loop.call_soon(started.set_result, None)
        try:
            loop.run_forever()
        except RuntimeError as cause:
            loop.close()
            message = f"the client's event loop cannot start: {cause}; under gevent, a process can use only one Client"
            started.set_exception(RuntimeError(message))

    thread = threading.Thread(target=run_loop, name="tagstore", daemon=True)
    thread.start()
    started.result()
    return loop, thread


class Client:
    """Has the arguments and methods of AsyncClient, which block. It is thread-safe. Rules run on its own thread."""

    def __init__(self, endpoints: Sequence[str], **options: Unpack[_Options]) -> None:
        self._client = AsyncClient(endpoints, **options)
        self._lock = threading.Lock()
        self._thread_state = threading.local()
        # The first call starts the thread, so a process may fork before it.
        self._runtime: tuple[asyncio.AbstractEventLoop, threading.Thread, int] | None = None
        self._is_closed = False

    append = _wrap_call(AsyncClient.append)
    check = _wrap_call(AsyncClient.check)
    lookup_key = _wrap_call(AsyncClient.lookup_key)
    read = _wrap_call(AsyncClient.read)
    find_range = _wrap_call(AsyncClient.find_range)
    count = _wrap_call(AsyncClient.count)
    erase = _wrap_call(AsyncClient.erase)
    read_pages = _wrap_generator(AsyncClient.read_pages)
    subscribe = _wrap_generator(AsyncClient.subscribe)

    def decide(
        self, decider: Decider[CommandT, ResultT], command: CommandT, *, idempotency_key: str | None = None
    ) -> Outcome[ResultT]:
        """See AsyncClient.decide."""
        return self._run_call(lambda: self._client.decide(decider, command, idempotency_key=idempotency_key))

    @property
    def cluster_id(self) -> str:
        """See AsyncClient.cluster_id."""
        return self._client.cluster_id

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes all connections and ends the thread. Running calls and subscriptions fail."""
        if getattr(self._thread_state, "is_in_client", False):
            # This is a signal handler. The interrupted call may hold a lock that closing needs.
            self._is_closed = True
            threading.Thread(target=self.close, name="tagstore-close").start()
            return
        with self._mark_thread():
            self._stop_loop()

    @contextmanager
    def _mark_thread(self) -> Iterator[None]:
        was_in_client = getattr(self._thread_state, "is_in_client", False)
        try:
            self._thread_state.is_in_client = True
            yield
        finally:
            self._thread_state.is_in_client = was_in_client

    def _stop_loop(self) -> None:
        with self._lock:
            runtime, self._runtime, self._is_closed = self._runtime, None, True
        if runtime and runtime[2] == os.getpid():
            loop, thread, _ = runtime
            asyncio.run_coroutine_threadsafe(self._end_tasks(), loop).result()
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            loop.close()

    async def _end_tasks(self) -> None:
        await self._client.close()
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(tasks)
        await asyncio.get_running_loop().shutdown_asyncgens()

    def _run_call(self, start_call: Callable[[], Awaitable[ValueT]]) -> ValueT:
        async def await_call() -> ValueT:
            return await start_call()

        context = capture_call_start(self._client._session)
        with self._mark_thread():
            with self._lock:
                loop = self._open_loop()
                future = context.run(asyncio.run_coroutine_threadsafe, await_call(), loop)
            try:
                return future.result()
            finally:
                future.cancel()  # Ends the call after a KeyboardInterrupt.

    def _open_loop(self) -> asyncio.AbstractEventLoop:
        if self._is_closed:
            raise TagstoreError("invalid_argument", "the client is closed")
        if not self._runtime:
            self._runtime = *_start_loop(), os.getpid()
        loop, thread, process_id = self._runtime
        if process_id != os.getpid():
            raise RuntimeError("the client was used before a fork; create one client in each process")
        if thread is threading.current_thread():
            raise RuntimeError("a rule has called its client; give it the data through its query or command")
        return loop
