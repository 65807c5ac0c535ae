"""Deciders whose token has a scope."""

import json
from collections.abc import Iterator, Sequence
from typing import Any

import pytest
from conftest import LONG_TIMEOUTS, run_node

from tagstore import Client, Decider, Decision, Event, Fold, TagstoreError, Total

ADMIN_SECRET, TELLER_SECRET = "admin-secret-of-the-test", "teller-secret-of-the-test"
TOKENS = [
    {"name": "admin", "secret": ADMIN_SECRET, "rights": "admin"},
    {
        "name": "teller",
        "secret": TELLER_SECRET,
        "rights": "read,append",
        "read": {"tag-prefixes": ["account:"]},
        "append": {"types": ["Deposited"], "tag-prefixes": ["account:"]},
    },
]


@pytest.fixture(scope="module")
def scoped_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    directory = tmp_path_factory.mktemp("scopes")
    (directory / "tokens.yaml").write_text(json.dumps(TOKENS))
    with run_node(
        directory / "node", [f"--token={ADMIN_SECRET}"], [f"--tokens-file={directory}/tokens.yaml"]
    ) as address:
        yield f"http://{address}"


def decide_deposit(account: str, states: Sequence[Any]) -> Decision[str]:
    is_open = states[0] if isinstance(states[0], bool) else states[0].count_exceeds(0)
    types = ["Deposited"] if is_open else ["Opened", "Deposited"]
    return Decision("deposited", [Event(name, [account]) for name in types])


@pytest.mark.parametrize(
    "opening", [Total("Opened"), Fold(types=["Opened"], initial_state=False, evolve=lambda _state, _event: True)]
)
def test_denied_append_is_an_answer_only_on_the_current_state(
    scoped_url: str, tag: str, opening: Total | Fold[bool]
) -> None:
    deposit: Decider[str, str] = Decider("deposit", lambda account: [opening.select(account)], decide_deposit)
    with (
        Client([scoped_url], token=ADMIN_SECRET, **LONG_TIMEOUTS) as admin,
        Client([scoped_url], token=TELLER_SECRET, **LONG_TIMEOUTS) as teller,
    ):
        with pytest.raises(TagstoreError, match=r"^permission_denied"):
            teller.decide(deposit, f"account:{tag}", idempotency_key=tag)
        admin.append([Event("Opened", [f"account:{tag}"])])
        assert teller.decide(deposit, f"account:{tag}", idempotency_key=tag).result == "deposited"

        for denied in ("unreadable:1", "account:unopened"):
            with pytest.raises(TagstoreError, match=r"^(idempotency_key_reused|permission_denied)"):
                teller.decide(deposit, denied, idempotency_key=tag)
