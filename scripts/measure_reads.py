#!/usr/bin/env python3
"""Times statements and feed pages on one producer of a running devnet. Prints JSON lines."""

import argparse
import asyncio
import hashlib
import json
import subprocess
import time
import urllib.parse
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT_S = 30


def read_body(url: str, token: str) -> bytes:
    headers = {"Authorization": f"Bearer {token}", "Accept": "application/octet-stream"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, headers=headers)) as response:
        return bytes(response.read())


async def read_status(url: str, token: str) -> str:
    """Discards the body, and returns the status if the body is complete."""
    parts = urllib.parse.urlsplit(url)
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port, limit=1 << 20)
    headers = f"Host: {parts.netloc}\r\nAuthorization: Bearer {token}\r\nConnection: close"
    writer.write(f"GET {parts.path}?{parts.query} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
    try:
        async with asyncio.timeout(TIMEOUT_S):
            status, tail = (await reader.readline())[9:12].decode(), b""
            while chunk := await reader.read(1 << 20):
                tail = (tail + chunk[-5:])[-5:]
        return status if status != "200" or tail == b"0\r\n\r\n" else "incomplete"
    except OSError as error:
        return type(error).__name__
    finally:
        writer.close()


async def count_statuses(requests: list[tuple[str, str]]) -> Counter[str]:
    return Counter(await asyncio.gather(*(read_status(*request) for request in requests)))


def print_result(start: float, **fields: object) -> None:
    print(json.dumps({"seconds": round(time.monotonic() - start, 3), **fields}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--day", required=True)
    parser.add_argument("--height", type=int, required=True)
    parser.add_argument("--members", nargs="*", default=[], help="read one after another")
    parser.add_argument("--concurrency", nargs="*", type=int, default=[])
    args = parser.parse_args()
    nodes = json.loads((args.dir / "devnet.json").read_text())["nodes"]
    base_url = next(node["api_url"] for node in nodes if node["role"] == "producer")

    def create_request(member: str) -> tuple[str, str]:
        command = [args.binary, "token", "--dir", args.dir, "--as", member]
        path = f"/v1/accounts/{member}/statements/{args.day}?time_zone=UTC&height={args.height}"
        return base_url + path, subprocess.check_output(command, text=True).strip()

    for member in args.members:
        url, token = create_request(member)
        start = time.monotonic()
        body = read_body(url + "&format=csv", token)
        digest = hashlib.sha256(body).hexdigest()[:8]
        print_result(start, member=member, read="csv", rows=body.count(b'"trade"'), sha256=digest)
        start = time.monotonic()
        options = ["--dir", args.dir, "--as", member, "--day", args.day, "--time-zone", "UTC"]
        body = subprocess.check_output([args.binary, "statement", *options, "--height", str(args.height)])
        print_result(start, member=member, read="verified", sha256=hashlib.sha256(body).hexdigest()[:8])
        start, height = time.monotonic(), 1
        while height <= args.height:
            page = read_body(f"{base_url}/v1/feed/page?from_height={height}", token)
            height = int.from_bytes(page[8:16], "little")
        print_result(start, member=member, read="feed")
    members = (f"utility-{index:03}" for index in range(max(args.concurrency, default=0)))
    with ThreadPoolExecutor(8) as pool:
        requests = list(pool.map(create_request, members))
    for count in args.concurrency:
        start = time.monotonic()
        statuses = asyncio.run(count_statuses(requests[:count]))
        print_result(start, concurrency=count, statuses=statuses)


if __name__ == "__main__":
    main()
