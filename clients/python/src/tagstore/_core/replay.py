"""Tells whether a key has committed a command, if its receipt is erased or has another command hash."""

from collections.abc import Iterator, Sequence
from contextlib import aclosing, contextmanager
from typing import Literal, NamedTuple

from .call import Call
from .codec import encode_query
from .errors import TagstoreError
from .folds import CachedFold, FoldItem, is_tombstone
from .model import Receipt
from .reads import DEFAULT_PAGE_SIZE, count_items, read_whole_appends
from .rules import Command, EncodedDecision
from .session import Session
from .totals import ComparedTotal, Guard, TotalItem


class Replay(NamedTuple):
    """Whether the command gives the events of the key's commit. `decision` is set if it does."""

    verdict: Literal["same", "other", "unknown"]
    decision: EncodedDecision | None = None


async def replay_command(
    session: Session, call: Call, command: Command, items: Sequence[TotalItem | FoldItem], receipt: Receipt
) -> Replay:
    """Decides on the log before the commit of `receipt`.

    Other events prove another command only if the folds have the states of that commit, which they lack if one of
    their events was erased since.
    """
    with _suppress_refusal():
        decision = await _decide_before(session, command, items, receipt.first_position)
        if decision:
            # The store cannot commit under the used key, and answers whether these are the committed events.
            await call.send_append(decision.body)
            return Replay("unknown") if receipt.erased_copy else Replay("same", decision)
    with _suppress_refusal():
        if await _has_later_erasure(session, items, receipt):
            return Replay("unknown")
    return Replay("other")


@contextmanager
def _suppress_refusal() -> Iterator[None]:
    try:
        yield
    except TagstoreError as error:
        if error.code not in ("idempotency_key_reused", "invalid_argument", "permission_denied", "decider_failed"):
            raise


async def _decide_before(
    session: Session, command: Command, items: Sequence[TotalItem | FoldItem], before: int
) -> EncodedDecision | None:
    """Returns None unless the rule gives events."""
    counted = [item.item for item in items if isinstance(item, TotalItem)]
    totals = (await count_items(session, counted, 0, before, session.cluster.cluster_id)).totals if counted else []
    folds = [CachedFold(item) for item in items if isinstance(item, FoldItem)]
    for fold in folds:
        await fold.read_events(session, before)
    try:
        states = [
            ComparedTotal(Guard(totals.pop(0))) if isinstance(item, TotalItem) else folds.pop(0).build_rule_state()
            for item in items
        ]
        decision = command.run_rule(states, session.cluster.configured_cluster_id)
    except Exception:
        return None
    return decision if decision.events else None


async def _has_later_erasure(session: Session, items: Sequence[TotalItem | FoldItem], receipt: Receipt) -> bool:
    """Reports whether an erased event of the folds precedes the commit of `receipt`, and its tombstone does not."""
    folded = [item.item for item in items if isinstance(item, FoldItem)]
    if not folded:
        return False
    query, cluster_id = encode_query(folded, includes_erasures=True), session.cluster.cluster_id
    erased_positions: set[int] = set()
    async with aclosing(
        read_whole_appends(session, query, 0, receipt.first_position, cluster_id, DEFAULT_PAGE_SIZE)
    ) as pages:
        async for events, _ in pages:
            for fields in events:
                if is_tombstone(fields):
                    erased_positions.discard(fields["data"]["position"])
                elif fields.get("erased"):
                    erased_positions.add(fields["position"])
    return bool(erased_positions)
