"""Exports the TLS roots as PEM text for the Rust client."""

import os
import ssl
from contextlib import suppress
from functools import cache
from pathlib import Path

import certifi

from hinterland.errors import InvalidValueError

# OpenSSL trusts only the files of a CA directory that are named by a subject's hash and a sequence number.
_HASHED_NAME_PATTERN = "[0-9a-f]" * 8 + ".[0-9]*"


def export_tls_roots(ssl_context: ssl.SSLContext) -> str:
    certificates = ssl_context.get_ca_certs(binary_form=True)
    if not certificates:
        raise InvalidValueError("ssl_context has loaded no CA certificate from a file; pass tls_roots_file instead")
    return "".join(map(ssl.DER_cert_to_PEM_cert, certificates))


@cache
def load_default_tls_roots() -> str:
    """Returns the roots of the system and those of Mozilla."""
    ssl_context = ssl.create_default_context()
    ssl_context.load_verify_locations(certifi.where())
    # OpenSSL reads its CA directories on demand, so `get_ca_certs` omits them.
    paths = ssl.get_default_verify_paths()
    for directory in filter(None, os.environ.get(paths.openssl_capath_env, paths.openssl_capath).split(os.pathsep)):
        with suppress(OSError):
            for path in Path(directory).glob(_HASHED_NAME_PATTERN):
                with suppress(OSError):
                    ssl_context.load_verify_locations(path)
    return export_tls_roots(ssl_context)
