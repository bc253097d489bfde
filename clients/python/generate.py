"""Turns the OpenAPI document on standard input into the TypedDicts of ebb_client.schema."""

import json
import sys
from typing import Any

SCALARS = {"string": "str", "integer": "int", "number": "float", "boolean": "bool"}


def type_of(schema: dict[str, Any]) -> str:
    if "$ref" in schema:
        return str(schema["$ref"].rpartition("/")[2])
    if "enum" in schema:
        return f"Literal{schema['enum']}"
    if "type" not in schema:
        return "Any"
    if schema["type"] == "array":
        return f"list[{type_of(schema['items'])}]"
    return SCALARS[schema["type"]]


def define(name: str, schema: dict[str, Any]) -> None:
    if "oneOf" in schema:
        choices = {name + choice["type"].title(): choice for choice in schema["oneOf"]}
        for choice in choices:
            define(choice, choices[choice])
        print(f"{name}: TypeAlias = {' | '.join(choices)}")
    elif schema["type"] == "object":
        # A class cannot have the members "if" and "else".
        print(f"{name} = TypedDict({name!r}, {{")
        for member, described in schema["properties"].items():
            kind = repr(type_of(described))
            if member not in schema.get("required", []):
                kind = f"NotRequired[{kind}]"
            print(f"    {member!r}: {kind},  # {described.get('description', '')}".removesuffix("  # "))
        print("})")
    else:
        print(f"{name}: TypeAlias = {type_of(schema)}")


print('"""The types of the HTTP API. Generated from its OpenAPI document."""')
print("from typing import Any, Literal, NotRequired, TypeAlias, TypedDict")
for name, schema in json.load(sys.stdin)["components"]["schemas"].items():
    define(name, schema)
