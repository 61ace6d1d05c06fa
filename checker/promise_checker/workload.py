"""Seeded writes and reads on all nodes, whether or not they are faulted.

Both are open loops with a fixed total rate. A node with MAX_IN_FLIGHT_PER_NODE requests gets no further
random reads, and at most MAX_TASKS operations run at once.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine, Sequence
from random import Random
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .client import Client, Endpoint
from .encoding import (
    Json,
    bind_signature,
    compute_chain_id,
    compute_genesis_hash,
    compute_id,
    format_id,
    get_account,
    sign_action,
)
from .governance import is_allowed_for_operator
from .record import Exchange, Run

MAX_IN_FLIGHT_PER_NODE = 32
MAX_TASKS = 600
OWN_ACCOUNT_COUNT = 8
WRITE_WEIGHTS = {"transfer": 59, "resubmit": 20, "batch": 5, "stake": 5, "invalid": 5, "vote": 2, "profile": 4}
REFERENCES = ["", "invoice 17", "é中\U0001f600", '<b>"\\\x00\n', "x" * 64]
INVALID_PATHS = {
    "/v1/log/abc": "invalid_request",
    "/v1/log/-1": "invalid_request",
    "/v1/log/18446744073709551616": "invalid_request",
    "/v1/log/18446744073709551615": "not_found",
    "/v1/receipts/18446744073709551615": "not_found",
    "/v1/epochs/18446744073709551615": "not_found",
    "/v1/epoch?unknown=1": "invalid_request",
    "/v1/accounts/00": "invalid_request",
    "/v1/transactions/zz": "invalid_request",
    "/v1/transactions": "method_not_allowed",
    "/v1/unknown": "unknown_route",
}


def is_final(exchange: Exchange) -> bool:
    return exchange.status == 200 or exchange.get_code() == "expired"


def is_transfer(transaction: Json) -> bool:
    return bool(transaction["body"]["action"]["type"] == "transfer")


class Workload:
    def __init__(
        self,
        client: Client,
        run: Run,
        nodes: Sequence[Endpoint],
        funded_key: Ed25519PrivateKey,
        list_validator_keys: Callable[[], list[Ed25519PrivateKey]],
    ) -> None:
        self.client, self.nodes, self.list_validator_keys = client, nodes, list_validator_keys
        self.random = Random(f"workload {run.seed}")
        # False while the nodes run 0.3.0, which cannot decode a vote.
        self.has_votes = True
        # It replaces the validators' operators, and the clients of earlier releases cannot decode its actions.
        self.has_operators = False
        # The key that this workload has last named for each owner. The chain may have another.
        self.operator_keys: dict[str, Ed25519PrivateKey] = {}
        self.has_all_routes = run.has_all_routes
        self.chain_id, self.genesis_hash = compute_chain_id(run.genesis), compute_genesis_hash(run.genesis)
        self.max_expiry_ms: int = run.genesis["spec"]["parameters"]["max_expiry_ms"]
        seeds = [self.random.randbytes(32) for _ in range(OWN_ACCOUNT_COUNT)]
        self.keys = [funded_key, *map(Ed25519PrivateKey.from_private_bytes, seeds)]
        self.own_accounts = [get_account(key) for key in self.keys]
        self.genesis_accounts = list(run.balances)
        self.transactions: list[Json] = []
        self.last_acknowledged: Json | None = None
        self.unresolved: dict[str, Json] = {}
        self.tasks: set[asyncio.Task[Any]] = set()

    def spawn(self, operation: Coroutine[Any, Any, Any]) -> None:
        task = asyncio.create_task(operation)
        self.tasks.add(task)
        # A task that raised stays in the set, so that `drain` propagates its exception.
        task.add_done_callback(lambda t: None if t.cancelled() or t.exception() else self.tasks.discard(t))

    async def drain(self) -> None:
        while self.tasks:
            tasks = set(self.tasks)
            await asyncio.gather(*tasks)
            self.tasks -= tasks

    async def generate(self, operation: Callable[[], Coroutine[Any, Any, None]], rate: float) -> None:
        due_time = time.monotonic()
        while True:
            due_time = max(due_time, time.monotonic() - 0.1) + self.random.expovariate(rate)
            await asyncio.sleep(max(0, due_time - time.monotonic()))
            if len(self.tasks) < MAX_TASKS:
                self.spawn(operation())

    def select_node(self) -> Endpoint:
        return self.random.choice(self.nodes)

    def sign(self, key: Ed25519PrivateKey, action: Json, lifetime_ms: int | None = None) -> Json:
        if lifetime_ms is None:
            lifetime_ms = self.random.choices(
                [20_000, self.random.randint(-100, 300), 3_000, self.max_expiry_ms - 2_000], [6, 2, 1, 1]
            )[0]
        nonce = self.random.getrandbits(64)
        transaction = sign_action(self.chain_id, key, action, nonce, self.client.clock.get_time_ms() + lifetime_ms)
        if self.has_all_routes and self.random.random() < 0.5:
            return bind_signature(self.chain_id, self.genesis_hash, key, transaction["body"])
        return transaction

    def sign_transfer(self, lifetime_ms: int | None = None) -> Json:
        action = {
            "type": "transfer",
            "recipient": self.random.choice(self.own_accounts),
            "amount": str(self.random.randint(1, 1_000) if self.random.random() < 0.98 else 2**128 - 1),
            "reference": self.random.choice(REFERENCES),
        }
        return self.sign(self.random.choice(self.keys), action, lifetime_ms)

    async def submit(self, node: Endpoint, transaction: Json) -> bool:
        """Returns whether the response is final."""
        transaction_id = compute_id(self.chain_id, transaction["body"])
        self.unresolved[transaction_id] = transaction
        exchange = await self.client.send_request(node, "submit", transaction)
        if exchange.status == 200:
            self.last_acknowledged = transaction
        if is_final(exchange):
            self.unresolved.pop(transaction_id, None)
        return is_final(exchange)

    async def submit_new(self, node: Endpoint, transaction: Json) -> None:
        self.transactions.append(transaction)
        if self.has_all_routes and self.random.random() < 0.2:
            self.unresolved[compute_id(self.chain_id, transaction["body"])] = transaction
            await self.client.send_request(node, "submit_without_wait", transaction)
        if self.random.random() < 0.2:
            self.spawn(self.submit(self.select_node(), transaction))
        if await self.submit(node, transaction) or await self.submit(self.select_node(), transaction):
            transaction_id = compute_id(self.chain_id, transaction["body"])
            await self.client.send_request(self.select_node(), "transaction", transaction_id)

    async def write_once(self) -> None:
        kind = self.random.choices(list(WRITE_WEIGHTS), list(WRITE_WEIGHTS.values()))[0]
        node = self.select_node()
        if kind == "resubmit" and self.transactions:
            await self.submit(node, self.random.choice(self.transactions))
        elif kind == "batch":
            batch = [self.sign_transfer() for _ in range(3)]
            self.transactions += batch
            if self.has_all_routes and self.random.random() < 0.7:
                old_transfers = [t for t in [self.random.choice(self.transactions)] if is_transfer(t)]
                await self.client.send_request(node, "binary_batch", {"transactions": batch * 2 + old_transfers})
            else:
                await self.client.send_request(node, "batch", {"transactions": [*batch, batch[0]]})
        elif kind == "stake":
            await self.change_stake(node)
        elif kind == "vote" and self.has_votes:
            await self.cast_vote(node)
        elif kind == "profile" and self.has_operators:
            await self.change_profiles(node)
        elif kind == "invalid":
            await self.send_invalid_request(node)
        else:
            await self.submit_new(node, self.sign_transfer())

    async def change_stake(self, node: Endpoint) -> None:
        """Changes a stake by at most 1%, which leaves the budget of running faults intact."""
        key = self.random.choice([*self.list_validator_keys(), self.keys[-1]])
        exchange = await self.client.send_request(node, "account", get_account(key))
        if exchange.status == 200:
            stake = int(exchange.body["bonded_stake"]) * self.random.randint(9_900, 10_100) // 10_000
            stake = 0 if self.random.random() < 0.1 else stake
            transaction = self.sign(key, {"type": "set_stake", "stake": str(stake)}, 2_000)
            await self.submit_new(self.select_node(), transaction)

    async def cast_vote(self, node: Endpoint) -> None:
        """Votes only for what changes no set, which leaves the budget of running faults intact."""
        proposal = self.random.choice(
            [
                {"type": "admit", "account": self.own_accounts[1], "stake": "1"},
                {"type": "set_parameters", "changes": {"checkpoint_interval_ms": 900}},
                {"type": "drop", "epoch": self.client.epoch + 1, "accounts": [self.own_accounts[1]]},
                {"type": "freeze_now", "epoch": self.client.epoch},
            ]
        )
        action = {"type": self.random.choices(["vote", "retract_vote"], [9, 1])[0], "proposal": proposal}
        keys = [*self.list_validator_keys(), self.keys[-1]]
        for key in self.random.sample(keys, self.random.randint(1, min(len(keys), 8))):
            self.spawn(self.submit_new(node, self.sign_as_validator(key, action)))

    async def vote_for_fee(self, fee: int) -> bool:
        """Returns whether `fee` is in effect. Otherwise every owner votes for it, unless it is scheduled."""
        exchange = await self.client.send_request(self.select_node(), "governance")
        if exchange.status != 200:
            return False
        schedule = [exchange.body, *exchange.body["scheduled_parameters"]]
        fees = [int(item["parameters"].get("transaction_fee", 0)) for item in schedule]
        if fee not in fees:
            action = {"type": "vote", "proposal": {"type": "set_parameters", "changes": {"transaction_fee": str(fee)}}}
            votes = [self.sign(key, action, 20_000) for key in self.list_validator_keys()]
            await asyncio.gather(*(self.submit_new(self.select_node(), vote) for vote in votes))
        return fees[0] == fee

    def sign_as_validator(self, owner_key: Ed25519PrivateKey, action: Json) -> Json:
        """Signs half of the actions that an operator may send with the last operator key of `owner_key`."""
        owner = get_account(owner_key)
        if owner in self.operator_keys and is_allowed_for_operator(action) and self.random.random() < 0.5:
            return self.sign(self.operator_keys[owner], {"type": "operate", "account": owner, "action": action}, 2_000)
        return self.sign(owner_key, action, 2_000)

    async def change_profiles(self, node: Endpoint) -> None:
        """Sets metadata, revokes operators, and names operators with or without an account."""
        keys = [*self.list_validator_keys(), self.keys[-1]]
        for key in self.random.sample(keys, min(len(keys), 8)):
            owner, kind = get_account(key), self.random.choices(["metadata", "replace", "revoke"], [6, 1, 1])[0]
            action: Json = {"type": "set_metadata", "name": self.random.choice(REFERENCES[:3]), "contact": '<b>"\\'}
            if kind == "replace" or owner not in self.operator_keys:
                new_key = Ed25519PrivateKey.from_private_bytes(self.random.randbytes(32))
                self.operator_keys[owner] = self.random.choice([new_key, *self.keys[1:3]])
                action = {"type": "set_operator", "operator": get_account(self.operator_keys[owner])}
            elif kind == "revoke":
                action = {"type": "set_operator", "operator": None}
            self.spawn(self.submit_new(node, self.sign_as_validator(key, action)))

    async def send_invalid_request(self, node: Endpoint) -> None:
        kind = self.random.choice(["path", "path", "signature", "expiry"])
        if kind == "path":
            await self.client.send_request(node, "raw", *self.random.choice(list(INVALID_PATHS.items())))
        elif kind == "signature":
            transaction = self.sign_transfer(20_000) | {"signature": self.sign_transfer()["signature"]}
            await self.client.send_request(node, "submit", transaction, "invalid_transaction")
        else:
            transaction = self.sign_transfer(self.max_expiry_ms + 86_400_000)
            await self.client.send_request(node, "submit", transaction, "expiry_too_far")

    def list_reads(self) -> list[tuple[str, Any]]:
        """Returns reads of the newest items, where a stale node is wrong, and of random old ones."""
        random, log_size, epoch = self.random, self.client.log_size, self.client.epoch
        reads: list[tuple[str, Any]] = [(route, "") for route in ("current_epoch", "next_validators")]
        reads += [("account", random.choice(self.own_accounts)), ("checkpoint", ""), ("status", "")]
        reads.append(("account", random.choice(self.genesis_accounts)))
        for route in ("entry", "receipt", "log_page"):
            reads += [(route, max(log_size + random.randint(-2, 0), 0)), (route, random.randint(0, log_size))]
        for route in ("epoch", "handoffs"):
            reads += [(route, max(epoch, 1)), (route, random.randint(1, epoch + 1))]
        if self.last_acknowledged:
            for transaction in (self.last_acknowledged, random.choice(self.transactions)):
                reads.append(("transaction", compute_id(self.chain_id, transaction["body"])))
        if self.has_all_routes and log_size > 1:
            reads += self.list_further_reads()
        expires_at_ms = self.client.clock.get_time_ms() + random.randint(-5_000, 1_000)
        return [*reads, ("transaction", format_id(expires_at_ms, random.randbytes(32)))]

    def list_further_reads(self) -> list[tuple[str, Any]]:
        random, log_size = self.random, self.client.log_size
        # The last own account sends stake changes, across which a node reports no past balance.
        account = random.choice(self.own_accounts[:-1])
        any_account = random.choice([account, account, *self.operator_keys])
        reads: list[tuple[str, Any]] = [("profiles", ""), ("governance", ""), ("balance_proof", [any_account])]
        reads += [(route, random.randint(0, self.client.epoch + 1)) for route in ("epoch_start", "weights")]
        for position in (log_size - 1, random.randrange(log_size)):
            reads += [(route, position) for route in ("binary_log_page", "proved_page", "status_at")]
            reads += [(route, [any_account, position]) for route in ("account_entries", "account_proved_page")]
            reads += [("past_balance", [account, position]), ("balance_proof_at", [any_account, position])]
        return [*reads, ("consistency_proof", [random.randrange(1, log_size), log_size, log_size - 1])]

    async def read_once(self) -> None:
        node = self.select_node()
        if self.client.in_flight_counts[node.name] < MAX_IN_FLIGHT_PER_NODE:
            await self.client.send_request(node, *self.random.choice(self.list_reads()))

    def probe_node(self, node: Endpoint) -> None:
        """Sends every kind of request at once, to a node that is about to resume or has just started."""
        for route, argument in self.list_reads():
            self.spawn(self.client.send_request(node, route, argument))
        self.spawn(self.submit_new(node, self.sign_transfer(self.max_expiry_ms - 2_000)))
        if self.last_acknowledged:
            self.spawn(self.submit(node, self.last_acknowledged))
            self.spawn(self.submit(node, self.random.choice(self.transactions)))
