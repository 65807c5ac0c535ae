"""Endpoints that refuse, stay silent or lack a partition."""

import asyncio
import json
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager
from itertools import groupby
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from conftest import LONG_TIMEOUTS

from tagstore import AsyncClient, Client, Decider, Decision, Event, Fold, QueryItem, TagstoreError
from tagstore._core.errors import SendError

CAUGHT_UP_LINES = [b"event: caught-up", b"id: 1@c", b'data: {"position":1}', b""]
sold_count = Fold(types=["Sold"], initial_state=0, evolve=lambda count, _event: count + 1)
purchase = Decider(
    "purchase", lambda tag: [sold_count.select(tag)], lambda tag, states: Decision(states[0], [Event("Sold", [tag])])
)


@asynccontextmanager
async def run_server(handle_request: Callable[[web.BaseRequest], Awaitable[web.Response]]) -> AsyncIterator[str]:
    async with RawTestServer(handle_request) as server:
        yield str(server.make_url(""))


def script_streams(client: AsyncClient, steps: list[TagstoreError | None]) -> list[int]:
    """Each stream fails with its step, or has one update for None. Returns the endpoint indexes of the streams."""
    indexes: list[int] = []

    async def stream_subscription(index: int, _body: bytes) -> AsyncGenerator[list[bytes], None]:
        indexes.append(index)
        if error := steps.pop(0):
            raise error
        yield [line.replace(b"1", b"%d" % len(indexes)) for line in CAUGHT_UP_LINES]

    client._driver.stream_subscription = stream_subscription
    return indexes


async def take_updates(client: AsyncClient, count: int) -> None:
    async with aclosing(client.subscribe()) as updates:
        for _ in range(count):
            await anext(updates)


@pytest.mark.parametrize("code", ["unauthenticated", "cluster_changed"])
def test_client_leaves_a_refusing_endpoint(url: str, code: str) -> None:
    async def refuse_request(_request: web.BaseRequest) -> web.Response:
        return web.json_response({"error": {"code": code}}, status=401)

    async def run_scenario() -> None:
        async with run_server(refuse_request) as refusing_url:
            async with AsyncClient([refusing_url, url], **LONG_TIMEOUTS) as client:
                await take_updates(client, 1)
                await client.append([Event("Sold")])
            # The refusal is the answer also while another endpoint is down.
            for endpoints in ([refusing_url] * 2, [refusing_url, url.replace("http:", "https:")]):
                async with AsyncClient(endpoints, **LONG_TIMEOUTS) as client:
                    with pytest.raises(TagstoreError, match=f"^{code}"):
                        await client.read()
                    with pytest.raises(TagstoreError, match=f"^{code}"):
                        await take_updates(client, 1)

    asyncio.run(run_scenario())


def test_subscription_tries_each_endpoint_despite_its_retry_timeout() -> None:
    client = AsyncClient(["http://first", "http://second"], retry_timeout=0)
    indexes = script_streams(client, [SendError("unavailable", "no response"), None])
    asyncio.run(take_updates(client, 1))
    assert indexes == [0, 1]


def test_subscription_outlasts_an_outage_after_one_refusal_of_a_proxy() -> None:
    client = AsyncClient(["http://proxy"], retry_timeout=0)
    script_streams(client, [None, *(SendError("unavailable", "", {"httpStatus": code}) for code in (404, 502)), None])
    asyncio.run(take_updates(client, 2))


def test_subscription_logs_a_certificate_error_once(caplog: pytest.LogCaptureFixture) -> None:
    client, error = AsyncClient(["https://node"]), SendError("unavailable", "certificate verify failed")
    error.__cause__ = ssl.SSLCertVerificationError()
    script_streams(client, [None, error, error, None])
    asyncio.run(take_updates(client, 2))
    assert caplog.messages == ["a subscription cannot connect: certificate verify failed"]


