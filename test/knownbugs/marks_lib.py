"""Shared code of the marks-*.py scripts: agents in their own network namespaces, which reach the cluster of restore_lib through a proxy."""
import asyncio
import ctypes
import socket
import subprocess
import threading
import time
from pathlib import Path

import dns.exception
import dns.message
import dns.query
import dns.rcode

from restore_lib import ALL_REPLICAS, DOMAIN, HarnessError, Host

CLONE_NEWNET = 0x40000000
# This thread stays in the network namespace of the replicas.
PROXY_LOOP = asyncio.new_event_loop()
threading.Thread(target=PROXY_LOOP.run_forever, daemon=True).start()


class Link:
    """Moves the calling thread to a new network namespace, and forwards the replicas' ports and extra_ports from there."""

    def __init__(self, extra_ports: tuple[int, ...] = ()) -> None:
        self.round_trip_time, self.bytes_per_second, self.is_stalled = 0.0, 1e9, False
        self.idle_times, self.tasks = [0.0, 0.0], set()
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            raise HarnessError("unshare(CLONE_NEWNET) has failed")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for port in (*[7700 + number for number in ALL_REPLICAS], *extra_ports):
            listener = socket.create_server(("127.0.0.1", port))
            asyncio.run_coroutine_threadsafe(asyncio.start_server(self.forward_connection, sock=listener), PROXY_LOOP).result()

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.add(asyncio.current_task())
        try:
            server_reader, server_writer = await asyncio.open_connection(*writer.get_extra_info("sockname"))
        except OSError:
            writer.close()
            return
        queues = [asyncio.Queue(), asyncio.Queue()]
        await asyncio.gather(self.read_chunks(reader, queues[0], 0), self.write_chunks(server_writer, queues[0]),
                             self.read_chunks(server_reader, queues[1], 1), self.write_chunks(writer, queues[1]))

    async def read_chunks(self, reader: asyncio.StreamReader, queue: asyncio.Queue, direction: int) -> None:
        while True:
            try:
                chunk = await reader.read(1400)
            except OSError:
                chunk = b""
            self.idle_times[direction] = max(self.idle_times[direction], time.monotonic()) + len(chunk) / self.bytes_per_second
            queue.put_nowait((self.idle_times[direction] + self.round_trip_time / 2, chunk))
            if not chunk:
                return

    async def write_chunks(self, writer: asyncio.StreamWriter, queue: asyncio.Queue) -> None:
        while True:
            delivery_time, chunk = await queue.get()
            await asyncio.sleep(delivery_time - time.monotonic())
            while self.is_stalled:
                await asyncio.sleep(0.05)
            if not chunk or writer.is_closing():
                writer.close()
                return
            writer.write(chunk)


def start_agent(host: Host, agent_settings: str, program: str | None = None, addresses: dict[str, str] | None = None, settings: str = "") -> None:
    host.write_config(addresses or {}, settings)
    path = Path(host.get_path("septet.toml"))
    path.write_text(path.read_text().replace("[agent]\n", f"[agent]\n{agent_settings}\n"))
    host.start_agent(program)


def query_name(host: Host, name: str, timeout: float = 5) -> tuple[str, list[str]]:
    """Returns "fresh", "stale", "timeout" or the error's RCODE, and the addresses of name, which is relative to DOMAIN."""
    try:
        response = dns.query.udp(dns.message.make_query(f"{name}.{DOMAIN}", "A", use_edns=0), "127.0.0.1", port=host.dns_port, timeout=timeout)
    except (OSError, dns.exception.Timeout):
        return "timeout", []
    if response.rcode() not in (dns.rcode.NOERROR, dns.rcode.NXDOMAIN):
        return dns.rcode.to_text(response.rcode()), []
    return "stale" if response.options else "fresh", sorted(record.address for record_set in response.answer for record in record_set)
