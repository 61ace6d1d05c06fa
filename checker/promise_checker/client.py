"""An HTTP client that records every exchange, and has no retry logic of its own."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import Any, BinaryIO, TypeVar

import aiohttp
import orjson

from .binary import CONTENT_TYPE, encode_batch
from .clock import Clock
from .encoding import compute_hash
from .record import BATCH_ROUTES, SUBMIT_ROUTES, Exchange

T = TypeVar("T")

# Above the node's own timeouts, which are 5 s for a read and 10 s for a commit.
REQUEST_TIMEOUT_S = 15.0
POLL_INTERVAL_S = 0.1
PATHS = {
    "submit": "/v1/transactions",
    "batch": "/v1/transactions/batch",
    "transaction": "/v1/transactions/{}",
    "entry": "/v1/log/{}",
    "log_page": "/v1/log?from={}&limit=20",
    "receipt": "/v1/receipts/{}",
    "checkpoint": "/v1/checkpoint",
    "account": "/v1/accounts/{}",
    "current_epoch": "/v1/epoch",
    "epoch": "/v1/epochs/{}",
    "next_validators": "/v1/validators/next",
    "handoffs": "/v1/handoffs?from={}&limit=5",
    "status": "/v1/status{}",
    "raw": "{}",
    "submit_without_wait": "/v1/transactions?wait=false",
    "binary_batch": "/v1/transactions/batch",
    "binary_log_page": "/v1/log?from={}&limit=20",
    "proved_page": "/v1/receipts?from={}&limit=20",
    "account_entries": "/v1/accounts/{0[0]}/entries?from={0[1]}&limit=20",
    "account_proved_page": "/v1/accounts/{0[0]}/receipts?from={0[1]}&limit=20",
    "past_balance": "/v1/accounts/{0[0]}/balance?log_size={0[1]}",
    "balance_proof": "/v1/accounts/{0[0]}/proof",
    "balance_proof_at": "/v1/accounts/{0[0]}/proof?min_position={0[1]}",
    "consistency_proof": "/v1/consistency-proof?old_size={0[0]}&new_size={0[1]}&min_position={0[2]}",
    "status_at": "/v1/status?min_position={}",
    "profiles": "/v1/validators/profiles",
    "governance": "/v1/governance",
    "epoch_start": "/v1/epochs/{}/start",
    "weights": "/v1/epochs/{}/weights",
}
HEADERS = {"binary_batch": {"content-type": CONTENT_TYPE}, "binary_log_page": {"accept": CONTENT_TYPE}}


class LivenessError(Exception):
    """The cluster did not make progress that it owes within the timeout."""


@dataclass(eq=False)
class Endpoint:
    name: str
    api_url: str


async def wait_until(description: str, poll: Callable[[], Awaitable[T | None]], timeout_s: float) -> T:
    """Returns the first truthy result of `poll`."""
    deadline = time.monotonic() + timeout_s
    while not (result := await poll()):
        if time.monotonic() > deadline:
            raise LivenessError(f"timeout after {timeout_s:g} s waiting for {description}")
        await asyncio.sleep(POLL_INTERVAL_S)
    return result


class Client:
    def __init__(self, session: aiohttp.ClientSession, output: BinaryIO, chain_id: str) -> None:
        self.session, self.output, self.chain_id = session, output, chain_id
        self.foreign_exchanges: asyncio.Queue[Exchange] = asyncio.Queue()
        self.origin_time = time.monotonic()
        self.clock = Clock()
        self.body_indices: dict[bytes, int] = {}
        self.in_flight_counts: Counter[str] = Counter()
        # The highest values that any node has reported.
        self.log_size = 0
        self.epoch = 0

    def get_time(self) -> float:
        return time.monotonic() - self.origin_time

    def print_progress(self, message: str) -> None:
        print(f"{self.get_time():7.1f} s  epoch {self.epoch}  {message}", flush=True)

    async def send_request(
        self,
        node: Endpoint,
        route: str,
        argument: Any = "",
        expected_code: str | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> Exchange:
        is_post = route in SUBMIT_ROUTES + BATCH_ROUTES
        request_body = encode_batch(argument["transactions"]) if route == "binary_batch" else orjson.dumps(argument)
        exchange = Exchange(node.name, route, argument, expected_code, self.get_time())
        self.in_flight_counts[node.name] += 1
        try:
            async with self.session.request(
                "POST" if is_post else "GET",
                node.api_url + PATHS[route].format(argument),
                data=request_body if is_post else None,
                headers=HEADERS.get(route),
                timeout=aiohttp.ClientTimeout(total=timeout_s),
            ) as response:
                data = await response.read()
            exchange.status = response.status
            if response.content_type == CONTENT_TYPE:
                data = orjson.dumps(data.hex())
            exchange.headers = {
                name.lower().removeprefix("handoff-"): value
                for name, value in response.headers.items()
                if name.lower().startswith("handoff-")
            }
        except (aiohttp.ClientError, TimeoutError) as error:
            data = type(error).__name__.encode()
        finally:
            self.in_flight_counts[node.name] -= 1
        exchange.end_time = self.get_time()
        try:
            exchange.body = orjson.loads(data)
        except orjson.JSONDecodeError:
            exchange.body = data.decode(errors="replace")
        if exchange.status and exchange.headers.get("chain-id") != self.chain_id:
            self.foreign_exchanges.put_nowait(exchange)
        self.log_size = max(self.log_size, int(exchange.headers.get("log-size", 0)))
        self.epoch = max(self.epoch, int(exchange.headers.get("local-epoch", 0)))
        self.clock.advance_to(int(exchange.headers.get("timestamp-ms", 0)))
        self.write_exchange(exchange, compute_hash(data))
        return exchange

    async def watch_chain_id(self) -> None:
        """Raises at the first response that is not from a node of this chain."""
        exchange = await self.foreign_exchanges.get()
        actual = exchange.headers.get("chain-id")
        raise LivenessError(f"chain id: expected {self.chain_id}, actual {actual} in {exchange.describe()}")

    def write_exchange(self, exchange: Exchange, body_hash: bytes) -> None:
        if body_hash not in self.body_indices:
            self.body_indices[body_hash] = len(self.body_indices)
            self.output.write(orjson.dumps({"new_body": exchange.body}) + b"\n")
        self.output.write(orjson.dumps(replace(exchange, body=self.body_indices[body_hash])) + b"\n")

    async def download(self, node: Endpoint, path: str) -> bytes | None:
        """Returns the body of a 200 response, without recording an exchange."""
        try:
            timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
            async with self.session.get(node.api_url + path, timeout=timeout) as response:
                return await response.read() if response.status == 200 else None
        except (aiohttp.ClientError, TimeoutError):
            return None