def test_erase_leaves_a_silent_endpoint_and_awaits_a_live_one() -> None:
    async def run_scenario() -> None:
        has_ended, probes = asyncio.Event(), asyncio.Semaphore(0)

        async def ignore_request(_request: web.BaseRequest) -> web.Response:
            await has_ended.wait()
            return web.Response()

        async def erase_slowly(request: web.BaseRequest) -> web.Response:
            if request.path == "/healthz":
                probes.release()
                return web.Response(status=404)
            for _ in range(3):
                await probes.acquire()
            return web.json_response({"position": 1, "eventCount": 1, "alreadyErasedCount": 0})

        async with (
            run_server(ignore_request) as silent_url,
            run_server(erase_slowly) as live_url,
            AsyncClient([silent_url, live_url], attempt_timeout=0.2, retry_timeout=60) as client,
        ):
            try:
                assert (await asyncio.wait_for(client.erase([QueryItem(tags=["a"])]), 60)).event_count == 1
            finally:
                has_ended.set()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_command", [False, True])
def test_calls_on_a_lost_partition_do_not_block_others(url: str, tag: str, is_command: bool) -> None:
    async def run_scenario() -> None:
        async with AsyncClient([url], attempt_timeout=60, retry_timeout=120) as client:
            send_request = client._driver.send_request

            async def refuse_lost_keys(index: int, operation: Any, body: bytes) -> Any:
                if json.loads(body).get("idempotencyKey", "").startswith("lost-"):
                    raise TagstoreError("unavailable", "the partition has no quorum")
                return await send_request(index, operation, body)

            def start_call(key: str) -> asyncio.Task[Any]:
                if is_command:
                    return asyncio.create_task(client.decide(purchase, tag, idempotency_key=key))
                return asyncio.create_task(client.append([Event("Sold")], idempotency_key=key))

            client._driver.send_request = refuse_lost_keys
            calls = [*(start_call(f"lost-{index}") for index in range(1100)), start_call(tag)]
            finished, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
            assert finished == {calls[-1]}
            calls[-1].result()

    asyncio.run(run_scenario())


def test_overtaken_command_decides_again(url: str, tag: str) -> None:
    async def run_scenario() -> None:
        async with AsyncClient([url], **LONG_TIMEOUTS) as client:
            send_request, has_quorum = client._driver.send_request, asyncio.Event()

            async def refuse_first_key(index: int, operation: Any, body: bytes) -> Any:
                if json.loads(body).get("idempotencyKey") == tag and not has_quorum.is_set():
                    raise TagstoreError("unavailable", "the partition has no quorum")
                return await send_request(index, operation, body)

            client._driver.send_request = refuse_first_key
            first = asyncio.create_task(client.decide(purchase, tag, idempotency_key=tag))
            assert (await asyncio.create_task(client.decide(purchase, tag))).result == 0
            has_quorum.set()
            assert (await first).result == 1
            assert (await client.decide(purchase, tag)).result == 2

    asyncio.run(run_scenario())


def test_commands_that_wait_for_a_fold_report_an_outage() -> None:
    async def run_scenario() -> None:
        client, send_count = AsyncClient(["http://node"], retry_timeout=0.05), 0

        async def fail_send(*_arguments: object) -> Any:
            nonlocal send_count
            if (send_count := send_count + 1) == 1:
                raise SendError("unavailable", "connection refused")
            await asyncio.Event().wait()

        client._driver.send_request = fail_send
        client._driver.get_time = lambda: 0.0
        reader, waiter = (asyncio.create_task(client.decide(purchase, "show")) for _ in range(2))
        with pytest.raises(TagstoreError, match=r"^unavailable: connection refused"):
            await waiter
        reader.cancel()

    asyncio.run(run_scenario())


def test_command_refreshes_all_outdated_folds_together(store: Client, tag: str) -> None:
    seats = [f"{tag}/{index}" for index in range(40)]
    decider = Decider("count", lambda tags: [*map(sold_count.select, tags)], lambda _, states: Decision(sum(states)))
    for seat in seats:
        store.decide(decider, [seat])
        store.append([Event("Sold", [seat])])
    outcome = store.decide(decider, seats)
    assert (outcome.result, outcome.execution_count) == (40, 3)


