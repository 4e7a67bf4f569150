"""Delays the TCP connections that preload.c redirects to 127.0.0.2. The file `delays.json` sets the delays."""

import asyncio
import contextlib
import json
import os
import random
import time
from functools import partial

from cluster import Cluster


class Proxy:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        # By port: the greatest delay in seconds, and the probability that a segment gets one.
        self.delays: dict[str, tuple[float, float]] = {}

    def run_proxy(self) -> None:
        del os.environ["USES_PROXY"]
        asyncio.run(self.follow_cluster())

    async def follow_cluster(self) -> None:
        servers: dict[tuple[str, int], asyncio.Server] = {}
        while True:
            for name in self.cluster.load_nodes().keys() - {name for name, _ in servers}:
                for port in self.cluster.get_ports(name):
                    servers[name, port] = await asyncio.start_server(
                        partial(self.serve_connection, port), "127.0.0.2", port
                    )
            with contextlib.suppress(OSError, ValueError):
                self.delays = json.loads((self.cluster.directory / "delays.json").read_bytes())
            await asyncio.sleep(0.2)

    async def serve_connection(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self.copy_stream(port, reader, server_writer), self.copy_stream(port, server_reader, writer)
            )

    async def copy_stream(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Keeps the order of the bytes. Bytes that were read arrive even after their sender has exited."""
        segments = asyncio.Queue[tuple[float, bytes]](256)

        async def write_segments() -> None:
            while (segment := await segments.get())[1]:
                await asyncio.sleep(segment[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(segment[1])
            writer.close()

        task = asyncio.create_task(write_segments())
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                max_delay_s, probability = self.delays.get(str(port), (0, 0))
                await segments.put(
                    (time.monotonic() + random.uniform(0, max_delay_s) * (random.random() < probability), data)
                )
        await segments.put((0, b""))
        await task
