"""Decodes the JSON of responses. The store accepts payloads that exceed Python's limits of nesting and digits."""

import json
import re
from base64 import b64encode
from typing import Any

_TOKEN = re.compile(rb'"(?:[^"\\]++|\\.)*+"\s*:?|[\[\]{},]')
# The key "result" at this depth has a whole answer in the array of a batch's lines. Elsewhere it has a stored result.
_BATCH_ANSWER_DEPTH = 2
# Exceeds the depth of any payload in a response.
_MAX_PAYLOAD_DEPTH = 8


def decode_response(text: bytes) -> Any:
    """A payload that Python cannot decode becomes binary: the bytes of its JSON."""
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return json.loads(_convert_payloads(text))


def _convert_payloads(text: bytes) -> bytes:
    parts: list[bytes] = []
    depth = key_depth = copied_count = 0
    key: re.Match[bytes] | None = None
    for match in _TOKEN.finditer(text):
        token = match[0]
        if key and depth == key_depth and token in (b",", b"}"):
            payload = text[key.end() : match.start()]
            if not _is_decodable(payload):
                parts += text[copied_count : key.end() - 2], b'Base64":"', b64encode(payload), b'"'
                copied_count = match.start()
            key = None
        if token in (b"[", b"{"):
            depth += 1
        elif token in (b"]", b"}"):
            depth -= 1
        elif not key and (token == b'"data":' or (token == b'"result":' and depth != _BATCH_ANSWER_DEPTH)):
            key, key_depth = match, depth
    return b"".join(parts) + text[copied_count:]


def _is_decodable(payload: bytes) -> bool:
    try:
        json.loads(b"[" * _MAX_PAYLOAD_DEPTH + payload + b"]" * _MAX_PAYLOAD_DEPTH)
    except json.JSONDecodeError:
        raise
    except (ValueError, RecursionError):
        return False
    return True