@pytest.mark.parametrize("idempotency_key", [None, "order"])
def test_generated_key_is_replaced_only_after_its_fence(idempotency_key: str | None) -> None:
    client = AsyncClient(["http://first"], **LONG_TIMEOUTS)
    keys: list[str] = []
    failures = [
        TagstoreError("outcome_unknown", "scripted"),
        TagstoreError("unavailable", "scripted"),
        TagstoreError("unavailable", "scripted", {"hasFencedKey": True}),
        TagstoreError("read_only", "scripted"),
    ]

    async def send_request(_index: int, _operation: str, body: bytes) -> None:
        keys.append(json.loads(body)["idempotencyKey"])
        raise failures.pop(0)

    client._driver.send_request = send_request
    with pytest.raises(TagstoreError, match="^outcome_unknown" if idempotency_key else "^read_only"):
        asyncio.run(client.append([Event("Sold")], idempotency_key=idempotency_key))
    assert [key == keys[0] for key in keys] == [True, True, True, bool(idempotency_key)]


@pytest.mark.parametrize("is_paused", [False, True])
def test_upload_outlasts_the_attempt_timeout_only_while_its_endpoint_answers(is_paused: bool) -> None:
    async def run_scenario() -> None:
        probes = asyncio.Semaphore(0)
        is_resumed = asyncio.Event()
        methods: list[str] = []

        async def handle_request(request: web.BaseRequest) -> web.Response:
            methods.append(request.method)
            if is_paused:
                await is_resumed.wait()
            elif request.method == "GET":
                probes.release()
            else:
                # The second probe follows the attempt timeout.
                await probes.acquire()
                await probes.acquire()
                await request.release()
            return web.json_response({"firstPosition": 1, "lastPosition": 1})

        events = [Event("Uploaded", data="x" * 1_000_000)]
        async with (
            run_server(handle_request) as endpoint,
            AsyncClient([endpoint], attempt_timeout=0.1 if is_paused else 3, retry_timeout=0) as client,
        ):
            if is_paused:
                with pytest.raises(TagstoreError, match="no response within"):
                    await client.append(events)
                is_resumed.set()
                assert methods.count("GET") <= 1, "an unanswered probe must end the upload"
            else:
                assert (await client.append(events)).last_position == 1

    asyncio.run(run_scenario())


def script_sends(client: AsyncClient, get_code: Callable[[int, str], Awaitable[Any]]) -> list[tuple[str, int]]:
    """`get_code` takes an endpoint index and a tag, and returns an error code or "". Returns the sends."""
    sends: list[tuple[str, int]] = []

    async def send_request(index: int, _operation: str, body: bytes) -> Any:
        tag = json.loads(body)["events"][0]["tags"][0]
        sends.append((tag, index))
        if code := await get_code(index, tag):
            raise TagstoreError(code, "scripted")
        return {"firstPosition": 1, "lastPosition": 1}

    client._driver.send_request = send_request
    return sends


def test_lost_partition_moves_no_other_call_to_a_silent_endpoint() -> None:
    async def run_scenario() -> None:
        client = AsyncClient(["http://running", "http://paused"], **LONG_TIMEOUTS)
        has_reached_paused, has_recovered = asyncio.Event(), asyncio.Event()

        async def get_code(index: int, tag: str) -> str:
            if index == 0:
                return "unavailable" if tag == "lost" and not has_recovered.is_set() else ""
            if tag == "lost":
                has_reached_paused.set()
                await has_recovered.wait()
            raise SendError("outcome_unknown", "no response")

        sends = script_sends(client, get_code)
        blocked = asyncio.create_task(client.append([Event("Sold", ["lost"])]))
        await has_reached_paused.wait()
        await client.append([Event("Sold", ["healthy"])])
        has_recovered.set()
        await blocked
        assert sends == [("lost", 0), ("lost", 1), ("healthy", 0), ("lost", 0)]

    asyncio.run(run_scenario())


