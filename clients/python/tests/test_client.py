"""Appends, reads, subscriptions and the transport, against a node."""

import asyncio
import os
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import LONG_TIMEOUTS, run_node
from proxy import run_proxy

from tagstore import AsyncClient, Client, Condition, Event, Group, Limit, QueryItem, TagstoreError, TotalValue


def test_events_keep_their_content(store: Client, tag: str) -> None:
    values = [{"id": 2**63 - 1, "text": "€\n\u2028"}, b"\xff\x00", None, "x" * 900_000, "y" * 900_000, "z" * 900_000]
    events = [Event("A", [tag], data, -index, {"trace": "1"}) for index, data in enumerate(values)]
    commit = store.append(events)
    query = [QueryItem(tags=[tag])]
    store.append([Event("A", [tag], "w" * 900_000)])
    page = store.read(query, limit=len(events))
    assert [Event(e.type, e.tags, e.data, e.quantity, e.metadata) for e in page.events] == events
    assert (page.position, page.cluster_id) == (commit.last_position, commit.cluster_id)
    assert len(store.read(query).events) == len(events) + 1
    assert next(store.subscribe(query)).events[: len(events)] == page.events
    assert store.read(query, backwards=True, limit=1).events[0].data[0] == "w"
    assert store.count(query, before=commit.first_position + 3).totals == [TotalValue(3, -3)]


def test_guards_and_keys(store: Client, tag: str) -> None:
    item, events = QueryItem(["Sold"], [tag]), [Event("Sold", [tag], quantity=2)]
    page = store.read([item])
    condition = Condition([item], page.position, page.cluster_id)
    commit = store.append(events, condition=condition, idempotency_key=tag, result={"seat": 1})
    assert store.append(events, condition=condition, idempotency_key=tag).duplicate
    assert store.lookup_key(tag).result == {"seat": 1}
    assert store.lookup_key(tag + "-unused") is None
    assert store.check(idempotency_key=tag).receipt.first_position == commit.first_position
    assert store.check(limits=[Limit(item, max_quantity=2)]).position >= commit.last_position
    with pytest.raises(TagstoreError, match=r"^conflict") as failure:
        store.append(events, condition=condition)
    assert failure.value.position == commit.first_position
    with pytest.raises(TagstoreError, match=r"^limit_exceeded") as failure:
        store.check(limits=[Limit(item, min_count=1), Limit(item, max_count=0)])
    assert (failure.value.limit_index, failure.value.totals) == (1, [TotalValue(1, 2)] * 2)
    with pytest.raises(TagstoreError, match=r"^idempotency_key_reused"):
        store.append([Event("Other")], idempotency_key=tag)


@pytest.mark.parametrize(
    "event", [Event("A", "show:1"), Event("A", data={1, 2}), Event("A", data=float("nan")), Event("\ud800"), Event("")]
)
def test_invalid_event_is_refused(store: Client, event: Event) -> None:
    with pytest.raises(TagstoreError, match=r"^invalid_argument"):
        store.append([event])


def test_pages_have_whole_appends(store: Client, tag: str) -> None:
    sizes = [2, 7, 1, 3, 2]
    ends = [store.append([Event("A", [tag])] * size).last_position for size in sizes]
    pages = [page for page in store.read_pages([QueryItem(tags=[tag])], page_size=3) if page.events]
    assert len(pages) > 2
    assert {page.events[-1].position for page in pages} <= set(ends)
    assert [event for page in pages for event in page.events] == store.read([QueryItem(tags=[tag])]).events


def test_subscription_resumes_with_whole_appends(store: Client, url: str, tag: str) -> None:
    query = [QueryItem(tags=[tag])]
    ends = [store.append([Event("A", [tag])] * 3).last_position for _ in range(3)]

    async def collect_updates() -> list[list[int]]:
        async with run_proxy(url) as proxy, AsyncClient([proxy.url], **LONG_TIMEOUTS) as client:
            proxy.events_per_stream = 5
            positions = []
            async for update in client.subscribe(query):
                if update.caught_up:
                    break
                positions.append([event.position for event in update.events])
            return [update for update in positions if update]

    assert asyncio.run(collect_updates()) == [[end - 2, end - 1, end] for end in ends]


def test_subscription_passes_a_url_limit_and_reports_a_lasting_refusal(store: Client, url: str, tag: str) -> None:
    store.append([Event("A", [tag])])
    # The proxy refuses a URL above 8 KiB.
    query = [QueryItem(tags=[tag])] + [QueryItem(tags=[f"{tag}:{index}"]) for index in range(200)]

    async def follow_until_refused() -> None:
        async with run_proxy(url) as proxy, AsyncClient([proxy.url], attempt_timeout=60, retry_timeout=0.001) as client:
            proxy.events_per_stream = 1
            updates = client.subscribe(query)
            assert [event.type for event in (await anext(updates)).events] == ["A"]
            proxy.statuses = [502, 429, 408, 502, 502] + [403] * 10
            with pytest.raises(TagstoreError, match="HTTP status 403"):
                await anext(updates)

    asyncio.run(follow_until_refused())


def test_subscription_starts_now_or_at_a_cursor(store: Client, tag: str) -> None:
    query = [QueryItem(tags=[tag])]
    store.append([Event("Old", [tag])])
    updates = store.subscribe(query, after="now", group=Group("test:", 1, 0))
    first = next(update for update in updates if update.caught_up or update.events)
    assert first.events == []
    store.append([Event("New", [tag])])
    resumed = store.subscribe(query, after=first.cursor, group=Group("test:", 1, 0))
    for stream in (updates, resumed):
        assert [event.type for event in next(update for update in stream if update.events).events] == ["New"]


