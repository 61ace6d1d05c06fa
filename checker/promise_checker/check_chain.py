"""Checks the final epochs, transcripts and handoffs against genesis and the replayed log."""

from .encoding import (
    Json,
    Statement,
    compute_balances_hash,
    compute_genesis_hash,
    compute_hash,
    compute_set_hash,
    compute_transcript_hash,
    decode_statement,
    decode_transcript,
)
from .proofs import verify_key_is_dealer_sum, verify_threshold_signature
from .record import Findings, Run
from .replay import Replay


def check_chain(run: Run, replay: Replay, findings: Findings) -> None:
    findings.context = "chain"
    numbers = list(range(len(run.epochs)))
    if not (
        findings.require_equal("P3", "epochs", numbers, [epoch["epoch"] for epoch in run.epochs])
        and findings.require_equal("P3", "handoffs", numbers[1:], [h["epoch"] for h in run.handoffs])
    ):
        return
    findings.require_equal("P1", "genesis transcript", run.genesis["transcript"], run.transcripts[0])
    balances_hash = run.genesis["spec"]["balances_hash"]
    findings.require_equal("SUPPLY", "balances_hash", balances_hash, compute_balances_hash(run.balances))
    previous_hash = compute_genesis_hash(run.genesis)
    for number, epoch in enumerate(run.epochs):
        findings.context = f"epoch {number}"
        check_epoch(epoch, replay, findings)
        transcript = bytes.fromhex(run.transcripts[number])
        check_transcript(epoch, transcript, replay.sets[max(number - 1, 0)], findings)
        if number > 0:
            handoff = run.handoffs[number - 1]
            check_handoff(handoff, run.epochs[number - 1], epoch, previous_hash, replay, findings)
            previous_hash = compute_hash(bytes.fromhex(handoff["message"]))


def check_epoch(epoch: Json, replay: Replay, findings: Findings) -> None:
    number, validators = epoch["epoch"], replay.sets[epoch["epoch"]]
    findings.require_equal("P4", "validators", validators, epoch["validators"])
    findings.require_equal("P4", "set hash", compute_set_hash(validators), epoch["validator_set_hash"])
    findings.require_equal("P3", "start_position", replay.start_positions[number], epoch["start_position"])
    if epoch["phase"] != "active":
        freeze_position = replay.freeze_positions[number]
        findings.require_equal("P4", "freeze_position", freeze_position, epoch["freeze_position"])
        duration_ms = epoch["freeze_timestamp_ms"] - epoch["start_timestamp_ms"]
        is_due = duration_ms >= replay.governance.get_parameters(number)["epoch_duration_ms"]
        is_due |= number in replay.governance.freeze_request_times_ms
        findings.require("P4", is_due, f"froze after only {duration_ms} ms")


def check_transcript(epoch: Json, data: bytes, outgoing: list[Json], findings: Findings) -> None:
    transcript = decode_transcript(data)
    transcript_hash = compute_transcript_hash(data).hex()
    findings.require_equal("P3", "transcript_hash", transcript_hash, epoch["transcript_hash"])
    findings.require_equal("P3", "group_key", transcript.group_key.hex(), epoch["group_key"])
    findings.require("P3", verify_key_is_dealer_sum(transcript), "the key is not the sum of its dealings")
    dealers = [v for index, v in enumerate(outgoing) if index in transcript.dealer_indices]
    findings.require_equal("P3", "distinct dealer count", len(transcript.dealer_indices), len(dealers))
    findings.require_equal("P3", "dealers", [v["account"] for v in dealers], sorted(epoch["dealers"]))
    stake, total_stake = (sum(int(v["stake"]) for v in members) for members in (dealers, outgoing))
    findings.require("P3", 2 * stake > total_stake, f"dealers have stake {stake} of {total_stake}")


def check_handoff(
    handoff: Json, old: Json, new: Json, previous_hash: bytes, replay: Replay, findings: Findings
) -> None:
    statement = decode_statement(bytes.fromhex(handoff["message"]))
    expected = Statement(
        tag=b"handoff/statement/v1",
        chain_id=replay.chain_id,
        epoch=new["epoch"],
        validator_set_hash=bytes.fromhex(new["validator_set_hash"]),
        group_key=bytes.fromhex(new["group_key"]),
        transcript_hash=bytes.fromhex(new["transcript_hash"]),
        log_size=statement.log_size,
        log_root=replay.tree.compute_root(statement.log_size) or b"",
        timestamp_ms=old["transcript_timestamp_ms"],
        previous_hash=previous_hash,
    )
    for name, expected_value, actual_value in zip(Statement._fields, expected, statement, strict=True):
        findings.require_equal("PROOF", f"statement {name}", expected_value, actual_value)
    findings.require("PROOF", is_signed_by_epoch(handoff, old, replay), "invalid handoff signature")
    positions = [old["freeze_position"], statement.log_size, new["start_position"]]
    timestamps = [old["freeze_timestamp_ms"], statement.timestamp_ms, new["start_timestamp_ms"]]
    for values in (positions, timestamps):
        findings.require("P3", values == sorted(values), f"freeze, transcript, switch out of order: {values}")
    findings.require_equal("P3", "start_timestamp_ms", old["end_timestamp_ms"], new["start_timestamp_ms"])


def is_signed_by_epoch(signed: Json, epoch: Json, replay: Replay) -> bool:
    message, signature = bytes.fromhex(signed["message"]), bytes.fromhex(signed["signature"])
    group_key = bytes.fromhex(epoch["group_key"])
    return verify_threshold_signature(replay.chain_id, epoch["epoch"], group_key, message, signature)
