import json
from base64 import b64decode, b64encode
from collections.abc import Collection, Mapping
from contextlib import suppress
from decimal import Decimal
from typing import Any
from urllib.parse import urlencode

from .schema import Bytes

# Left out, each of these chooses every writer.
WRITERS = ("only_tags", "tag_prefixes", "only_users")


def binary(data: str | bytes) -> Bytes:
    """Wrap a key or a value that may not be text, for use in a transaction or a span."""
    return data if isinstance(data, str) else {"base64": b64encode(data).decode()}


def readable(data: bytes) -> Bytes:
    """Return plain text as it is, and wrap anything else."""
    with suppress(UnicodeDecodeError):
        if (text := data.decode()).isprintable():
            return text
    return binary(data)


def key_of(item: Mapping[str, Any]) -> bytes:
    """Return the key of a row, a version or a change, whether or not it is text."""
    return _member(item, "key") or b""


def value_of(item: Mapping[str, Any]) -> bytes | None:
    """Return the value of a row or a version, whether or not it is text, or None if the key is absent."""
    return _member(item, "value")


def _member(item: Mapping[str, Any], name: str) -> bytes | None:
    if name in item:
        return str(item[name]).encode()
    return b64decode(item[f"{name}_base64"]) if f"{name}_base64" in item else None


def scalar(value: object) -> str:
    """Return the JSON of a value in a secondary index."""
    return str(value) if isinstance(value, Decimal) else json.dumps(value, allow_nan=False)


def with_query(path: str, query: Mapping[str, object]) -> str:
    """Return a path with a query. A collection repeats its parameter, and None leaves it out.

    An empty collection goes as an empty parameter, which the node refuses. So does None for a choice of writers.
    """
    pairs: list[tuple[str, str | bytes]] = []
    for name, value in query.items():
        if value is None:
            pairs += [(name, "")] if name in WRITERS else []
        elif isinstance(value, Collection) and not isinstance(value, str | bytes | bytearray | memoryview | Mapping):
            pairs += [(name, _parameter(name, item)) for item in value] or [(name, "")]
        else:
            pairs.append((name, _parameter(name, value)))
    return f"{path}?{urlencode(pairs)}"


def _parameter(name: str, value: object) -> str | bytes:
    if isinstance(value, str):
        return value.encode()  # str() of an Enum's member would give its name
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    if isinstance(value, int):
        return json.dumps(value)
    raise TypeError(f"{name} cannot be given as {type(value).__name__}")


def _exact(literal: str) -> float | Decimal:
    return float(literal) if Decimal(repr(float(literal))) == Decimal(literal) else Decimal(literal)


_DECODER = json.JSONDecoder(parse_float=_exact)


def parse_exactly(line: bytes) -> Any:
    """Parse JSON. A fraction that would lose digits as a float is a Decimal."""
    return _DECODER.decode(line.decode())
