"""Runs the vectors that all clients share on a scripted driver. clients/vectors/README.md has their format."""

import asyncio
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tagstore import ComparedTotal, Decider, Decision, Event, Fold, Limit, QueryItem, TagstoreError, Total, TotalValue
from tagstore._core.codec import encode_event
from tagstore._core.decide import CommandCall, DecisionCaches
from tagstore._core.errors import decode_error
from tagstore._core.rules import Command
from tagstore._core.session import ClusterState, Session

VECTORS = json.loads((Path(__file__).parents[2] / "vectors" / "totals.json").read_text())
BOUNDS = {"largest": 2**63 - 1, "smallest": -(2**63)}


@dataclass
class Output:
    """A request, the start of a wait, or the answer of a call."""

    kind: str
    body: Any
    reply: asyncio.Future[Any] | None = None


class ScriptedDriver:
    """That of one call."""

    def __init__(self) -> None:
        self.time = 0.0
        self.fold_position = 0
        self.outputs: asyncio.Queue[Output] = asyncio.Queue()

    def get_time(self) -> float:
        return self.time

    async def sleep(self, duration: float) -> None:
        pass

    async def wait_for_event(self, event: asyncio.Event, timeout: float) -> bool:
        assert timeout == 0.25
        is_ready = await self.emit_output("wait", None) == "ready"
        assert event.is_set() == is_ready
        return is_ready

    async def send_request(self, endpoint_index: int, operation: str, body: bytes) -> Any:
        if operation == "read":
            return {"events": [], "position": self.fold_position}
        reply = await self.emit_output(operation, json.loads(body))
        if "error" in reply:
            raise decode_error(reply["error"])
        return {"position": 0, **reply}

    def emit_output(self, kind: str, body: Any) -> asyncio.Future[Any]:
        reply = asyncio.get_running_loop().create_future()
        self.outputs.put_nowait(Output(kind, body, reply))
        return reply


def convert_name(name: str) -> str:
    return re.sub("[A-Z]", lambda match: "_" + match[0].lower(), name)


def run_rule(rule: dict[str, Any], totals: Sequence[ComparedTotal]) -> dict[str, Any]:
    if "panic" in rule or "error" in rule:
        raise LookupError if "error" in rule else ZeroDivisionError
    if "if" not in rule:
        return rule
    ((name, bound),) = [entry for entry in rule["if"].items() if entry[0] != "item"]
    holds = getattr(totals[rule["if"]["item"]], convert_name(name))(BOUNDS.get(bound, bound))
    return run_rule(rule["then" if holds else "else"], totals)


def check_answer(task: asyncio.Task[Any], expected: dict[str, Any]) -> None:
    error = task.exception()
    if error is None:
        outcome = task.result()
        actual = {"result": outcome.result, "committed": outcome.commit is not None, "decidedAt": outcome.decided_at}
        assert actual == {"committed": False, **expected}
        return
    if not isinstance(error, TagstoreError):
        raise error
    code, cause = error.code, error.__cause__
    # An exception is the only error of a rule, and an invalid event is also decider_failed.
    if code == "decider_failed":
        code = "rule" if isinstance(cause, LookupError) else getattr(cause, "code", code)
    assert (code, error.details.get("result")) == (expected.get("error"), expected.get("result"))
    assert expected.get("committed", False) == (code == "idempotency_key_reused")
    if code == "idempotency_key_reused":
        assert error.position - 1 == expected["decidedAt"]


