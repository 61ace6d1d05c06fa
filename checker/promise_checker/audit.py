"""The end of a run: every node must be current and serve the history. Then the chain is downloaded."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import orjson

from .client import Client, Endpoint, LivenessError, wait_until
from .encoding import Json, compute_id
from .record import Run
from .workload import Workload

CONCURRENT_REQUEST_COUNT = 32
CONCURRENT_PAGE_COUNT = 8
PAGE_SIZE = 1_000
SAMPLES_PER_NODE = 10
MAX_AUDITED_ACCOUNTS = 2_000
MAX_AUDITED_TRANSACTIONS = 2_000


async def run_concurrently(operations: Iterable[Awaitable[Any]]) -> None:
    iterator = iter(operations)

    async def run_worker() -> None:
        for operation in iterator:
            await operation

    workers = [asyncio.create_task(run_worker()) for _ in range(CONCURRENT_REQUEST_COUNT)]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()


async def wait_for_recovery(
    client: Client, nodes: Sequence[Endpoint], timeout_s: float, needs_history: bool = False
) -> None:
    """Waits until each node has left `nodes`, or has recovered and passed a read barrier."""

    async def wait_for_node(node: Endpoint) -> None:
        status: Any = None

        async def is_recovered() -> bool:
            nonlocal status
            if node not in nodes:
                return True
            exchange = await client.send_request(node, "status")
            status = exchange.body
            if exchange.status != 200 or status["recovery"] != "recovered":
                return False
            if needs_history and (status["missing_entry_count"] or status["sync"]["missing_blob_count"]):
                return False
            return (await client.send_request(node, "current_epoch")).status == 200

        try:
            await wait_until(f"{node.name} to recover", is_recovered, timeout_s)
        except LivenessError as error:
            raise LivenessError(f"{error}; last status: {status}") from error

    await run_concurrently(map(wait_for_node, list(nodes)))


class Audit:
    def __init__(self, client: Client, run: Run, workload: Workload, timeout_s: float) -> None:
        self.client, self.run, self.workload, self.timeout_s = client, run, workload, timeout_s
        self.nodes, self.random = workload.nodes, workload.random

    async def read_until_served(self, route: str, argument: Any, node: Endpoint | None = None) -> Any:
        """Retries on `node` while it is listed, or on random nodes. Only `node` may respond with `pruned`."""

        async def read_once() -> Any:
            target = node if node and node in self.nodes else self.workload.select_node()
            exchange = await self.client.send_request(target, route, argument)
            if exchange.get_code() == "pruned" and target is not node:
                return None
            return exchange.body if 0 < exchange.status < 429 else None

        description = f"{route} {str(argument)[:200]} on {node.name if node else 'any node'}"
        return await wait_until(description, read_once, self.timeout_s)

    async def audit_nodes(self) -> None:
        workload, random = self.workload, self.random
        await wait_for_recovery(self.client, self.nodes, self.timeout_s, needs_history=True)
        await run_concurrently(self.read_until_served("submit", t) for t in workload.unresolved.values())
        reads: list[tuple[str, Any, Endpoint | None]] = []
        for node in self.nodes:
            reads += [("entry", 0, node), ("epoch", 0, node), ("handoffs", 1, node)]
            for transaction in random.choices(workload.transactions, k=SAMPLES_PER_NODE):
                reads.append(("submit", transaction, node))
                reads += [(r, random.randrange(self.client.log_size), node) for r in ("log_page", "receipt")]
                reads.append(("epoch", random.randint(0, self.client.epoch), node))
        for transaction in self.sample_items(workload.transactions, MAX_AUDITED_TRANSACTIONS):
            reads.append(("transaction", compute_id(workload.chain_id, transaction["body"]), None))
        owners = [validator["account"] for validator in self.run.genesis["spec"]["validators"]]
        accounts = self.sample_items(workload.genesis_accounts, MAX_AUDITED_ACCOUNTS)
        reads += [("account", account, None) for account in accounts + owners + workload.own_accounts]
        random.shuffle(reads)
        await run_concurrently(self.read_until_served(*read) for read in reads)
        # The last receipt's checkpoint authenticates every entry that was acknowledged.
        await self.read_until_served("receipt", self.client.log_size - 1)

    def sample_items(self, items: list[Any], max_count: int) -> list[Any]:
        return self.random.sample(items, min(len(items), max_count))

    async def download_json(self, path: str, is_complete: Callable[[Json], object] = bool) -> Json:
        async def download_once() -> Json | None:
            data = await self.client.download(self.workload.select_node(), path)
            return body if data and is_complete(body := orjson.loads(data)) else None

        return await wait_until(path, download_once, self.timeout_s)

    async def download_range(self, path: str, name: str, start: int, end: int) -> list[Json]:
        items: list[Json] = []
        while (index := start + len(items)) < end:
            query = f"{path}?from={index}&limit={end - index}"
            items += (await self.download_json(query, lambda page: page[name]))[name]
        return items

    async def download_chain(self, log_path: Path) -> None:
        """Must follow the last recorded exchange, so that the result covers every response."""
        current = await self.download_json("/v1/epoch")
        log_size = (await self.download_json(f"/v1/accounts/{'00' * 32}"))["log_size"]
        count = current["epoch"] + 1
        epochs = [await self.download_json(f"/v1/epochs/{number}") for number in range(count - 1)]
        for number in range(count):
            transcript = await self.download_json(f"/v1/epochs/{number}/transcript")
            self.run.transcripts.append(transcript["transcript"])
        self.run.handoffs = await self.download_range("/v1/handoffs", "handoffs", 1, count)
        starts = range(0, log_size, PAGE_SIZE)
        with log_path.open("wb") as output:
            for index in range(0, len(starts), CONCURRENT_PAGE_COUNT):
                pages = await asyncio.gather(
                    *(
                        self.download_range("/v1/log", "entries", start, min(start + PAGE_SIZE, log_size))
                        for start in starts[index : index + CONCURRENT_PAGE_COUNT]
                    )
                )
                output.writelines(orjson.dumps({"entries": entries}) + b"\n" for entries in pages)
        self.run.epochs = [*epochs, current]
