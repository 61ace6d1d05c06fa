"""Kills every node of an old release's devnet under load, and starts the new program on the same files.

The devnet process stays, so its load and its churn are old clients of the new nodes.
"""

import asyncio
import shutil
import signal
from pathlib import Path

import orjson

from .audit import wait_for_recovery
from .client import LivenessError, wait_until
from .devnet import Node
from .encoding import Json
from .faults import MAX_ATTEMPTS, FaultInjector
from .record import Fault

UPGRADE_POINTS = ["active", "frozen", "key_committed", "switch", "lagging"]
ROLLING_POINT = "rolling"
MAX_KILL_DELAY_S = 0.12
HANDOFF_COUNT = 2
# `run_command` appends the URLs of the running nodes to it.
NODE_OPTION = "--node"
UNAVAILABLE_EXIT_CODE = 4
FORCED_SPLIT_PROBABILITY = 0.6


def install_program(source: Path, directory: Path) -> Path:
    """Atomically replaces the program that the devnet in `directory` starts nodes with."""
    return Path(shutil.copy(source, directory / "handoff.new")).replace(directory / "handoff")


class Upgrade:
    def __init__(self, injector: FaultInjector, old_binary: Path, new_binary: Path, old_verifier: Path | None) -> None:
        self.injector, self.client, self.devnet = injector, injector.client, injector.devnet
        self.old_binary, self.new_binary, self.old_verifier = old_binary, new_binary, old_verifier
        self.directory = self.devnet.directory.parent
        self.genesis_option = f"--genesis={self.devnet.directory / 'genesis.json'}"
        self.state_option = f"--state={self.directory / 'light-client.json'}"

    async def apply(self, point: str) -> None:
        if point == ROLLING_POINT:
            return await self.apply_rolling()
        await self.injector.wait_for_handoffs([], 1)
        old_entry = await self.use_old_wallet("before.json")
        # An attempt that misses `point`, or at which an operator must not upgrade, restarts the old program.
        for _ in range(2 * MAX_ATTEMPTS):
            fault = await self.kill_nodes(point)
            if fault.is_effective:
                install_program(self.new_binary, self.directory)
            await self.injector.start_nodes(fault, [node for node in self.devnet.nodes if node.is_killed])
            self.injector.run.faults.append(fault)
            if fault.is_effective:
                await self.restart_old_joiners()
                # An old release writes no witnesses.
                await self.injector.confirm_nodes(list(self.devnet.nodes))
            await wait_for_recovery(self.client, self.devnet.nodes, self.injector.timeout_s)
            duration_s = self.client.get_time() - fault.up_time
            self.client.print_progress(f"{fault.kind}: {fault.detail}; recovered in {duration_s:.1f} s")
            if fault.is_effective:
                self.injector.workload.has_votes = True
                await self.injector.wait_for_handoffs([], HANDOFF_COUNT)
                await self.check_old_clients(old_entry)
                return
        raise LivenessError(f"no kill in {2 * MAX_ATTEMPTS} attempts left the data directories at {point}")

    async def apply_rolling(self) -> None:
        """Restarts one node with the new program in each epoch, and waits for the next protocol version."""
        injector = self.injector
        await injector.wait_for_handoffs([], 1)
        old_version = await wait_until("the protocol version", self.read_version, injector.timeout_s)
        old_nodes = injector.random.sample(self.devnet.nodes, len(self.devnet.nodes))
        install_program(self.new_binary, self.directory)
        # The devnet may have started a node with the old program, and not listed it yet.
        await injector.wait_for_handoffs([], 1)
        for node in old_nodes + [node for node in self.devnet.nodes if node not in old_nodes]:
            if node.is_removed:
                continue
            if node in old_nodes:
                injector.run.upgrade_epochs[node.account] = self.client.epoch
            fault = await injector.stop_nodes(ROLLING_POINT, [node], signal.SIGKILL)
            await injector.start_nodes(fault, [node])
            injector.run.faults.append(fault)
            await wait_for_recovery(self.client, [node], injector.timeout_s)
            await injector.wait_for_handoffs([], 1)
            self.client.print_progress(f"upgraded {node.name}, protocol version {await self.read_version()}")

        async def is_activated() -> bool:
            return await self.read_version() > old_version

        await wait_until(f"protocol version {old_version + 1}", is_activated, injector.timeout_s)
        injector.workload.has_votes = True

    async def read_version(self) -> int:
        """Returns 0 if the node does not respond."""
        exchange = await self.client.send_request(self.injector.workload.select_node(), "current_epoch")
        return int(exchange.body["protocol_version"]) if exchange.status == 200 else 0

    async def kill_nodes(self, point: str) -> Fault:
        injector, random = self.injector, self.injector.random
        minority = await injector.select_nodes()
        if point == "lagging":
            await injector.stop_nodes(point, minority, signal.SIGKILL)
            await injector.wait_for_handoffs(minority, HANDOFF_COUNT)
        observer = random.choice([node for node in self.devnet.nodes if node not in minority])
        if point in ("active", "lagging"):
            await asyncio.sleep(random.uniform(0, injector.epoch_duration_s))
        else:
            await injector.wait_for_phase(observer, "frozen" if point == "frozen" else "key_committed")
            if point == "switch":
                # The nodes store the switch within milliseconds of each other, so some attempts force a split.
                for node in minority if random.random() < FORCED_SPLIT_PROBABILITY else ():
                    node.send_signal(signal.SIGKILL)
                await injector.wait_for_phase(observer, "active")
            await asyncio.sleep(random.choice([0, random.uniform(0, MAX_KILL_DELAY_S)]))
        nodes = list(self.devnet.nodes)
        await injector.stop_nodes(point, nodes, signal.SIGKILL)
        states = [state for node in nodes if (state := await self.read_stored_state(node))]
        # Each node responds while its state is read, so the recorded outage begins here.
        fault = await injector.stop_nodes(f"upgrade_{point}", nodes, signal.SIGKILL)
        fault.has_quorum = False
        epochs = {epoch for _, epoch, _ in states}
        fault.is_effective = {
            "switch": any(epoch < self.client.epoch and phase != "active" for _, epoch, phase in states),
            "lagging": len(epochs) > 1,
        }.get(point, max(states)[2] == point)
        fault.detail = f"stored (height, epoch, phase) {sorted(set(states))}"
        if fault.is_effective and any(await asyncio.gather(*map(self.has_pending_owner_change, nodes))):
            fault.is_effective = False
            fault.detail += "; the precondition owner_change is unmet"
        if not fault.is_effective:
            fault.kind = "restart_old"
        return fault

    async def has_pending_owner_change(self, node: Node) -> bool:
        """On 0.4.0, a joiner that lowers its stake or leaves before its first epoch looks like a new owner."""
        config_option = f"--config={node.command[node.command.index('--config') + 1]}"
        process = await asyncio.create_subprocess_exec(
            self.new_binary,
            *("upgrade", "check", config_option),
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        _, errors = await process.communicate()
        return b"\nowner_change: " in errors

    async def read_stored_state(self, node: Node) -> tuple[int, int, str] | None:
        """Runs the old program alone on a copy of the node's data. Returns None for a node without any."""
        backup = node.data_directory.with_name("data-backup")
        if node.is_removed or not node.data_directory.exists():
            return None
        shutil.copytree(node.data_directory, backup)
        node.start()
        data, deadline = None, self.client.get_time() + self.injector.timeout_s
        while not (data or node.is_removed or self.client.get_time() > deadline):
            await asyncio.sleep(0.02)
            data = await self.client.download(node, "/v1/status")
        node.is_killed = True
        node.stop_own_process()
        if node.is_removed or not data:
            return None
        shutil.rmtree(node.data_directory)
        backup.rename(node.data_directory)
        status = orjson.loads(data)
        return status["height"], status["local_epoch"], status["phase"]

    async def restart_old_joiners(self) -> None:
        """The devnet may have started a node between the kill and the replacement of the program."""
        await asyncio.sleep(0.5)
        for node in [node for node in self.devnet.nodes if node.process is None]:
            node.send_signal(signal.SIGKILL)
            await node.wait_until_stopped(signal.SIGKILL)
            node.start()

    async def run_command(self, *command: str | Path) -> Json:
        """Repeats a command that found a node unavailable only if churn removed a node meanwhile."""
        while True:
            nodes = list(self.devnet.nodes)
            node_option = f"{NODE_OPTION}={','.join(node.api_url for node in nodes)}"
            arguments = [node_option if argument == NODE_OPTION else argument for argument in command]
            process = await asyncio.create_subprocess_exec(
                *arguments, "--json", stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
            )
            output, errors = await process.communicate()
            if process.returncode == 0:
                return dict(orjson.loads(output))
            await asyncio.sleep(1)
            if process.returncode != UNAVAILABLE_EXIT_CODE or not any(node.is_removed for node in nodes):
                raise LivenessError(f"{arguments}: expected exit code 0, actual {process.returncode}: {errors!r}")

    async def use_old_wallet(self, receipt_name: str) -> Json:
        """Commits a transfer, saves its receipt and updates the light-client state, all with the old program."""
        old, key_option = self.old_binary, f"--owner-key={self.devnet.directory / 'owner.key'}"
        recipient_option = f"--recipient={self.devnet.nodes[0].account}"
        entry = await self.run_command(old, "transfer", recipient_option, "--amount=1", key_option, NODE_OPTION)
        output_option = f"--output={self.directory / receipt_name}"
        await self.run_command(old, "receipt", str(entry["position"]), output_option, NODE_OPTION)
        await self.run_command(old, "light-client", "--once", self.state_option, self.genesis_option, NODE_OPTION)
        return entry

    async def check_old_clients(self, entry: Json) -> None:
        # The old and the new program each continue from the state that the old one saved.
        state_copy = shutil.copy(self.directory / "light-client.json", self.directory / "light-client-copy.json")
        await self.use_old_wallet("after.json")
        commands = [
            (self.new_binary, "light-client", "--once", f"--state={state_copy}", NODE_OPTION),
            (self.old_binary, "audit", self.genesis_option, NODE_OPTION),
            (self.new_binary, "audit", self.genesis_option, NODE_OPTION),
            (self.old_binary, "epoch", NODE_OPTION),
            (self.new_binary, "verify", self.genesis_option, str(self.directory / "before.json")),
            (self.old_binary, "verify", self.genesis_option, str(self.directory / "after.json")),
        ]
        await asyncio.gather(*(self.run_command(*command) for command in commands))
        if self.old_verifier:
            # The tool verifies every handoff since genesis and the receipt, in TypeScript and in the contract.
            api_options = [f"--api={node.api_url}" for node in self.devnet.nodes]
            report = await self.run_command(
                "node", str(self.old_verifier), self.genesis_option, f"--position={entry['position']}", *api_options
            )
            if (actual := report["entry"]["id"]) != entry["id"]:
                raise LivenessError(f"id at position {entry['position']}: expected {entry['id']}, actual {actual}")
        self.client.print_progress("the old clients work with the new nodes")
