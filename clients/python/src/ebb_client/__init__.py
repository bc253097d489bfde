"""A client of the Ebb database. The types of its requests and results are in ebb_client.schema."""

from ._client import Ebb
from ._draft import Draft
from ._encoding import binary, key_of, value_of
from ._error import EbbError, ErasedWarning
from ._transaction import Transaction

__all__ = ["Draft", "Ebb", "EbbError", "ErasedWarning", "Transaction", "binary", "key_of", "value_of"]
