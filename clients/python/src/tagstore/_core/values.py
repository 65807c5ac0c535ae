"""Commands and results are JSON values. Their canonical text is the one that the TypeScript client hashes."""

import marshal
import math
from decimal import Decimal
from json.encoder import encode_basestring
from typing import Any

from xxhash import xxh64_intdigest

_MAX_SAFE_INTEGER = 2**53 - 1


def snapshot_value(value: Any) -> bytes:
    """Takes a value that encode_canonical accepts. `restore_value` copies it three times as fast as `json.loads`."""
    # Later versions would restore one list for two references to it, which JSON does not.
    return marshal.dumps(value, 2)


restore_value = marshal.loads


def hash_command(decider_name: str, command: Any) -> str:
    """Returns the `commandHash` of a commit. Its lowest bit states that the result is stored."""
    digest = xxh64_intdigest(encode_canonical(command).encode()) + 31 * xxh64_intdigest(decider_name.encode())
    return str(digest % 2**64 | 1)


def encode_canonical(value: Any) -> str:
    """Returns the JSON of `value` with sorted fields. Raises for a type that decoding would not restore."""
    value_type = type(value)
    if value_type is str:
        return encode_basestring(value)
    if value_type is int:
        return str(value)
    if value_type is dict:
        fields = [f"{encode_basestring(name)}:{encode_canonical(value[name])}" for name in _sort_names(value)]
        return "{" + ",".join(fields) + "}"
    if value_type is list:
        return "[" + ",".join(map(encode_canonical, value)) + "]"
    if value_type is float:
        return _encode_float(value)
    if value_type is bool:
        return "true" if value else "false"
    if value is None:
        return "null"
    raise TypeError(f"a value has the type {value_type.__name__}; expected dict, list, str, int, float, bool or None")


def _sort_names(fields: dict[Any, Any]) -> list[str]:
    """JavaScript sorts by UTF-16 code units."""
    for name in fields:
        if type(name) is not str:
            raise TypeError(f"a dict has the key {name!r}; expected a str")
    return sorted(fields, key=None if "".join(fields).isascii() else lambda name: name.encode("utf-16-be"))


def _encode_float(value: float) -> str:
    """Returns JavaScript's spelling, with `.0` if that would be read as another integer."""
    if not math.isfinite(value):
        raise ValueError(f"a number is {value}; expected a finite one")
    if value == 0:
        return "0"
    shortest = Decimal(repr(value))
    if not 1e-6 <= abs(value) < 1e21:
        return format(shortest, "e")
    text = format(shortest, "f").removesuffix(".0")
    return text + ".0" if abs(value) > _MAX_SAFE_INTEGER and int(text) != int(value) else text
