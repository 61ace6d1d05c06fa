# Prometheus alerting rules for nodes that are scraped as the job "handoff", and for their remote signers.
# An alert about the chain or one of its validators omits `instance`, so it fires once for all nodes.
groups:
  - name: handoff
    rules:
      - alert: HandoffNodeDown
        expr: up{job="handoff"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not respond
          runbook: docs/operators/runbook.md#a-node-is-not-ready
      - alert: HandoffNoCommits
        expr: handoff_commit_age_seconds > 15
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The node has committed nothing for {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#the-chain-has-stopped
      - alert: HandoffChainStopped
        expr: max without (instance) (handoff_chain_stopped_seconds) > 15
        labels: { severity: critical }
        annotations:
          summary: The chain has been stopped for {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#the-chain-has-stopped
      - alert: HandoffConfirmationNeeded
        expr: handoff_needs_confirmation == 1
        labels: { severity: critical }
        annotations:
          summary: The stopped chain waits for `handoff confirm-intact` on this node
          runbook: docs/operators/restarts.md#after-a-power-loss
      - alert: HandoffWitnessUnwritable
        expr: handoff_has_witness_error == 1 and handoff_is_validator == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The validator has no witness, so a restart of a stopped chain needs its operator
          runbook: docs/operators/restarts.md#witnesses
      - alert: HandoffMissingStake
        expr: max without (instance) (handoff_missing_stake_ratio) >= 1 / 6
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stake is missing, and the chain stops at a third"
          runbook: docs/operators/runbook.md#missing-validators
      - alert: HandoffValidatorMissing
        expr: max without (instance, reason) (handoff_missing_validator_stake)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Validator {{ $labels.account }}{{ with $labels.name }} ({{ printf "%q" . }}){{ end }} at {{ $labels.address }}, with stake {{ printf "%.0f" $value }}, is missing{{ with $labels.contact }}; contact {{ printf "%q" . }}{{ end }}
          runbook: docs/operators/runbook.md#missing-validators
      - alert: HandoffValidatorSuspended
        expr: handoff_is_validator_suspended == 1
        labels: { severity: warning }
        annotations:
          summary: The node's validator is suspended until `handoff validator resume`
          runbook: docs/operators/validator.md#resuming-a-suspended-validator
      - alert: HandoffDiskFilling
        expr: predict_linear(handoff_disk_available_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The data directory's disk will be full within a week
          runbook: docs/operators/runbook.md#a-filling-disk
      - alert: HandoffDiskLow
        expr: handoff_disk_available_bytes / handoff_disk_total_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the data directory's disk is free
          runbook: docs/operators/runbook.md#a-filling-disk
      - alert: HandoffResourceLow
        expr: handoff_resource_used / handoff_resource_limit >= 0.9
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the limit of {{ $labels.resource }} is in use"
          runbook: docs/operators/runbook.md#a-scarce-resource
      - alert: HandoffResourceFilling
        expr: predict_linear(handoff_resource_used[6h], 86400) > handoff_resource_limit and handoff_resource_used > handoff_resource_limit / 2
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.resource }} will reach its limit within a day"
          runbook: docs/operators/runbook.md#a-scarce-resource
      - alert: HandoffAddressUnreachable
        expr: handoff_is_address_unreachable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator's registered address does not lead to it
          runbook: docs/operators/runbook.md#an-unreachable-address
      - alert: HandoffForeignKeys
        expr: handoff_has_foreign_next_keys == 1
        labels: { severity: critical }
        annotations:
          summary: The validator is rotating to keys that its node lacks
          runbook: docs/operators/lost-keys.md#lost-or-stolen-operator-key
      - alert: HandoffPruningSuspended
        expr: handoff_is_pruning_suspended == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: An archive or a store does not confirm old entries, so the node keeps them and its disk fills
          runbook: docs/operators/retention.md
      - alert: HandoffStoreFailing
        expr: handoff_store_has_error == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Requests to the object store {{ $labels.store }} fail
          runbook: docs/operators/object-stores.md#damage
      - alert: HandoffStoreDamaged
        expr: handoff_store_damaged_entries > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The object store {{ $labels.store }} has missing or altered objects that no node has repaired
          runbook: docs/operators/object-stores.md#damage
      - alert: HandoffLogEntriesLost
        expr: handoff_lost_entries > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Neither the node nor its peers hold {{ $value }} log entries
          runbook: docs/operators/retention.md
      - alert: HandoffNodeNotCurrent
        expr: handoff_is_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node is behind, or its keys or disk are unusable
          runbook: docs/operators/runbook.md#a-node-is-not-ready
      - alert: HandoffSignerDown
        expr: handoff_signer_is_connected == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The remote signer does not respond, so the validator does not vote
          runbook: docs/operators/runbook.md#a-remote-signer-fails
      - alert: HandoffSignerRefuses
        expr: rate(handoff_signer_refusals_total[5m]) > 0.5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The remote signer keeps refusing requests, as it does for a second or a compromised node
          runbook: docs/operators/runbook.md#a-remote-signer-fails
      - alert: HandoffFailover
        expr: increase(handoff_signer_lease_changes_total[10m]) > 0 and max_over_time(handoff_signer_standby_nodes[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The signer has given its lease to another node
          runbook: docs/operators/validator.md#replace-a-validators-machine
      - alert: HandoffStandbyMissing
        expr: handoff_signer_standby_nodes == 0 and max_over_time(handoff_signer_standby_nodes[1d]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The signer had a standby within the last day, and none follows the chain now
          runbook: docs/operators/remote-signer.md#standby-nodes
      - alert: HandoffConflictingVotes
        expr: increase(handoff_conflicting_votes_total[2h]) > 0
        labels: { severity: critical }
        annotations:
          summary: A validator has signed conflicting votes, and the node has the proof
          runbook: docs/operators/participation.md#conflicting-votes
      - alert: HandoffClockFault
        expr: handoff_has_clock_fault == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The node's clock, the majority's clocks or chain time is far from network time
          runbook: docs/operators/clocks.md
      - alert: HandoffClockUnsynchronized
        expr: handoff_is_validator == 1 and handoff_is_current == 1 and handoff_is_clock_synchronized == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No majority of the stake has confirmed this validator's time
          runbook: docs/operators/clocks.md
      - alert: HandoffValidatorNotVoting
        expr: handoff_is_validator == 1 and handoff_is_recovered == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The validator has not finished its recovery
          runbook: docs/operators/restarts.md#lost-or-restored-disk
      - alert: HandoffLate
        expr: max without (instance) (handoff_delay_seconds) > 60
        labels: { severity: warning }
        annotations:
          summary: The handoff has been running for {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#late-handoff
      - alert: HandoffValidatorDelaysHandoff
        expr: max without (instance, reason) (handoff_late_validator_stake)
        for: 50s
        labels: { severity: warning }
        annotations:
          summary: The handoff waits for validator {{ $labels.account }}{{ with $labels.name }} ({{ printf "%q" . }}){{ end }} at {{ $labels.address }}, with stake {{ printf "%.0f" $value }}{{ with $labels.contact }}; contact {{ printf "%q" . }}{{ end }}
          runbook: docs/operators/runbook.md#late-handoff
      - alert: HandoffInvalidShares
        expr: handoff_dkg_has_invalid_shares == 1
        labels: { severity: critical }
        annotations:
          summary: The validator cannot use its key shares
          runbook: docs/operators/runbook.md#late-handoff
      - alert: HandoffNoCheckpoints
        expr: handoff_checkpoint_age_seconds > 120 and handoff_is_current == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: No checkpoint is being signed, so new transfers have no receipts
          runbook: docs/operators/runbook.md#late-handoff
      - alert: HandoffFewPeers
        # A validator that no node reaches fires HandoffValidatorMissing instead.
        expr: >
          handoff_peers + handoff_is_validator
          < ignoring (instance) group_left 0.8 * max without (instance) (handoff_peers + handoff_is_validator)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node reaches only {{ $value }} validators, itself included, and another node reaches more
          runbook: docs/operators/runbook.md#a-node-is-not-ready
      - alert: HandoffProgramOutdated
        expr: handoff_is_outdated == 1
        labels: { severity: critical }
        annotations:
          summary: The chain has activated a protocol version that the node lacks, so it neither serves nor votes
          runbook: docs/operators/upgrades.md#upgrade-a-running-chain
      - alert: HandoffUpgradeNeeded
        expr: handoff_upgraded_stake_ratio and handoff_needs_upgrade == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stake has a protocol version that the node or its signer lacks, and it activates at 5/6"
          runbook: docs/operators/upgrades.md#upgrade-a-running-chain
      - alert: HandoffValidatorNotUpgraded
        expr: max without (instance) (handoff_outdated_validator_stake and ignoring (account, address, name, contact) handoff_upgraded_stake_ratio > 2 / 3)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Validator {{ $labels.account }}{{ with $labels.name }} ({{ printf "%q" . }}){{ end }} at {{ $labels.address }}, with stake {{ printf "%.0f" $value }}, has not upgraded{{ with $labels.contact }}; contact {{ printf "%q" . }}{{ end }}
          runbook: docs/operators/upgrades.md#upgrade-a-running-chain
      - alert: HandoffTrustExpired
        expr: handoff_is_trust_expired == 1
        labels: { severity: critical }
        annotations:
          summary: The node needs --trusted-hash
          runbook: docs/operators/restarts.md#expired-trusting-period
      - alert: HandoffSlowCommits
        expr: histogram_quantile(0.99, rate(handoff_commit_latency_seconds_bucket[5m])) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The slowest 1% of transactions take {{ $value | humanizeDuration }}
      - alert: HandoffOverloaded
        expr: rate(handoff_submissions_total{result="overloaded"}[5m]) > 0 or ignoring (result) rate(handoff_http_overloaded_responses_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node refuses requests because it is at a limit
