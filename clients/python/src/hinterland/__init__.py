"""Client and receipt verifier for the Hinterland settlement ledger. It trusts the genesis file and no node."""

from hinterland.accounts import Account, AccountList, Position
from hinterland.async_client import AsyncClient
from hinterland.books import Book, Cancellation, Obligation
from hinterland.chain import Chain
from hinterland.client import Client
from hinterland.day_heads import SettledTrades, Settlement
from hinterland.errors import (
    AccessDeniedError,
    ContradictionError,
    CursorMismatchError,
    HinterlandError,
    InvalidTradeError,
    InvalidValueError,
    KeyRefusedError,
    UnavailableError,
    VerificationError,
)
from hinterland.open_items import OpenItem, OpenItemChange
from hinterland.results import Confirmation, FeedBlock, FinalResult, TradeStatus, verify_receipt
from hinterland.signing import Signer
from hinterland.submission import AsyncSubmission, Resolution, Submission
from hinterland.trade import Trade

__all__ = [
    "AccessDeniedError",
    "Account",
    "AccountList",
    "AsyncClient",
    "AsyncSubmission",
    "Book",
    "Cancellation",
    "Chain",
    "Client",
    "Confirmation",
    "ContradictionError",
    "CursorMismatchError",
    "FeedBlock",
    "FinalResult",
    "HinterlandError",
    "InvalidTradeError",
    "InvalidValueError",
    "KeyRefusedError",
    "Obligation",
    "OpenItem",
    "OpenItemChange",
    "Position",
    "Resolution",
    "SettledTrades",
    "Settlement",
    "Signer",
    "Submission",
    "Trade",
    "TradeStatus",
    "UnavailableError",
    "VerificationError",
    "verify_receipt",
]
