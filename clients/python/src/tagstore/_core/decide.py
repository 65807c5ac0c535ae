"""Runs a command on cached states and estimated totals.

Nothing that an execution returns or raises is an answer until the store has confirmed, at one position,
everything that it has seen. clients/vectors/totals.json fixes the sequence of requests.
"""

import asyncio
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple, NoReturn

from .cache import Cache
from .call import Call
from .codec import Fields, decode_receipt, encode_item, encode_json, encode_query, merge_objects, select_events
from .errors import TagstoreError, wrap_rule_error
from .folds import CachedFold, FoldItem
from .model import AppendResult, Outcome, QueryItem, Receipt, TotalValue
from .replay import Replay, replay_command
from .rules import Command, EncodedDecision
from .session import Session
from .totals import ZERO_TOTAL, ComparedTotal, Estimate, Guard, TotalItem
from .values import restore_value

_MAX_EXECUTION_COUNT = 32
# Bounds the work of one iteration of the event loop, which would otherwise outlast the timeouts of requests.
_MAX_RUNNING_COMMAND_COUNT = 1024
_MAX_CACHED_FOLD_BYTES = 256 << 20
# Bound the waits for the client's own appends, such as those of the other buyers that a refund has woken.
_MAX_WAIT_COUNT = 4
MAX_WAIT_DURATION = 0.25
# A failure reports only guarded totals. After this many, every total has at least the guard of _UNREACHABLE_COUNT.
_MAX_PARTIAL_REPORT_COUNT = 2
_UNREACHABLE_COUNT = 2**52
_NO_GUARDS: Fields = {"limits": []}
_FENCES_KEY: Fields = {"fencesKey": True}


class DecisionCaches:
    """What the commands of one client share."""

    def __init__(self) -> None:
        # Only a failed guard adds an estimate, so most items have none.
        self.estimates: Cache[Estimate] = Cache(65_536)
        self.folds: Cache[CachedFold] = Cache(10_000, _MAX_CACHED_FOLD_BYTES)
        self._refusal_flags: Cache[dict[int, bool]] = Cache(1024)
        self.permits = asyncio.Semaphore(_MAX_RUNNING_COMMAND_COUNT)

    def open_fold(self, item: FoldItem) -> CachedFold:
        return self.folds.find_value(item) or self.folds.add_value(
            item, CachedFold(item, partial(self.folds.set_byte_count, item))
        )

    def open_refusal_flags(self, decider_name: str) -> dict[int, bool]:
        """Returns, by the index of a total in the query, whether the rule has refused after each failure of its guard.

        That failure should then fence the key. A fence without a refusal costs a request, and stops the concurrent
        calls with its key.
        """
        flags = self._refusal_flags.find_value(decider_name)
        return self._refusal_flags.add_value(decider_name, {}) if flags is None else flags

    def open_estimate(self, item: QueryItem) -> Estimate:
        return self.estimates.find_value(item) or self.estimates.add_value(item, Estimate())


class _TotalInput:
    """A total of a call's query."""

    # That of the current execution.
    guard: Guard

    def __init__(self, item: QueryItem) -> None:
        self.item = item
        # Is kept here too, since the cache may evict it.
        self.estimate: Estimate | None = None
        # What the events of the current execution add.
        self.own = ZERO_TOTAL
        # The value in the last failure, if that had one.
        self.reported: TotalValue | None = None

    @property
    def is_confirmed(self) -> bool:
        """True if the last failure has shown the guard to hold."""
        return not self.guard.is_bounded or (self.reported is not None and self.guard.admits_total(self.reported))


class _FailedGuard(NamedTuple):
    total_index: int
    has_fenced_key: bool
    fold_versions: list[int]


class _UsedKeyError(Exception):
    """Ends the executions of a call whose key has committed."""

    def __init__(self, receipt: Receipt | None = None) -> None:
        self.receipt = receipt


