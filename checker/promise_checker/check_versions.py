"""Checks the protocol versions of the final chain, by docs/protocol/versions.md."""

from itertools import pairwise

from .record import Findings, Run

# A chain of an earlier release continues under this version.
BASE_PROTOCOL_VERSION = 5


def check_versions(run: Run, findings: Findings) -> None:
    findings.context = "genesis"
    if version := run.genesis["spec"].get("protocol_version"):
        findings.require_equal("VERSION", "protocol_version", version, run.epochs[0].get("protocol_version"))
    for old, new in pairwise(run.epochs):
        findings.context = f"epoch {new['epoch']}"
        old_version, new_version = (max(e.get("protocol_version", 0), BASE_PROTOCOL_VERSION) for e in (old, new))
        findings.require("VERSION", new_version - old_version in (0, 1), f"{new_version} follows {old_version}")
        selected_version = old.get("next_protocol_version") or old_version
        findings.require_equal("VERSION", "the version that the handoff selected", selected_version, new_version)
        if new_version > old_version:
            stakes = {member["account"]: int(member["stake"]) for member in new["validators"]}
            old_stake = sum(stakes[a] for a in stakes if run.upgrade_epochs.get(a, 0) >= new["epoch"])
            message = f"activated while {old_stake} of {sum(stakes.values())} stake ran the old program"
            findings.require("VERSION", 6 * old_stake <= sum(stakes.values()), message)