def test_all_calls_move_to_an_endpoint_that_has_served_a_failed_call() -> None:
    async def run_scenario() -> None:
        client = AsyncClient(["http://isolated", "http://running"], **LONG_TIMEOUTS)
        sends = script_sends(client, lambda index, _: asyncio.sleep(0, "" if index else "unavailable"))
        for tag in "first", "second":
            await client.append([Event("Sold", [tag])])
        assert sends == [("first", 0), ("first", 1), ("second", 1)]

    asyncio.run(run_scenario())


@pytest.mark.parametrize("code", ["unauthenticated", "cluster_changed"])
def test_refusing_endpoint_ends_no_call_during_an_outage(code: str) -> None:
    client, codes = AsyncClient(["http://running", "http://stale"], **LONG_TIMEOUTS), ["", *["unavailable"] * 4]
    script_sends(client, lambda index, _: asyncio.sleep(0, code if index else codes.pop()))
    asyncio.run(client.append([Event("Sold", ["order"])]))


def test_generated_key_that_stays_fenced_ends_its_call() -> None:
    client = AsyncClient(["http://running"], retry_timeout=0.05)
    script_sends(client, lambda *_: asyncio.sleep(0, "fenced"))
    with pytest.raises(TagstoreError, match=r"^unavailable: the generated key was still fenced"):
        asyncio.run(client.append([Event("Sold", ["order"])]))


def test_upload_that_outlasts_the_retry_timeout_is_resent(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_scenario() -> None:
        async def get_code(_index: int, _tag: str) -> str:
            if len(sends) > 1:
                return ""
            end_time = client._driver.get_time() + 600
            monkeypatch.setattr(client._driver, "get_time", lambda: end_time)
            return "outcome_unknown"

        async with AsyncClient(["http://localhost:1"]) as client:
            sends = script_sends(client, get_code)
            assert (await client.append([Event("Uploaded", ["large"])])).last_position == 1

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("probe_error", "expected_index"),
    [(SendError("unavailable", "no response"), 1), (TagstoreError("unavailable", "no leader"), 1), (None, 0)],
    ids=["paused", "isolated", "healthy"],
)
def test_cancelled_calls_leave_only_a_failed_endpoint(probe_error: TagstoreError | None, expected_index: int) -> None:
    async def run_scenario() -> None:
        client = AsyncClient(["http://first", "http://second"], **LONG_TIMEOUTS)
        append_indexes: asyncio.Queue[int] = asyncio.Queue()
        probe_indexes: list[int] = []
        may_answer = asyncio.Event()

        async def send_request(index: int, operation: str, _body: bytes | None) -> Any:
            if operation == "append":
                append_indexes.put_nowait(index)
                await asyncio.Event().wait()
            probe_indexes.append(index)
            await may_answer.wait()
            if probe_error and index == 0:
                raise probe_error
            return {"position": 1}

        async def cancel_append() -> int:
            call = asyncio.create_task(client.append([Event("Sold")]))
            index = await append_indexes.get()
            call.cancel()
            await asyncio.wait([call])
            return index

        client._driver.send_request = send_request
        assert [await cancel_append() for _ in range(4)] == [0] * 4
        assert probe_indexes == [0]
        may_answer.set()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        assert await cancel_append() == expected_index
        may_answer.clear()
        await cancel_append()
        await client.close()
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(run_scenario())


