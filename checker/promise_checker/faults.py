"""Applies one fault at a time to a devnet, and requires every node to recover before the next.

A fault on some nodes selects less than MAX_FAULTED_STAKE of the current, the frozen and the pending set.
It ends early if churn raises that fraction to 1/3.
"""

import asyncio
import os
import re
import shutil
import signal
from pathlib import Path
from random import Random

from .audit import wait_for_recovery
from .client import Client, LivenessError, wait_until
from .devnet import Devnet, Node, read_owner_key
from .encoding import Json
from .record import Fault, Run
from .workload import Workload

FAULT_KINDS = [
    "kill",
    "pause",
    "long_kill",
    "long_pause",
    "wipe",
    "rollback",
    "isolate",
    "restart_all_active",
    "restart_all_frozen",
    "restart_all_key_committed",
    "power_loss_all",
]
# With this kind, the devnet suspends a validator after two epochs.
SUSPENSION_KIND = "suspension"
# With this kind, some nodes keep only RETAINED_LOG_ENTRIES.
PRUNING_KIND = "pruning"
OPTIONAL_KINDS = [SUSPENSION_KIND, PRUNING_KIND]
RETAINED_LOG_ENTRIES = 5_000
SNAPSHOT_INTERVAL = 5_000
MAX_FAULTED_STAKE = 0.3
MAX_ATTEMPTS = 8
BLOCK_POLL_INTERVAL_S = 0.002
MAX_PROBED_NODES = 4
MAX_COPIED_NODES = 10
LONG_FAULT_HANDOFFS = 3
NEEDS_NONCE_EXIT_CODE = 5


def compute_stake_fraction(nodes: list[Node], sets: list[list[Json]]) -> float:
    accounts = {node.account for node in nodes}
    return max(
        sum(int(v["stake"]) for v in members if v["account"] in accounts) / sum(int(v["stake"]) for v in members)
        for members in sets
    )


