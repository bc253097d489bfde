"""The keyword arguments of listings and totals. /v1/openapi.json explains them."""

from decimal import Decimal
from typing import TypeAlias, TypedDict


class Spans(TypedDict, total=False):
    prefix: str | bytes | list[str | bytes]
    key: str | bytes | list[str | bytes]
    start: str | bytes
    end: str | bytes
    all: bool


class Where(Spans, total=False):
    where: str
    skip_unjudged: bool


class Rows(Where, total=False):
    as_of: str
    linearizable: bool


class Scan(Rows, total=False):
    reverse: bool
    keys_only: bool
    limit: int


Scalar: TypeAlias = str | int | float | Decimal | bool | None


class Lookup(Scan, total=False):
    at_least: Scalar
    above: Scalar
    at_most: Scalar
    below: Scalar


class Changes(Where, total=False):
    to: str


class Diff(Changes, total=False):
    limit: int


class AuditLog(TypedDict, total=False):
    since: str
    until: str
    user: str
    action: str
    changes_only: bool


class Breaks(TypedDict, total=False):
    tag: str
    untagged: bool
    since: str
    until: str


class Transactions(Diff, total=False):
    only_tags: list[str]
    tag_prefixes: list[str]
    untagged: bool
    only_users: list[str]


class Totals(TypedDict, total=False):
    sum: str
    min: str
    max: str
    group_by: str


class Aggregate(Rows, Totals, total=False):
    pass


class AggregateDiff(Changes, Totals, total=False):
    pass


class Activity(Spans, total=False):
    to: str
    bucket: str


class Feed(Spans, total=False):
    name: str
    cursor: str
    until: str
    partition: int
    partitions: int
    by_key: bool
    no_before: bool