@pytest.mark.parametrize("may_read", [True, False])
@pytest.mark.parametrize(
    ("is_cancelled", "hosts", "expected_hosts"),
    [
        (False, "isolated isolated paused refusing isolated running", "isolated running"),
        (True, "isolated isolated paused refusing isolated running", "isolated running"),
        (True, "paused proxy", "paused proxy"),
        (False, "unready text", "unready text"),
        (False, "running silent", "running"),
        (True, "running other", "running"),
        (True, "unready unready running", "unready running"),
        (True, "paused isolated unready", "paused unready"),
        (True, "unready paused", "unready"),
        (False, "running unready", "running"),
        # A partition is lost, or a gateway reaches the sequencer but not the replicas.
        (False, "running paused isolated refusing", "running"),
        (False, "running paused other", "running other running"),
    ],
)
def test_short_calls_move_only_to_a_serving_endpoint(
    may_read: bool, is_cancelled: bool, hosts: str, expected_hosts: str
) -> None:
    used_hosts: list[str] = []

    async def send_request(index: int, operation: str, _body: bytes | None) -> Any:
        host = hosts.split()[index]
        if operation == "append":
            used_hosts.append(host)
            if is_cancelled:
                raise asyncio.CancelledError
        if host == "paused":
            raise SendError("unavailable", "no response")
        if host == "refusing" and operation != "ready":
            raise TagstoreError("unauthenticated", "scripted")
        if operation == "head" and not may_read:
            raise TagstoreError("permission_denied", "scripted")
        if operation == "ready" and host == "proxy":
            error = SendError("unavailable", "HTTP status 404")
            error.details = {"httpStatus": 404}
            raise error
        if operation == "ready" and host == "text":
            raise SendError("unavailable", "the response is no JSON object") from ValueError()
        if operation == "ready" and host == "silent":
            raise SendError("unavailable", "no response") from TimeoutError()
        if operation == "append" or host == "isolated" or (operation, host) == ("ready", "unready"):
            raise TagstoreError("unavailable", "scripted")
        return {"position": 1}

    async def run_scenario() -> None:
        async with AsyncClient([f"http://{host}" for host in hosts.split()], retry_timeout=0) as client:
            client._driver.send_request = send_request
            for _ in range(6):
                with pytest.raises(asyncio.CancelledError if is_cancelled else TagstoreError):
                    await client.append([Event("Sold")])
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(run_scenario())
    if not may_read and expected_hosts == "paused unready":
        expected_hosts = "paused"  # Only `head` tells an unready endpoint from an isolated one.
    assert " ".join(host for host, _ in groupby(used_hosts)) == expected_hosts


@pytest.mark.parametrize(("endpoint_count", "expected_index"), [(3, 2), (2, 0)])
def test_probe_after_a_cancelled_resend_begins_after_its_endpoint(endpoint_count: int, expected_index: int) -> None:
    append_indexes: list[int] = []

    async def send_request(index: int, operation: str, _body: bytes | None) -> Any:
        if operation != "append":
            return {"position": 1}
        append_indexes.append(index)
        await asyncio.sleep(0)  # A real send yields to the probe.
        raise TagstoreError("unavailable", "scripted") if len(append_indexes) == 1 else asyncio.CancelledError

    async def run_scenario() -> None:
        async with AsyncClient([f"http://host{index}" for index in range(endpoint_count)], **LONG_TIMEOUTS) as client:
            client._driver.send_request = send_request
            for _ in range(3):
                with pytest.raises(asyncio.CancelledError):
                    await client.append([Event("Sold")])
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(run_scenario())
    assert append_indexes == [0, 1, 0, expected_index]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="known bug: the gateway passes the probe")
@pytest.mark.parametrize("case", ["short timeout", "readiness not forwarded", "slow resend"])
def test_known_bug_cancelled_calls_stay_at_a_gateway_that_is_ready_but_completes_no_append(case: str) -> None:
    append_indexes: list[int] = []
    initial_indexes: list[int] = []

    async def send_request(index: int, operation: str, _body: bytes | None) -> Any:
        if operation == "append":
            append_indexes.append(index)
            await asyncio.sleep(0)
            if case == "slow resend" and index == 0:
                raise TagstoreError("unavailable", "scripted")
            raise asyncio.CancelledError
        if case == "readiness not forwarded" and operation == "ready":
            raise SendError("unavailable", "HTTP status 404")
        return {"position": 1}

    async def run_scenario() -> None:
        async with AsyncClient(["http://without-replicas", "http://running"]) as client:
            client._driver.send_request = send_request
            for _ in range(20):
                with pytest.raises(asyncio.CancelledError):
                    await client.append([Event("Sold")])
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
                initial_indexes.append(append_indexes[0])
                append_indexes.clear()

    asyncio.run(run_scenario())
    assert 1 in initial_indexes
