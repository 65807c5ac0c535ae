"""The synchronous interface: an AsyncClient on an event loop thread, so that all threads share its batches."""

import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator, Sequence
from contextlib import suppress
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from ._async_client import AsyncClient
from ._core.call import capture_call_start
from ._core.model import Outcome, ResultT
from ._core.rules import CommandT, Decider
from ._loop_thread import LoopThread, build_closed_error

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


class Client:
    """Has the arguments and methods of AsyncClient, which block. It is thread-safe. Rules run on its own thread."""

    def __init__(self, endpoints: Sequence[str], **options: Unpack[_Options]) -> None:
        self._client = AsyncClient(endpoints, **options)
        # The first call adds the only entry, so a process may fork, or gevent may patch it, before that.
        self._loop_threads: dict[None, LoopThread] = {}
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
        self._is_closed = True
        self._open_loop_thread().stop(self._client.close)

    def _run_call(self, start_call: Callable[[], Awaitable[ValueT]]) -> ValueT:
        if self._is_closed:
            raise build_closed_error()
        context = capture_call_start(self._client._session)
        return self._open_loop_thread().run_call(start_call, context)

    def _open_loop_thread(self) -> LoopThread:
        if not self._loop_threads:
            created = LoopThread()
            if self._loop_threads.setdefault(None, created) is not created:
                created.stop(self._client.close)
        return self._loop_threads[None]
