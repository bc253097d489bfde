from base64 import b64decode, b64encode
from collections.abc import Mapping
from typing import Any
from urllib.parse import urlencode

from .schema import Bytes


def binary(data: str | bytes) -> Bytes:
    """Wrap a key or a value that may not be text, for use in a transaction or a span."""
    return data if isinstance(data, str) else {"base64": b64encode(data).decode()}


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


def with_query(path: str, query: Mapping[str, object]) -> str:
    """Return a path with a query. A list repeats its parameter, and None leaves it out."""
    # An empty list goes as an empty parameter, which the node refuses. Left out, only_tags would choose every tag.
    given = {name: "" if value == [] else value for name, value in query.items() if value is not None}
    return f"{path}?{urlencode(given, doseq=True)}"