class CommandCall:
    """All executions of one command. They have one fence token and call ID. No append follows the answer's fence."""

    def __init__(self, session: Session, caches: DecisionCaches, command: Command, key: str | None) -> None:
        self._session = session
        self._caches = caches
        self._command = command
        self._call = Call(session, key)
        self._items: Sequence[TotalItem | FoldItem] | None = None
        self._inputs: list[_TotalInput | CachedFold] = []
        self._totals: list[_TotalInput] = []
        self._folds: list[CachedFold] = []
        # Those of the states in the current execution.
        self._fold_positions: list[int] = []
        self._fold_versions: list[int] = []
        self._locked_folds: list[CachedFold] = []
        self._has_permit = False
        self._execution_count = self._conflict_count = self._wait_count = self._report_count = 0
        # The failure of an append may fence nothing, and a duplicate of its request may commit later.
        self._has_sent_append = False
        # The position of the last failure that has reported totals.
        self._reported_at = 0
        self._has_always_refused = caches.open_refusal_flags(command.decider.name)
        # That of the last append, until the next execution.
        self._failed_guard: _FailedGuard | None = None
        # That of the last failed guard, if the rule has then refused. That guard of the next append fences the key.
        self._refused_total_index: int | None = None

    async def run(self) -> Outcome[Any]:
        self._has_permit = await self._caches.permits.acquire()
        try:
            return await self._execute_until_confirmed()
        except _UsedKeyError as used_key:
            receipt = used_key.receipt
        except TagstoreError as error:
            self._call.check_doubt(error, "fenced")
            raise
        finally:
            self._unblock_commands()
        return await self._answer_from_key(receipt)

    async def _execute_until_confirmed(self) -> Outcome[Any]:
        try:
            self._items = self._command.select_items()
        except Exception as cause:
            await self._raise_unless_committed(wrap_rule_error("query", cause))
        self._inputs = [
            _TotalInput(item.item) if isinstance(item, TotalItem) else self._caches.open_fold(item)
            for item in self._items
        ]
        self._totals = [entry for entry in self._inputs if isinstance(entry, _TotalInput)]
        self._folds = [entry for entry in self._inputs if isinstance(entry, CachedFold)]
        while self._execution_count < _MAX_EXECUTION_COUNT:
            if self._folds:
                await self._refresh_folds()
            if outcome := await self._execute_rule():
                return outcome
        await self._refuse_overload(
            f"decider {self._command.decider.name!r} has run {_MAX_EXECUTION_COUNT} times, and each time a total "
            "or fold had changed its outcome; compare totals with fewer bounds, and use totals for hot items",
        )

    async def _refresh_folds(self) -> None:
        old_folds = [fold for fold in self._folds if not fold.has_reached(fold.min_position)]
        if not old_folds:
            return
        for error in await asyncio.gather(*map(self._refresh_fold, old_folds), return_exceptions=True):
            if isinstance(error, TagstoreError) and error.code in ("decider_failed", "invalid_argument"):
                await self._raise_unless_committed(error)
            if error:
                raise error

    async def _refresh_fold(self, fold: CachedFold) -> None:
        """Concurrent calls share one read."""
        min_position = fold.min_position
        await self._acquire_lock(fold, fold.read_lock, self._session.driver.get_time())
        try:
            if not fold.has_reached(min_position):
                await fold.read_events(self._session)
        finally:
            fold.read_lock.release()

    async def _acquire_lock(self, fold: CachedFold, lock: asyncio.Lock, start_time: float) -> None:
        # The queue of one fold must not delay the commands of other items.
        if lock.locked():
            self._release_permit()
        try:
            async with asyncio.timeout(start_time + self._session.retry_timeout - self._session.driver.get_time()):
                await lock.acquire()
        except TimeoutError:
            if failure := self._session.last_send_failure:
                raise TagstoreError("unavailable", failure) from None
            await self._refuse_overload(self._describe_busy_fold(fold))

    def _describe_busy_fold(self, fold: CachedFold) -> str:
        return f"the fold of {fold.item} is busy beyond retry_timeout={self._session.retry_timeout}; use a total"

    async def _refuse_overload(self, message: str, retry_after: float = 0) -> NoReturn:
        """Ends the call at a bound of this client. A fence keeps the error definite."""
        if self._call.doubt.is_set:
            await self._fence_key()
        raise TagstoreError("overloaded", message, {"retryAfterMs": retry_after * 1000})

    def _unblock_commands(self) -> None:
        """Lets other commands pass one that may need a lost partition. Its condition detects their events."""
        self._release_folds()
        self._release_permit()

    def _release_permit(self) -> None:
        if self._has_permit:
            self._has_permit = False
            self._caches.permits.release()

    def _release_folds(self) -> None:
        while self._locked_folds:
            self._locked_folds.pop().write_lock.release()

    async def _lock_folds(self, folds: list[CachedFold]) -> bool:
        """Takes the write locks, in one order for all calls. Reports whether the execution's states are current."""
        if all(fold in self._locked_folds for fold in folds):
            return True
        self._release_folds()
        for fold in sorted(set(folds), key=id):
            await self._acquire_lock(fold, fold.write_lock, self._call.start_time)
            self._locked_folds.append(fold)
        return all(seen >= fold.min_position for fold, seen in zip(self._folds, self._fold_positions, strict=True))

    def _run_rule(self) -> EncodedDecision:
        self._execution_count += 1
        for total in self._totals:
            total.estimate = self._caches.estimates.find_value(total.item) or total.estimate
            reported = total.reported if self._failed_guard and self._failed_guard.has_fenced_key else None
            total.guard = Guard(reported or (total.estimate.total if total.estimate else ZERO_TOTAL))
            if self._report_count >= _MAX_PARTIAL_REPORT_COUNT:
                total.guard.compare_count(_UNREACHABLE_COUNT)
        self._fold_positions = [fold.position for fold in self._folds]
        self._fold_versions = [fold.version for fold in self._folds]
        states = [
            ComparedTotal(entry.guard) if isinstance(entry, _TotalInput) else entry.build_rule_state()
            for entry in self._inputs
        ]
        decision = self._command.run_rule(states, self._session.cluster.configured_cluster_id)
        for total in self._totals:
            if total.guard.is_bounded:
                total.own = total.guard.add_events(select_events(total.item, decision.events))
        return decision

    async def _execute_rule(self) -> Outcome[Any] | None:
        """Returns None if the rule must run again."""
        answer: EncodedDecision | TagstoreError
        try:
            answer = self._run_rule()
            written_folds = [fold for fold in self._folds if select_events(fold.item, answer.events)]
        except Exception as cause:
            answer, written_folds = wrap_rule_error("decide", cause), []
        decision = answer if isinstance(answer, EncodedDecision) and answer.events else None
        is_final = self._settle_failed_guard(decision is None)
        if decision and (await self._wait_for_competitor() or not await self._lock_folds(written_folds)):
            return None
        commit = None
        try:
            if decision:
                try:
                    commit = await self._append_events(decision)
                except TagstoreError as error:
                    # A duplicate of that request may commit until the key is fenced.
                    self._call.doubt.is_set |= error.code in ("conflict", "limit_exceeded")
                    if error.code == "limit_exceeded":
                        self._record_failed_guard(error)
                    if error.code not in ("invalid_argument", "permission_denied"):
                        raise
                    # An invalid or forbidden event follows from the estimates, as an exception does.
                    answer = error if error.code == "permission_denied" else wrap_rule_error("decide", error)
            if commit:
                decided_at = commit.first_position - 1
            else:
                decided_at = self._reported_at if is_final else await self._confirm_guards()
        except TagstoreError as error:
            await self._handle_failure(error)
            return None
        # The condition has proven that no event matches a fold between the seen position and this one.
        for fold, seen in zip(self._folds, self._fold_positions, strict=True):
            if fold.position >= seen:
                fold.position = max(fold.position, decided_at)
            if commit and fold in written_folds:
                fold.min_position = max(fold.min_position, commit.last_position)
        if isinstance(answer, TagstoreError):
            raise answer
        return Outcome(restore_value(answer.result_snapshot), commit, decided_at, self._execution_count)

    def _record_failed_guard(self, error: TagstoreError) -> None:
        guarded = [index for index, total in enumerate(self._totals) if total.guard.is_bounded]
        guard_index = error.details.get("limitIndex", 0) - (len(error.totals) - len(guarded))
        if 0 <= guard_index < len(guarded):
            has_fenced_key = error.details.get("hasFencedKey", False)
            self._failed_guard = _FailedGuard(guarded[guard_index], has_fenced_key, self._fold_versions)

    def _settle_failed_guard(self, is_refusal: bool) -> bool:
        """Reports whether the execution follows a failed guard, and is a refusal which that failure has made final."""
        failed, self._failed_guard = self._failed_guard, None
        if not failed:
            return False
        is_reported = all(total.is_confirmed for total in self._totals)
        if is_reported or failed.has_fenced_key:
            flags = self._has_always_refused
            flags[failed.total_index] = is_reported and is_refusal and flags.get(failed.total_index, True)
        self._refused_total_index = failed.total_index if is_reported and is_refusal else None
        is_final = failed.has_fenced_key and is_reported and is_refusal and self._fold_versions == failed.fold_versions
        if is_final:
            self._call.doubt.is_set = False
        return is_final

    async def _wait_for_competitor(self) -> bool:
        """Waits if the client's appends in flight would make a guard fail, and reports whether it did."""
        if self._report_count:
            # After a failed guard the next check could fail again, whereas an append either commits or is refused.
            return False
        for total in self._totals:
            end = total.estimate.find_competing_append(total.guard) if total.estimate else None
            if end and self._wait_count < _MAX_WAIT_COUNT:
                has_ended = await self._session.driver.wait_for_event(end, MAX_WAIT_DURATION)
                self._wait_count = self._wait_count + 1 if has_ended else _MAX_WAIT_COUNT
                return True
        return False

    def _expects_refusal(self, total_index: int) -> bool:
        return self._has_always_refused.get(total_index, False) or total_index == self._refused_total_index

    def _encode_guards(self, decision: EncodedDecision | None) -> Fields:
        """Returns the fields that confirm what the execution has seen. Its guards follow the decision's limits."""
        guards = [
            {
                "item": encode_item(total.item),
                **total.guard.encode_bounds(total.own if decision else ZERO_TOTAL),
                **(_FENCES_KEY if decision and self._expects_refusal(index) else {}),
            }
            for index, total in enumerate(self._totals)
            if total.guard.is_bounded
        ]
        fields: Fields = {"limits": decision.limits + guards if decision else guards}
        if self._folds:
            fields["condition"] = {
                "failIfEventsMatch": encode_query([fold.item for fold in self._folds], includes_erasures=True),
                "itemAfter": self._fold_positions,
                "clusterId": self._session.cluster.cluster_id,
            }
        return fields

    async def _append_events(self, decision: EncodedDecision) -> AppendResult:
        fields = {**self._encode_guards(decision), "commandHash": self._command.hash, "isProvisional": True}
        if self._is_key_unused:
            fields["isNewKey"] = True
        self._has_sent_append = True
        changes = [(t.estimate, t.own) for t in self._totals if t.estimate and t.guard.is_bounded and t.own.count]
        end = asyncio.Event()
        for estimate, own in changes:
            estimate.begin_append(own, end)
        commit_position = 0
        try:
            commit = await self._call.send_append(
                merge_objects(decision.body, encode_json(fields)), self._unblock_commands
            )
            if commit.duplicate:
                raise _UsedKeyError
            commit_position = commit.first_position
            return commit
        finally:
            for estimate, own in changes:
                estimate.end_append(own, commit_position)
            end.set()

    @property
    def _is_key_unused(self) -> bool:
        """True if no other call has the key, and no send of this one may commit."""
        return self._call.is_key_generated and not self._has_sent_append

    async def _confirm_guards(self) -> int:
        """Returns a position at which the guards of the execution held, and fences the key."""
        if not self._report_count or self._folds or not all(total.is_confirmed for total in self._totals):
            return await self._check_guards(self._encode_guards(None))
        await self._fence_key()
        return self._reported_at

    async def _check_guards(self, guards: Fields) -> int:
        """Returns the position of the check. The key is then fenced, so no lost send can commit."""
        reply = await self._send_check(guards)
        if receipt := decode_receipt(reply):
            raise _UsedKeyError(receipt)
        self._call.doubt.is_set = False
        return int(reply["position"])

    async def _send_check(self, guards: Fields) -> Fields:
        fields = guards if self._is_key_unused else {**guards, **self._call.identity}
        return await self._session.execute_request("check", encode_json(fields), None, self._unblock_commands)

    async def _fence_key(self) -> None:
        if not self._is_key_unused:
            await self._check_guards(_NO_GUARDS)

    async def _raise_unless_committed(self, error: TagstoreError) -> NoReturn:
        """An earlier release of the application may have committed the command."""
        await self._fence_key()
        raise error

    async def _handle_failure(self, error: TagstoreError) -> None:
        """Prepares the next execution after a failed guard, and raises for any other error."""
        if error.code == "idempotency_key_reused":
            raise _UsedKeyError from None
        if error.code == "conflict":
            return await self._handle_conflict(error)
        values = error.totals
        if error.code != "limit_exceeded" or not values:
            raise error
        self._reported_at = error.position or 0
        self._report_count += 1
        for total in reversed(self._totals):
            total.reported = values.pop() if total.guard.is_bounded else None
            if total.reported:
                total.estimate = self._caches.open_estimate(total.item)
                total.estimate.record_total(total.reported, self._reported_at)
        # The rule on the exact log then gives these events, and they exceed a limit of the decision.
        if all(total.is_confirmed for total in self._totals):
            await self._raise_unless_committed(error)

    async def _handle_conflict(self, error: TagstoreError) -> None:
        conflicting = self._folds[error.details.get("itemIndex", 0)]
        self._conflict_count += 1
        # The first conflict may only mean that one cached state was old.
        is_first = self._conflict_count == 1
        for fold in [conflicting] if is_first else self._folds:
            fold.min_position = max(fold.min_position, error.position or 0)
        if is_first:
            return
        if self._session.driver.get_time() + error.retry_after > self._call.start_time + self._session.retry_timeout:
            await self._refuse_overload(self._describe_busy_fold(conflicting), error.retry_after)
        await self._session.wait_for_retry(self._conflict_count - 2, error.retry_after)
        # A conflict names one item, and the states of the others may be old too.
        for fold in self._folds:
            fold.is_outdated = True

    async def _answer_from_key(self, receipt: Receipt | None) -> Outcome[Any]:
        """Returns the stored outcome if the key has committed this command, or another one with the same events."""
        self._call.doubt.is_set = True
        try:
            receipt = receipt or decode_receipt(await self._send_check(_NO_GUARDS))
            if not receipt:
                raise TagstoreError("unavailable", "the lookup has not found the used key")
            if receipt.command_hash == self._command.hash:
                replay = Replay("same")
            elif self._items is None:
                replay = Replay("other")
            else:
                replay = await replay_command(self._session, self._call, self._command, self._items, receipt)
        except TagstoreError as error:
            self._call.check_doubt(error)
            raise
        key, first, last, result = self._call.key, receipt.first_position, receipt.last_position, receipt.result
        details = {"position": first, "lastPosition": last, "result": result}
        if replay.verdict == "other":
            message = f"idempotency_key {key!r} has committed another command at position {first}"
            raise TagstoreError("idempotency_key_reused", message, details)
        if replay.verdict == "unknown":
            message = (
                f"idempotency_key {key!r} has committed at positions {first} to {last}, but an erasure has since "
                "removed data of that commit or of a fold, so the client cannot tell whether that was this command; "
                "read those events"
            )
            raise TagstoreError("outcome_unknown", message, {**details, "idempotencyKey": key})
        if replay.decision:
            self._execution_count += 1
            if receipt.command_hash is None and result is None and not receipt.erased:
                # A plain append may have stored no result.
                result = restore_value(replay.decision.result_snapshot)
        commit = AppendResult(first, last, True, self._session.cluster.cluster_id)
        return Outcome(result, commit, first - 1, self._execution_count)
