"""Measures etcd's write latency and failover time, with three members on loopback behind delaying proxies."""

import asyncio
import base64
import contextlib
import http
import json
import math
import random
import selectors
import socket
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ADDRESS = "127.0.0.1"
MEMBER_COUNT = 3
# (heartbeat interval, election timeout) in ms. etcd accepts no heartbeat under 1 ms.
TUNINGS_MS = ((1, 10), (1, 15), (1, 20), (2, 30), (5, 50))
WRITES_PER_KILL = 20
RETRY_INTERVAL_S = 0.002
FAILOVER_TIMEOUT_S = 3
STARTUP_TIMEOUT_S = 30


@dataclass
class EtcdResult:
    tuning_ms: tuple[int, int]
    # A timeout counts as infinity.
    write_times_ms: list[float] = field(default_factory=list)
    failover_times_ms: list[float] = field(default_factory=list)


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server((ADDRESS, 0))).getsockname()[1] for _ in range(count)]
    return ports


async def forward_delayed(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float) -> None:
    def write_data(data: bytes) -> None:
        if not writer.is_closing():
            writer.write(data)

    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(delay_s, write_data, data)
    loop.call_later(delay_s, writer.close)


@dataclass
class Member:
    client_port: int
    peer_port: int
    # The other members connect to this port.
    proxy_port: int
    command: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None
    # The event loop holds only weak references to tasks.
    proxy_tasks: list[asyncio.Task[None] | None] = field(default_factory=list)

    def start_process(self) -> None:
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    async def start_proxy(self, delay_s: float) -> asyncio.Server:
        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.proxy_tasks.append(asyncio.current_task())
            try:
                peer_reader, peer_writer = await asyncio.open_connection(ADDRESS, self.peer_port)
                await asyncio.gather(forward_delayed(reader, peer_writer, delay_s),
                                     forward_delayed(peer_reader, writer, delay_s))
            except (OSError, asyncio.CancelledError):
                writer.close()

        return await asyncio.start_server(serve_connection, ADDRESS, self.proxy_port)

    async def post_request(self, path: str, body: dict[str, str]) -> Any:
        """Returns the answer of etcd's JSON gateway, or None after an error or 0.5 s."""
        content = json.dumps(body)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(0.5):
                reader, writer = await asyncio.open_connection(ADDRESS, self.client_port)
                with contextlib.closing(writer):
                    writer.write(f"POST {path} HTTP/1.0\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode())
                    head, _, answer = (await reader.read()).decode().partition("\r\n\r\n")
            if head.startswith(f"HTTP/1.0 {http.HTTPStatus.OK}"):
                return json.loads(answer)
        return None

    async def write_key(self) -> bool:
        encoded = base64.b64encode(b"decision").decode()
        return await self.post_request("/v3/kv/put", {"key": encoded, "value": encoded}) is not None


async def wait_for_leader(members: list[Member]) -> Member:
    """Returns the leader once every member has applied a write."""
    async with asyncio.timeout(STARTUP_TIMEOUT_S):
        while True:
            await asyncio.sleep(0.2)
            if not all(await asyncio.gather(*(member.write_key() for member in members))):
                continue
            for member in members:
                status = await member.post_request("/v3/maintenance/status", {})
                if status and status.get("leader") == status["header"]["member_id"]:
                    return member


async def measure_failover_ms(leader: Member, survivors: list[Member]) -> float:
    """Starts a write on each survivor every RETRY_INTERVAL_S, because a write forwarded to the dead leader hangs."""
    completion_times: list[float] = []

    async def try_write(member: Member) -> None:
        if await member.write_key():
            completion_times.append(time.monotonic())

    killed_at = time.monotonic()
    leader.kill_process()
    tasks = []
    while not completion_times and time.monotonic() < killed_at + FAILOVER_TIMEOUT_S:
        tasks += [asyncio.create_task(try_write(member)) for member in survivors]
        await asyncio.sleep(RETRY_INTERVAL_S)
    for task in tasks:
        task.cancel()
    return 1000 * (min(completion_times, default=math.inf) - killed_at)


def make_members(program: Path, tuning_ms: tuple[int, int], data_directory: str) -> list[Member]:
    ports = find_free_ports(3 * MEMBER_COUNT)
    members = [Member(ports.pop(), ports.pop(), ports.pop()) for _ in range(MEMBER_COUNT)]
    cluster = ",".join(f"m{index}=http://{ADDRESS}:{member.proxy_port}" for index, member in enumerate(members))
    for index, member in enumerate(members):
        client_url = f"http://{ADDRESS}:{member.client_port}"
        member.command = [
            str(program), f"--name=m{index}", f"--data-dir={data_directory}/m{index}", f"--initial-cluster={cluster}",
            f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls=http://{ADDRESS}:{member.peer_port}",
            f"--initial-advertise-peer-urls=http://{ADDRESS}:{member.proxy_port}",
            f"--heartbeat-interval={tuning_ms[0]}", f"--election-timeout={tuning_ms[1]}", "--pre-vote=false",
        ]
    return members


async def measure_cluster(program: Path, tuning_ms: tuple[int, int], delay_ms: float, kill_count: int) -> EtcdResult:
    result = EtcdResult(tuning_ms)
    with tempfile.TemporaryDirectory(prefix="wabp-etcd-") as data_directory, contextlib.ExitStack() as stack:
        members = make_members(program, tuning_ms, data_directory)
        for member in members:
            stack.callback((await member.start_proxy(delay_ms / 1000)).close)
            stack.callback(member.kill_process)
            member.start_process()
        for _ in range(kill_count):
            leader = await wait_for_leader(members)
            for _ in range(WRITES_PER_KILL):
                started_at = time.monotonic()
                is_written = await leader.write_key()
                result.write_times_ms.append(1000 * (time.monotonic() - started_at) if is_written else math.inf)
            leader = await wait_for_leader(members)
            await asyncio.sleep(random.uniform(0, tuning_ms[0] / 1000))
            result.failover_times_ms.append(
                await measure_failover_ms(leader, [member for member in members if member is not leader]))
            leader.start_process()
    return result


def measure_etcd(program: Path, delay_ms: float, kill_count: int) -> list[EtcdResult]:
    """Returns a result for each of TUNINGS_MS under which the cluster recovers. The client has no path delay."""
    results = []
    for tuning_ms in TUNINGS_MS:
        # select() takes timeouts in microseconds, whereas epoll would round each delay up to a millisecond.
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.SelectSelector())) as runner:
            try:
                results.append(runner.run(measure_cluster(program, tuning_ms, delay_ms, kill_count)))
            except TimeoutError:
                print(f"etcd with heartbeat / election timeout {tuning_ms} ms had no leader for {STARTUP_TIMEOUT_S} s")
    return results