class VectorRunner:
    def __init__(self, vector: dict[str, Any]) -> None:
        self.vector = vector
        self.totals = [Total(*item["types"]).select(*item["tags"]) for item in vector["items"]]
        self.cluster = ClusterState("")
        self.cluster.record_headers({"Tagstore-Cluster-Id": "c", "Tagstore-Fence-Token": "5.1"})
        self.caches = DecisionCaches()
        for estimate in vector.get("estimates", []):
            value = TotalValue(estimate["count"], estimate["quantity"])
            self.caches.open_estimate(self.totals[estimate["item"]].item).record_total(value, 1)
        fold = Fold(initial_state=0, evolve=lambda count, _event: count + 1)
        items = [*self.totals, fold.select("fold")] if vector.get("hasFold") else self.totals
        self.command = Command(Decider("vector", lambda _command: items, self.decide_command), None)
        self.decision: Decision[str] = Decision("")
        # The key and the call ID of each call.
        self.identities: dict[str, dict[str, Any]] = {}

    def decide_command(self, _command: None, states: Sequence[ComparedTotal]) -> Decision[str]:
        end = run_rule(self.vector["rule"], states)
        limits = [
            Limit(QueryItem(**limit.pop("item")), **{convert_name(name): bound for name, bound in limit.items()})
            for limit in map(self.convert_limit, self.vector.get("limits", []))
        ]
        self.decision = Decision(end["result"], [Event(**event) for event in end.get("events", [])], limits)
        return self.decision

    def convert_limit(self, limit: dict[str, Any]) -> dict[str, Any]:
        bounds = {name: BOUNDS.get(bound, bound) for name, bound in limit.items()}
        return {**bounds, "item": self.vector["items"][limit["item"]]}

    def start_call(self, name: str, key: str | None) -> tuple[ScriptedDriver, asyncio.Task[Any]]:
        driver = ScriptedDriver()
        self.identities[name] = {"idempotencyKey": key} if key else {}
        session = Session(driver, self.cluster, 1, 3.25, 10.0)
        task = asyncio.create_task(CommandCall(session, self.caches, self.command, key).run())
        task.add_done_callback(lambda _task: driver.outputs.put_nowait(Output("answer", task)))
        return driver, task

    def check_output(self, name: str, output: Output, kind: str, expected: Any) -> None:
        body = output.body
        assert output.kind == ("append" if kind == "replay" else kind), body
        if kind == "answer":
            check_answer(body, expected)
        elif kind == "count":
            assert (body["items"], body["before"]) == (self.vector["items"], expected["before"])
        elif kind != "wait":
            self.check_request(name, body, kind, {} if kind == "replay" else expected)

    def check_request(self, name: str, body: dict[str, Any], kind: str, expected: dict[str, Any]) -> None:
        assert body.get("limits", []) == [self.convert_limit(limit) for limit in expected.get("limits", [])]
        assert body.get("condition", {}).get("itemAfter", [None])[0] == expected.get("foldAfter")
        events = json.loads(json.dumps([encode_event(event) for event in self.decision.events]))
        assert body.get("events") == (None if kind == "check" else events)
        if kind == "check" and not expected.get("hasKey"):
            assert "idempotencyKey" not in body
            return
        for field in ("idempotencyKey", "callId"):
            assert body[field] == self.identities[name].setdefault(field, body[field])
        if kind == "append":
            actual = body["isProvisional"], body["result"], body["fenceToken"]
            assert actual == (True, self.decision.result, expected.get("fenceToken", "5.1"))

    def build_reply(self, step: dict[str, Any]) -> dict[str, Any]:
        reply = dict(step["reply"])
        if "commandHash" in reply:
            reply["commandHash"] = self.command.hash if reply["commandHash"] == "same" else "1"
        # The session resends by time, not by count. So the last transient error asks for more time than it has.
        if "error" in reply and "answer" in step["expect"]:
            reply["error"] = {**reply["error"], "retryAfterMs": 60_000}
        return reply

    async def run_steps(self) -> None:
        calls, outputs = {}, {}
        for step in self.vector["steps"]:
            name = step.get("call", "")
            if "start" in step:
                calls[name] = self.start_call(name, step["start"].get("key"))
            driver, _task = calls[name]
            driver.time = step.get("ageMs", 0) / 1000
            if step.get("reply", {}).get("error", {}).get("code") == "conflict":
                driver.fold_position = step["reply"]["error"]["position"]
            if "start" not in step:
                outputs[name].reply.set_result(step.get("wake") or self.build_reply(step))
            outputs[name] = await driver.outputs.get()
            ((kind, expected),) = step["expect"].items()
            self.check_output(name, outputs[name], kind, expected)


@pytest.mark.parametrize("vector", VECTORS, ids=[vector["name"] for vector in VECTORS])
def test_vector(vector: dict[str, Any]) -> None:
    asyncio.run(VectorRunner(vector).run_steps())
