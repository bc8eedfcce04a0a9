"""Shared harness of the members-* scripts: a proxy before each replica that delays both directions. It extends loop_lib."""
import asyncio
import threading
import time

from loop_lib import Cluster, Replica

LISTENER_PORT_OFFSET = 1000


class DelayProxies:
    """Gives each replica that cluster creates a proxy on its address. The delays are one-way, in seconds."""

    def __init__(self, cluster: Cluster) -> None:
        # delay applies to every connection, and new_connection_delay for life to those that are accepted while it is set.
        self.delay, self.new_connection_delay = 0.0, 0.0
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        create_replica = cluster.create_replica
        setattr(cluster, "create_replica", lambda number: self.add_proxy(create_replica(number)))

    def add_proxy(self, replica: Replica) -> Replica:
        port = replica.port + LISTENER_PORT_OFFSET
        with open(replica.config_path) as file:
            text = file.read()
        with open(replica.config_path, "w") as file:
            file.write(text.replace(replica.address, f"127.0.0.1:{port}"))

        async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            extra_delay = self.new_connection_delay
            try:
                replica_reader, replica_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                writer.close()
                return
            await asyncio.gather(self.forward_stream(reader, replica_writer, extra_delay), self.forward_stream(replica_reader, writer, extra_delay))

        asyncio.run_coroutine_threadsafe(asyncio.start_server(handle_connection, "127.0.0.1", replica.port), self.loop).result()
        return replica

    async def forward_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, extra_delay: float) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read_chunks() -> None:
            while True:
                try:
                    data = await reader.read(65536)
                except OSError:
                    data = b""
                chunks.put_nowait((time.monotonic() + self.delay + extra_delay, data))
                if not data:
                    return

        task = asyncio.create_task(read_chunks())
        while True:
            due_time, data = await chunks.get()
            await asyncio.sleep(max(0, due_time - time.monotonic()))
            if not data or writer.is_closing():
                break
            writer.write(data)
        writer.close()
        task.cancel()
