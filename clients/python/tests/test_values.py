"""The expected hashes are those of createCommandHasher in clients/typescript/src/command_hash.ts."""

from typing import Any

import pytest

from tagstore._core.values import hash_command


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (None, "12185347722213601585"),
        ({"show": "show:1", "seats": ["A1", "A2"], "count": 2, "isGift": False}, "1134906056821730325"),
        ({"\uffff": 1, "😀": 2, "10": 3, "9": '€\n\x7f\x01"\u2028'}, "17453126626244372311"),
        (
            [1.0, -0.0, 0.1, 1e-06, 1.5e-07, 1e20, 1e21, 9007199254740994.0, 4.611686018427388e18, -1.2345e300],
            "5413202609635520201",
        ),
    ],
)
def test_hash_equals_that_of_typescript(command: Any, expected: str) -> None:
    assert hash_command("purchase €", command) == expected