def test_joined_cursors_may_repeat_their_marks_beyond_the_size_limit_of_a_request(store: Client, tag: str) -> None:
    query = [QueryItem(tags=[tag])]
    store.append([Event("Old", [tag])])
    cursor = next(update for update in store.subscribe(query) if update.events).cursor
    store.append([Event("New", [tag])])
    updates = store.subscribe(query, after=",".join([cursor] * 256 * 256))
    assert [event.type for event in next(update for update in updates if update.events).events] == ["New"]


def test_close_ends_a_blocked_subscription(url: str, tag: str) -> None:
    with ThreadPoolExecutor() as threads, Client([url], **LONG_TIMEOUTS) as client:
        updates = client.subscribe([QueryItem(tags=[tag])])
        next(updates)
        rest = threads.submit(list, updates)
    with pytest.raises(TagstoreError, match="the client is closed"):
        rest.result()


def test_concurrent_calls_share_requests_and_lost_responses_commit_once(store: Client, url: str, tag: str) -> None:
    async def append_concurrently() -> None:
        async with run_proxy(url) as proxy, AsyncClient([proxy.url], **LONG_TIMEOUTS) as client:
            proxy.lost_response_count = 1
            commits = await asyncio.gather(*(client.append([Event("A", [tag], index)]) for index in range(50)))
            assert len(proxy.batches[0]) == 50
        expected = {commit.first_position: index for index, commit in enumerate(commits)}
        assert {event.position: event.data for event in store.read([QueryItem(tags=[tag])]).events} == expected

    asyncio.run(append_concurrently())


def test_unknown_outcome_names_the_key(store: Client, url: str, tag: str) -> None:
    async def lose_response() -> str | None:
        async with run_proxy(url) as proxy, AsyncClient([proxy.url], attempt_timeout=60, retry_timeout=0) as client:
            proxy.lost_response_count = 2
            with pytest.raises(TagstoreError, match=r"^unavailable.*502"):
                await client.count([QueryItem(tags=[tag])])
            with pytest.raises(TagstoreError, match=r"^outcome_unknown") as failure:
                await client.append([Event("A", [tag])])
            return failure.value.idempotency_key

    store.append([Event("A", [tag])], idempotency_key=asyncio.run(lose_response()))
    assert store.count([QueryItem(tags=[tag])]).totals[0].count == 1


def test_refused_connection_is_definite_and_fails_over(url: str) -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        closed_url = f"http://127.0.0.1:{unused.getsockname()[1]}"
        with (
            Client([closed_url], attempt_timeout=60, retry_timeout=0) as client,
            pytest.raises(TagstoreError, match=r"^unavailable"),
        ):
            client.append([Event("A")])
        with Client([closed_url, url], **LONG_TIMEOUTS) as client:
            assert not client.append([Event("A")]).duplicate


def test_silent_server_leaves_the_outcome_unknown() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        Client([f"http://127.0.0.1:{server.getsockname()[1]}"], attempt_timeout=0.2, retry_timeout=0) as client,
        pytest.raises(TagstoreError, match=r"^outcome_unknown.*no response within"),
    ):
        client.append([Event("A")])


def test_another_cluster_executes_nothing(url: str, store: Client, tag: str) -> None:
    other_id = "0123456789abcdef"
    with Client([url], cluster_id=other_id) as client, pytest.raises(TagstoreError, match=r"^cluster_changed"):
        client.append([Event("A")])
    with pytest.raises(TagstoreError, match=r"^cluster_changed"):
        store.read([QueryItem(tags=[tag])], after=1, cluster_id=other_id)


def test_tls_and_tokens(tmp_path: Path) -> None:
    command = [os.environ["TAGSTORE_BINARY"], "certs", "127.0.0.1", f"--output-dir={tmp_path}"]
    subprocess.run(command, env={}, check=True, capture_output=True)
    token, authority = "a-secret-of-the-test", f"--tls-ca={tmp_path}/ca.crt"
    (tmp_path / "tokens.yaml").write_text(f"- {{name: test, secret: {token}, rights: admin}}")
    flags = [f"--tls-cert={tmp_path}/127.0.0.1.crt", f"--tls-key={tmp_path}/127.0.0.1.key", authority]
    flags.append(f"--tokens-file={tmp_path}/tokens.yaml")
    with run_node(tmp_path / "node", [authority, f"--token={token}"], flags) as address:
        endpoints, context = [f"https://{address}"], ssl.create_default_context(cafile=tmp_path / "ca.crt")
        with Client(endpoints, token=token, ssl_context=context, **LONG_TIMEOUTS) as client:
            assert client.append([Event("A")]).first_position == 1
        with (
            Client(endpoints, token="wrong", ssl_context=context, **LONG_TIMEOUTS) as client,
            pytest.raises(TagstoreError, match=r"^unauthenticated"),
        ):
            client.read()
        with (
            Client(endpoints, token=token, attempt_timeout=60, retry_timeout=0) as client,
            pytest.raises(TagstoreError, match=r"^unavailable.*CERTIFICATE_VERIFY_FAILED"),
        ):
            client.append([Event("A")])
    with pytest.raises(ValueError, match="https://"):
        Client([f"http://{address}"], ssl_context=context)
