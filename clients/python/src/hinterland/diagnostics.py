"""Logs the client's warnings from the application's own threads."""

import logging
import traceback
from contextlib import suppress

from hinterland import _native

logger = logging.getLogger("hinterland")


def log_warning(text: str) -> None:
    """An exception of a logging filter or handler must not replace a call's result."""
    try:
        logger.warning("%.1000s", text)
    except Exception:
        if logging.raiseExceptions:
            with suppress(OSError, ValueError, AttributeError):
                traceback.print_exc()


def log_queued_warnings() -> None:
    for text in _native.take_warnings():
        log_warning(text)