class FaultInjector:
    def __init__(self, client: Client, run: Run, devnet: Devnet, workload: Workload, timeout_s: float) -> None:
        self.client, self.run, self.devnet, self.workload = client, run, devnet, workload
        self.timeout_s = timeout_s
        self.epoch_duration_s: float = run.genesis["spec"]["parameters"]["epoch_duration_ms"] / 1000
        self.random = Random(f"faults {run.seed}")

    async def apply_all(self, duration_s: float) -> None:
        """Applies every planned kind in a seeded order, and repeats until `duration_s` has passed."""
        deadline = self.client.get_time() + duration_s
        kinds, index = list(self.run.planned_faults), 0
        while index < len(kinds) or self.client.get_time() < deadline:
            if index % len(kinds) == 0:
                self.random.shuffle(kinds)
            await self.apply_until_effective(kinds[index % len(kinds)])
            index += 1

    async def apply_until_effective(self, kind: str) -> None:
        """Every attempt is recorded and checked, including one that missed its phase or its handoffs."""
        for _ in range(MAX_ATTEMPTS):
            await asyncio.sleep(self.random.uniform(0, min(self.epoch_duration_s / 2, 3)))
            fault = await self.apply_fault(kind)
            if fault is None:
                await self.wait_for_handoffs([], 1)
                continue
            self.run.faults.append(fault)
            self.client.print_progress(f"{kind} of {len(fault.nodes)} nodes ended: {fault.detail}")
            await wait_for_recovery(self.client, self.devnet.nodes, self.timeout_s)
            if fault.is_effective:
                return

    async def apply_fault(self, kind: str) -> Fault | None:
        """Returns None if no node fits the stake budget."""
        if kind == "isolate":
            return await self.isolate_node()
        if kind == "power_loss_all":
            return await self.remove_power()
        if kind.startswith("restart_all_"):
            return await self.restart_all(kind)
        nodes = await self.select_nodes()
        if not nodes:
            return None
        if kind == SUSPENSION_KIND:
            return await self.suspend_node(nodes[0])
        if kind == PRUNING_KIND:
            return await self.enable_pruning(nodes)
        if kind == "wipe":
            return await self.wipe_disks(nodes)
        if kind == "rollback":
            return await self.roll_back_disks(nodes[:MAX_COPIED_NODES])
        is_pause = kind.endswith("pause")
        fault = await self.stop_nodes(kind, nodes, signal.SIGSTOP if is_pause else signal.SIGKILL)
        expected_count = LONG_FAULT_HANDOFFS if kind.startswith("long_") else int(is_pause)
        count = await self.wait_for_handoffs(nodes, expected_count)
        fault.is_effective = count >= min(expected_count, 2)
        fault.detail = f"missed {count} handoffs"
        await (self.resume_nodes(fault, nodes) if is_pause else self.start_nodes(fault, nodes))
        return fault

    async def read_sets(self) -> list[list[Json]] | None:
        node = self.random.choice([node for node in self.devnet.nodes if not node.is_faulted])
        current, following = await asyncio.gather(
            *(self.client.send_request(node, route) for route in ("current_epoch", "next_validators"))
        )
        if current.status != 200 or following.status != 200:
            return None
        sets = current.body, following.body["frozen"], following.body["pending"]
        return [members["validators"] for members in sets if members]

    async def select_nodes(self) -> list[Node]:
        sets = await wait_until("the validator sets", self.read_sets, self.timeout_s)
        selected: list[Node] = []
        for node in self.random.sample(self.devnet.nodes, len(self.devnet.nodes)):
            is_member = compute_stake_fraction([node], sets) > 0
            if is_member and compute_stake_fraction([*selected, node], sets) < MAX_FAULTED_STAKE:
                selected.append(node)
        return selected

    async def wait_for_handoffs(self, stopped_nodes: list[Node], count: int) -> int:
        first_epoch = self.client.epoch

        async def is_done() -> bool:
            if self.client.epoch >= first_epoch + count:
                return True
            sets = await self.read_sets()
            return sets is not None and compute_stake_fraction(stopped_nodes, sets) >= 1 / 3

        description = f"{count} handoffs without {[node.name for node in stopped_nodes]}"
        await wait_until(description, is_done, self.timeout_s + count * self.epoch_duration_s)
        return self.client.epoch - first_epoch

    async def stop_nodes(self, kind: str, nodes: list[Node], number: signal.Signals) -> Fault:
        for node in nodes:
            node.is_faulted = True
            node.send_signal(number)
        await asyncio.gather(*(node.wait_until_stopped(number) for node in nodes))
        fault = Fault(kind, [node.name for node in nodes], self.client.get_time())
        await asyncio.gather(*(self.client.send_request(node, "status", timeout_s=0.3) for node in nodes))
        return fault

    async def resume_nodes(self, fault: Fault, nodes: list[Node]) -> None:
        # These requests wait in the socket buffers, and are the first input after SIGCONT.
        for node in nodes[:MAX_PROBED_NODES]:
            self.workload.probe_node(node)
        await asyncio.sleep(0.1)
        fault.up_time = self.client.get_time()
        for node in nodes:
            node.send_signal(signal.SIGCONT)
            node.is_faulted = False

    async def start_nodes(self, fault: Fault, nodes: list[Node], *arguments: str) -> None:
        fault.up_time = self.client.get_time()
        for node in nodes:
            node.start(*arguments)
            node.is_faulted = False
        await asyncio.gather(*map(self.probe_started_node, nodes[:MAX_PROBED_NODES]))

    async def probe_started_node(self, node: Node) -> Json:
        """Returns the first status of the node, or no fields if the devnet has removed it."""
        deadline = self.client.get_time() + self.timeout_s
        while not node.is_removed and self.client.get_time() < deadline:
            exchange = await self.client.send_request(node, "status")
            if exchange.status == 200:
                self.workload.probe_node(node)
                return dict(exchange.body)
            await asyncio.sleep(0.02)
        return {}

    async def suspend_node(self, node: Node) -> Fault:
        """Kills `node` until its validator has left every set, and then starts and resumes it."""
        fault = await self.stop_nodes(SUSPENSION_KIND, [node], signal.SIGKILL)

        async def is_done() -> bool:
            sets = await self.read_sets()
            return sets is not None and not 0 < compute_stake_fraction([node], sets) < 1 / 3

        await wait_until(f"the suspension of {node.name}", is_done, self.timeout_s + 4 * self.epoch_duration_s)
        await self.start_nodes(fault, [node])
        resumption = self.workload.sign(read_owner_key(node.owner_key_path), {"type": "resume"}, 20_000)
        peer = self.random.choice([other for other in self.devnet.nodes if other is not node])
        exchange = await self.client.send_request(peer, "submit", resumption)
        fault.is_effective = exchange.status == 200 and exchange.body["outcome"] == "success"
        fault.detail = f"resumption: {exchange.describe()}"
        return fault

    async def enable_pruning(self, nodes: list[Node]) -> Fault:
        """Restarts `nodes`, and waits until a node has pruned. Most nodes stay archives, for later wipes."""
        fault = await self.stop_nodes(PRUNING_KIND, nodes, signal.SIGKILL)
        settings = self.run.retained_log_entries = self.run.retained_log_entries or {}
        for node in nodes:
            pruning_count = sum(other.name in settings for other in self.devnet.nodes)
            if node.name not in settings and 2 * (pruning_count + 1) < len(self.devnet.nodes):
                path = node.data_directory.with_name("config.toml")
                # A node prunes only behind a snapshot.
                text = re.sub(r"snapshot_interval = \d+", f"snapshot_interval = {SNAPSHOT_INTERVAL}", path.read_text())
                path.write_text(f"retained_log_entries = {RETAINED_LOG_ENTRIES}\n{text}")
                settings[node.name] = RETAINED_LOG_ENTRIES
        await self.start_nodes(fault, nodes)

        async def is_done() -> bool:
            pruning_nodes = [node for node in self.devnet.nodes if node.name in settings]
            exchanges = await asyncio.gather(*(self.client.send_request(node, "status") for node in pruning_nodes))
            oldest_position = max((int(e.headers.get("oldest-position", 0)) for e in exchanges), default=0)
            fault.is_effective, fault.detail = oldest_position > 0, f"the oldest position is {oldest_position}"
            return fault.is_effective or not pruning_nodes

        await wait_until("a node to prune", is_done, self.timeout_s)
        return fault

    async def wipe_disks(self, nodes: list[Node]) -> Fault:
        fault = await self.stop_nodes("wipe", nodes, signal.SIGKILL)
        byte_count = 0
        for node in nodes:
            if node.data_directory.exists():
                byte_count += sum(list_file_sizes(node.data_directory).values())
                await asyncio.to_thread(shutil.rmtree, node.data_directory)
                node.data_directory.mkdir()
        fault.is_effective, fault.detail = byte_count > 0, f"deleted {byte_count} bytes"
        await self.start_nodes(fault, nodes)
        return fault

    async def roll_back_disks(self, nodes: list[Node]) -> Fault | None:
        backups = {node: node.data_directory.with_name("data-backup") for node in nodes}
        # A copy of a paused node's directory is crash-consistent.
        pause = await self.stop_nodes("backup", nodes, signal.SIGSTOP)
        for node in nodes:
            if node.data_directory.exists():
                await asyncio.to_thread(shutil.copytree, node.data_directory, backups[node], dirs_exist_ok=True)
        await self.resume_nodes(pause, nodes)
        self.run.faults.append(pause)
        backup_epoch = self.client.epoch
        await self.wait_for_handoffs([], self.random.randint(1, 2))
        sets = await wait_until("the validator sets", self.read_sets, self.timeout_s)
        nodes = [node for node in nodes if not node.is_removed and backups[node].exists()]
        while compute_stake_fraction(nodes, sets) >= MAX_FAULTED_STAKE:
            nodes.pop()
        fault = None
        if nodes:
            fault = await self.stop_nodes("rollback", nodes, signal.SIGKILL)
            for node in nodes:
                await asyncio.to_thread(shutil.rmtree, node.data_directory, ignore_errors=True)
                backups[node].rename(node.data_directory)
            arguments = self.random.choice([[], ["--restored"]])
            fault.is_effective = self.client.epoch > backup_epoch
            fault.detail = f"restored epoch {backup_epoch} in epoch {self.client.epoch}, arguments {arguments}"
            await self.start_nodes(fault, nodes, *arguments)
        for backup in backups.values():
            shutil.rmtree(backup, ignore_errors=True)
        return fault

    async def isolate_node(self) -> Fault | None:
        """Pauses every node but one, which must then refuse each read behind the barrier."""
        candidates = await self.select_nodes()
        if not candidates:
            return None
        others = [node for node in self.devnet.nodes if node is not candidates[0]]
        fault = await self.stop_nodes("isolate", others, signal.SIGSTOP)
        self.workload.probe_node(candidates[0])
        exchange = await self.client.send_request(candidates[0], "current_epoch")
        fault.has_quorum, fault.is_effective = False, exchange.status != 0
        fault.detail = exchange.describe()
        await self.resume_nodes(fault, others)
        return fault

    async def remove_power(self) -> Fault:
        """Kills every node and deletes its witnesses, as a reboot would. Unsynced writes survive."""
        nodes = list(self.devnet.nodes)
        genesis_hash = (await self.probe_started_node(nodes[0])).get("genesis_hash")
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        fault = await self.stop_nodes("power_loss_all", nodes, signal.SIGKILL)
        fault.has_quorum = False
        paths = list(Path(f"/dev/shm/handoff-{os.geteuid()}").glob(f"*.{genesis_hash}"))
        for path in paths:
            path.unlink()
        await self.start_nodes(fault, nodes)
        count = await self.confirm_nodes(nodes)
        fault.is_effective, fault.detail = count > 0, f"deleted {len(paths)} witnesses, confirmed {count} nodes"
        return fault

    async def confirm_nodes(self, nodes: list[Node]) -> int:
        """Runs `confirm-intact` on each of the intact `nodes` that has no witness, and returns their number."""

        async def confirm_node(node: Node) -> bool:
            if (await self.probe_started_node(node)).get("record_freshness") != "unknown":
                return False
            command = ["confirm-intact" if argument == "node" else argument for argument in node.command]
            process = await asyncio.create_subprocess_exec(
                *command, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
            )
            _, errors = await process.communicate()
            if process.returncode not in (0, NEEDS_NONCE_EXIT_CODE) and not node.is_removed:
                raise LivenessError(f"{command}: expected exit code 0, actual {process.returncode}: {errors!r}")
            return process.returncode == 0

        return sum(await asyncio.gather(*map(confirm_node, nodes)))

    async def wait_for_phase(self, node: Node, phase: str) -> int | None:
        """Long-polls the status. Returns the epoch, or None if `node` stops or skips `phase`."""
        query, last_epoch = "", self.client.epoch + 2
        deadline = self.client.get_time() + self.timeout_s + 2 * self.epoch_duration_s
        while self.client.epoch < last_epoch and self.client.get_time() < deadline:
            exchange = await self.client.send_request(node, "status", query)
            if exchange.status != 200:
                break
            if exchange.body["phase"] == phase:
                return int(exchange.body["local_epoch"])
            query = f"?changed_from={exchange.body['change_token']}&wait_ms=5000"
        return None

    async def wait_for_next_block(self, node: Node) -> None:
        first_height = None
        deadline = self.client.get_time() + self.timeout_s
        while self.client.get_time() < deadline:
            exchange = await self.client.send_request(node, "status")
            if exchange.status != 200 or first_height not in (None, exchange.body["height"]):
                return
            first_height = exchange.body["height"]
            await asyncio.sleep(BLOCK_POLL_INTERVAL_S)

    async def restart_all(self, kind: str) -> Fault | None:
        """Kills every node in a phase. One restarts alone, so its status shows the phase on its disk.

        A node writes a commit with its next vote. So the first attempt, which kills at once, usually finds the
        previous phase on the disk, and an attempt that follows such a miss kills one block later.
        """
        phase = kind.removeprefix("restart_all_")
        first = self.random.choice(self.devnet.nodes)
        epoch = await self.wait_for_phase(first, phase)
        if epoch is None or first.is_removed:
            return None
        if any(previous.kind == kind and not previous.is_effective for previous in self.run.faults[-1:]):
            await self.wait_for_next_block(first)
        others = [node for node in self.devnet.nodes if node is not first]
        self.random.shuffle(others)
        for node in (first, *others):
            node.send_signal(signal.SIGKILL)
        fault = await self.stop_nodes(kind, [first, *others], signal.SIGKILL)
        fault.nodes.remove(first.name)
        fault.has_quorum = False
        first.start()
        first.is_faulted = False
        status = await self.probe_started_node(first)
        await asyncio.sleep(self.random.uniform(0.2, 1.5))
        restored = status.get("local_epoch"), status.get("phase")
        fault.is_effective = restored == (epoch, phase)
        fault.detail = f"killed in {(epoch, phase)}, {first.name} restarted in {restored}"
        await self.start_nodes(fault, others)
        return fault


def list_file_sizes(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in directory.rglob("*") if path.is_file()}
