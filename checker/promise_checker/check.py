"""Checks a record offline, and summarizes what it covered."""

import time
from collections import Counter, defaultdict

from .check_chain import check_chain
from .check_responses import ResponseChecker
from .check_routes import RouteChecker, list_tracked_accounts
from .check_versions import check_versions
from .encoding import Json
from .record import Exchange, Findings, Record, Run
from .replay import Replay
from .state_history import HistoryReplay

BARRIER_ROUTES = (
    "current_epoch",
    "account",
    "next_validators",
    "profiles",
    "governance",
    "past_balance",
    "balance_proof",
)


def check_faults(run: Run, exchanges: list[Exchange], findings: Findings) -> None:
    findings.context = "faults"
    effective_kinds = {fault.kind for fault in run.faults if fault.is_effective}
    findings.require_equal("FAULT", "kinds without effect", set(), set(run.planned_faults) - effective_kinds)
    for fault in run.faults:
        nodes, failure_count = set(fault.nodes), 0
        for exchange in exchanges:
            if not fault.down_time < exchange.start_time <= exchange.end_time < fault.up_time:
                continue
            findings.context = exchange
            if exchange.node in nodes:
                failure_count += exchange.status == 0
                findings.require("FAULT", exchange.status == 0, f"the node responded during {fault.kind}")
            elif not fault.has_quorum and exchange.route in BARRIER_ROUTES:
                findings.require("P5", exchange.status != 200, "a read succeeded while no quorum was running")
        findings.context = f"{fault.kind} at {fault.down_time:.3f} s"
        findings.require("FAULT", failure_count > 0, "no request to a faulted node failed")


def check_record(record: Record) -> tuple[Findings, Json]:
    start_time = time.monotonic()
    run, exchanges, findings = record.run, record.exchanges, Findings()
    for failure in run.liveness_failures:
        findings.require("LIVENESS", False, failure)
    check_faults(run, exchanges, findings)
    if not findings.require("LIVENESS", run.epochs, "the final chain could not be read"):
        return findings, {"seed": run.seed, "violations": findings.messages}

    account_queries = defaultdict(set)
    for exchange in exchanges:
        if exchange.route == "account" and exchange.status == 200:
            account_queries[exchange.body["log_size"]].add(exchange.argument)
    if run.has_all_routes:
        replay: Replay = HistoryReplay(run, findings, account_queries, list_tracked_accounts(exchanges))
    else:
        replay = Replay(run, findings, account_queries)
    replay.execute_log(record.iterate_entries())
    check_chain(run, replay, findings)
    check_versions(run, findings)
    responses = (RouteChecker if run.has_all_routes else ResponseChecker)(run, replay, findings)
    responses.check_all(exchanges)

    results = Counter(e.get_code() or ("ok" if e.status else "no_response") for e in exchanges)
    return findings, {
        "seed": run.seed,
        "handoff_count": len(run.handoffs),
        "log_entry_count": len(replay.leaf_hashes),
        "entries_during_handoffs": replay.handoff_entry_count,
        "stake_change_count": replay.stake_change_count,
        "request_count": len(exchanges),
        "acknowledged_transaction_count": len(responses.acknowledged_positions),
        "checkpoint_count": len(responses.checkpoint_messages),
        "responses": dict(results.most_common()),
        "successful_requests": dict(Counter(e.route for e in exchanges if 0 < e.status < 400).most_common()),
        "faults": dict(Counter(fault.kind for fault in run.faults if fault.is_effective)),
        "check_counts": dict(sorted(findings.check_counts.items())),
        "check_seconds": round(time.monotonic() - start_time, 1),
        "violation_counts": dict(findings.violation_counts),
        "violations": findings.messages,
    }
