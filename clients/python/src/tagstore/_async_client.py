"""The asyncio interface."""

import ssl
from collections.abc import AsyncGenerator, Sequence
from datetime import datetime
from typing import Any, Self
from urllib.parse import urlsplit

from ._core import codec
from ._core.call import Call
from ._core.decide import CommandCall, DecisionCaches
from ._core.errors import TagstoreError
from ._core.model import (
    AppendResult,
    CheckResult,
    Condition,
    CountResult,
    EraseResult,
    Event,
    Group,
    Limit,
    Outcome,
    Page,
    PositionRange,
    QueryItem,
    Receipt,
    ResultT,
    Update,
)
from ._core.reads import DEFAULT_PAGE_SIZE, count_items, find_range, narrow_bounds, read_whole_appends
from ._core.rules import Command, CommandT, Decider
from ._core.session import ClusterState, Session
from ._core.subscription import subscribe_to_events
from ._http import HttpDriver


class AsyncClient:
    """A client of one cluster, for one event loop. Concurrent calls share requests, and beyond 1,024 they wait."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str = "",
        ssl_context: ssl.SSLContext | None = None,
        cluster_id: str = "",
        attempt_timeout: float = 3.25,
        retry_timeout: float = 10.0,
        tracer_provider: Any = None,
    ) -> None:
        """`endpoints` are URLs of gateways. `cluster_id` is the default history of positions. Times are seconds.

        `attempt_timeout` bounds one wait for the network, and `retry_timeout` the resends, each to the next endpoint.
        The default of the former outlasts the 3 s after which a gateway refuses a call.
        For a private certificate authority, pass `ssl.create_default_context(cafile="ca.crt")` as `ssl_context`.
        With an OpenTelemetry `tracer_provider`, calls under a sampled span are traced.
        """
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError(f"endpoints is {endpoints!r}; expected a list of URLs")
        for endpoint in endpoints:
            url = urlsplit(endpoint)
            if url.scheme not in (("https",) if ssl_context else ("http", "https")) or not url.hostname:
                schemes = "https://, since ssl_context is set" if ssl_context else "http:// or https://"
                raise ValueError(f"an endpoint is {endpoint!r}; expected a URL with {schemes}")
        if not token.isprintable():
            raise ValueError("token has a line break or another control character")
        if not (attempt_timeout > 0 and retry_timeout >= 0):
            raise ValueError(f"{attempt_timeout=} must be above 0, and {retry_timeout=} at least 0")
        self._cluster = ClusterState(cluster_id)
        urls = [endpoint.rstrip("/") for endpoint in endpoints]
        self._driver = HttpDriver(urls, self._cluster, token, ssl_context, attempt_timeout, tracer_provider)
        self._session = Session(self._driver, self._cluster, len(urls), attempt_timeout, retry_timeout)
        self._caches = DecisionCaches()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes all connections. Running calls and subscriptions fail."""
        await self._session.stop_probe()
        await self._driver.close()

    @property
    def cluster_id(self) -> str:
        """The ID of the cluster, or "" before its first answer. Any other cluster answers `cluster_changed`."""
        return self._cluster.cluster_id

    async def append(
        self,
        events: Sequence[Event],
        *,
        condition: Condition | None = None,
        limits: Sequence[Limit] = (),
        idempotency_key: str | None = None,
        result: Any = None,
    ) -> AppendResult:
        """Commits `events` at most once. `result` is stored with the key, for `lookup_key`."""
        call = Call(self._session, idempotency_key)
        fields = codec.encode_guards(condition, limits, self._cluster.configured_cluster_id)
        codec.refuse_string("events", events)
        fields["events"] = [codec.encode_event(event) for event in events]
        if result is not None:
            fields["result"] = result
        if call.is_key_generated:
            fields["isNewKey"] = True
        try:
            return await call.send_append(codec.encode_json(fields))
        except TagstoreError as error:
            call.check_doubt(error, "conflict", "limit_exceeded", "fenced", "idempotency_key_reused")
            raise

    async def check(
        self, *, condition: Condition | None = None, limits: Sequence[Limit] = (), idempotency_key: str | None = None
    ) -> CheckResult:
        """Raises `conflict` or `limit_exceeded` unless all guards hold at one position, where it fences the key."""
        fields = codec.encode_guards(condition, limits, self._cluster.configured_cluster_id)
        if idempotency_key is not None:
            fields["idempotencyKey"] = idempotency_key
        reply = await self._session.execute_request("check", codec.encode_json(fields))
        return CheckResult(reply["position"], codec.decode_receipt(reply), self.cluster_id)

    async def lookup_key(self, idempotency_key: str) -> Receipt | None:
        """Returns what the key has committed. After None, an append in flight may still commit."""
        body = codec.encode_json({"idempotencyKey": idempotency_key})
        return codec.decode_receipt(await self._session.execute_request("key", body))

    async def read(
        self,
        query: Sequence[QueryItem] = (),
        *,
        after: int = 0,
        before: int = 0,
        cluster_id: str = "",
        since: datetime | str | None = None,
        until: datetime | str | None = None,
        limit: int = 0,
        backwards: bool = False,
        includes_erasures: bool = False,
    ) -> Page:
        """Returns the matching events between the exclusive bounds. `limit` is exact, so it may cut an append."""
        cluster_id = cluster_id or self._cluster.configured_cluster_id
        bounds = codec.encode_range(*await narrow_bounds(self._session, after, before, cluster_id, since, until))
        selection = codec.encode_query(query, includes_erasures)
        body = codec.encode_json({"query": selection, "limit": limit, "backwards": backwards, **bounds})
        reply = await self._session.execute_request("read", body)
        return self._decode_page(reply["events"], reply["position"])

    async def read_pages(
        self,
        query: Sequence[QueryItem] = (),
        *,
        after: int = 0,
        before: int = 0,
        cluster_id: str = "",
        since: datetime | str | None = None,
        until: datetime | str | None = None,
        page_size: int = DEFAULT_PAGE_SIZE,
        includes_erasures: bool = False,
    ) -> AsyncGenerator[Page, None]:
        """Yields the matching events in pages of whole appends. The last page may be empty."""
        if page_size < 1:
            raise TagstoreError("invalid_argument", f"page_size is {page_size}; expected 1 or more")
        cluster_id = cluster_id or self._cluster.configured_cluster_id
        selection = codec.encode_query(query, includes_erasures)
        after, before, cluster_id = await narrow_bounds(self._session, after, before, cluster_id, since, until)
        pages = read_whole_appends(self._session, selection, after, before, cluster_id, page_size)
        async for events, position in pages:
            yield self._decode_page(events, position)

    async def find_range(
        self, *, since: datetime | str | None = None, until: datetime | str | None = None
    ) -> PositionRange:
        """Returns the bounds of the events with since <= timestamp < until, for a count or a subscription."""
        return await find_range(self._session, since, until)

    def _decode_page(self, events: list[codec.Fields], position: int) -> Page:
        return Page([codec.decode_event(fields) for fields in events], position, self.cluster_id)

    async def count(
        self, items: Sequence[QueryItem], *, after: int = 0, before: int = 0, cluster_id: str = ""
    ) -> CountResult:
        """Returns the total of each item between the exclusive bounds, without reading its events."""
        return await count_items(self._session, items, after, before, cluster_id or self._cluster.configured_cluster_id)

    def subscribe(
        self,
        query: Sequence[QueryItem] = (),
        *,
        after: str | int = 0,
        group: Group | None = None,
        includes_erasures: bool = False,
    ) -> AsyncGenerator[Update, None]:
        """Yields stored and then live events, and reconnects. `after` is a cursor, a position or "now".

        A proxy's refusal with a status 4xx other than 408 and 429 raises `unavailable` after `retry_timeout`.
        """
        return subscribe_to_events(self._session, codec.encode_query(query, includes_erasures), after, group)

    async def erase(self, query: Sequence[QueryItem], *, confirm: bool = False) -> EraseResult:
        """Removes the data, metadata and results of the matching events. Without `confirm` it only reports."""
        body = codec.encode_json({"query": codec.encode_query(query), "confirm": confirm})
        reply = await self._session.execute_request("erase", body)
        return EraseResult(reply["position"], reply["eventCount"], reply["alreadyErasedCount"])

    async def decide(
        self, decider: Decider[CommandT, ResultT], command: CommandT, *, idempotency_key: str | None = None
    ) -> Outcome[ResultT]:
        """Returns the rule's answer on the whole log at one position, and commits its events at most once.

        A repeated key returns its stored result, also one from TypeScript. An exception of a rule becomes
        `decider_failed` once the store has confirmed what the rule saw. `overloaded` follows 32 executions, and
        `retry_timeout` of waiting for the other writers of a fold. The client caches 10,000 folded items or 256 MiB.
        """
        return await CommandCall(self._session, self._caches, Command(decider, command), idempotency_key).run()
