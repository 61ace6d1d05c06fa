# Run with `promtool test rules`.
rule_files: [../alerts.yml]
evaluation_interval: 15s
tests:
  - name: A quarter of the stake goes missing, and then half
    interval: 1m
    input_series:
      - series: handoff_missing_stake_ratio
        values: 0 0.25x9 0.5x5
      - series: handoff_missing_validator_stake{account="aa",address="host:7400",reason="silent"}
        values: _ 1000x15
      - series: handoff_chain_stopped_seconds
        values: 0x10 60+60x5
    alert_rule_test:
      - { eval_time: 30s, alertname: HandoffMissingStake }
      - eval_time: 5m
        alertname: HandoffMissingStake
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: 25% of the stake is missing, and the chain stops at a third
              runbook: docs/operators/runbook.md#missing-validators
      - { eval_time: 10m, alertname: HandoffChainStopped }
      - eval_time: 11m
        alertname: HandoffChainStopped
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The chain has been stopped for 1m 0s
              runbook: docs/operators/runbook.md#the-chain-has-stopped
      - eval_time: 5m
        alertname: HandoffValidatorMissing
        exp_alerts:
          - exp_labels: { severity: warning, account: aa, address: "host:7400" }
            exp_annotations:
              summary: Validator aa at host:7400, with stake 1000, is missing
              runbook: docs/operators/runbook.md#missing-validators

  - name: Two nodes miss one of four validators, and later one of them loses another peer
    interval: 1m
    input_series:
      - { series: 'handoff_missing_stake_ratio{instance="a"}', values: 0.25x20 }
      - { series: 'handoff_missing_stake_ratio{instance="b"}', values: 0.25x20 }
      - {
          series: 'handoff_missing_validator_stake{instance="a",account="aa",address="host:7400",reason="silent"}',
          values: 1000x20,
        }
      - {
          series: 'handoff_missing_validator_stake{instance="b",account="aa",address="host:7400",reason="unreachable"}',
          values: 1000x20,
        }
      - { series: 'handoff_validators{instance="a"}', values: 4x20 }
      - { series: 'handoff_validators{instance="b"}', values: 4x20 }
      - { series: 'handoff_is_validator{instance="a"}', values: 1x20 }
      - { series: 'handoff_is_validator{instance="b"}', values: 1x20 }
      - { series: 'handoff_peers{instance="a"}', values: 2x20 }
      - { series: 'handoff_peers{instance="b"}', values: 2x10 1x9 }
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS)
        exp_samples:
          - { labels: '{alertname="HandoffMissingStake"}', value: 1 }
          - { labels: '{alertname="HandoffValidatorMissing"}', value: 1 }
      - eval_time: 20m
        expr: count by (instance, alertstate) (ALERTS{alertname="HandoffFewPeers"})
        exp_samples:
          - { labels: '{instance="b",alertstate="firing"}', value: 1 }

  - name: A late handoff names a validator
    interval: 1m
    input_series:
      - series: handoff_late_validator_stake{account="bb",address="host:7400",reason="unreachable"}
        values: 500x3
    alert_rule_test:
      - eval_time: 2m
        alertname: HandoffValidatorDelaysHandoff
        exp_alerts:
          - exp_labels: { severity: warning, account: bb, address: "host:7400" }
            exp_annotations:
              summary: The handoff waits for validator bb at host:7400, with stake 500
              runbook: docs/operators/runbook.md#late-handoff

  - name: A late handoff says whom to call
    interval: 1m
    input_series:
      - series: handoff_late_validator_stake{account="bb",address="host:7400",reason="unreachable",name="North",contact="ops@north.example"}
        values: 500x3
    alert_rule_test:
      - eval_time: 2m
        alertname: HandoffValidatorDelaysHandoff
        exp_alerts:
          - exp_labels:
              severity: warning
              account: bb
              address: "host:7400"
              name: North
              contact: ops@north.example
            exp_annotations:
              summary: The handoff waits for validator bb ("North") at host:7400, with stake 500; contact "ops@north.example"
              runbook: docs/operators/runbook.md#late-handoff

  - name: A node returns after its validator was suspended, and resumes
    interval: 1m
    input_series:
      - series: handoff_is_validator_suspended{instance="a"}
        values: 0 1 1 0 0
    alert_rule_test:
      - eval_time: 2m
        alertname: HandoffValidatorSuspended
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The node's validator is suspended until `handoff validator resume`
              runbook: docs/operators/validator.md#resuming-a-suspended-validator
      - { eval_time: 4m, alertname: HandoffValidatorSuspended }

  - name: A disk of 1 TB with 400 GB free loses 73 GB a day
    interval: 1m
    input_series:
      - series: handoff_disk_available_bytes
        values: 400000000000-50700000x300
      - series: handoff_disk_total_bytes
        values: 1000000000000x300
    alert_rule_test:
      - { eval_time: 4h, alertname: HandoffDiskLow }
      - eval_time: 4h
        alertname: HandoffDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The data directory's disk will be full within a week
              runbook: docs/operators/runbook.md#a-filling-disk

  - name: A remote signer is down, and later refuses a few requests and then many
    interval: 15s
    input_series:
      - series: handoff_signer_is_connected
        values: 0x4 1x40
      - series: handoff_signer_refusals_total
        values: 0x8 5x15 100+100x20
    alert_rule_test:
      - eval_time: 1m
        alertname: HandoffSignerDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The remote signer does not respond, so the validator does not vote
              runbook: docs/operators/runbook.md#a-remote-signer-fails
      - { eval_time: 2m, alertname: HandoffSignerDown }
      - { eval_time: 5m, alertname: HandoffSignerRefuses }
      - eval_time: 10m
        alertname: HandoffSignerRefuses
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The remote signer keeps refusing requests, as it does for a second or a compromised node
              runbook: docs/operators/runbook.md#a-remote-signer-fails

  - name: Counters that are scraped at the default interval of Prometheus
    interval: 1m
    input_series:
      - series: handoff_signer_refusals_total
        values: 0+400x10
      - series: handoff_conflicting_votes_total
        values: 0x4 1x5
    alert_rule_test:
      - eval_time: 8m
        alertname: HandoffSignerRefuses
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The remote signer keeps refusing requests, as it does for a second or a compromised node
              runbook: docs/operators/runbook.md#a-remote-signer-fails
      - { eval_time: 4m, alertname: HandoffConflictingVotes }
      - eval_time: 8m
        alertname: HandoffConflictingVotes
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: A validator has signed conflicting votes, and the node has the proof
              runbook: docs/operators/participation.md#conflicting-votes

  - name: A validator without a witness restarts after a power loss
    interval: 1m
    input_series:
      - { series: 'handoff_is_validator{instance="a"}', values: 1x20 }
      - { series: 'handoff_has_witness_error{instance="a"}', values: 1x20 }
      - { series: 'handoff_needs_confirmation{instance="a"}', values: 0x14 1x5 }
    alert_rule_test:
      - { eval_time: 5m, alertname: HandoffWitnessUnwritable }
      - { eval_time: 14m, alertname: HandoffConfirmationNeeded }
      - eval_time: 11m
        alertname: HandoffWitnessUnwritable
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The validator has no witness, so a restart of a stopped chain needs its operator
              runbook: docs/operators/restarts.md#witnesses
      - eval_time: 16m
        alertname: HandoffConfirmationNeeded
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The stopped chain waits for `handoff confirm-intact` on this node
              runbook: docs/operators/restarts.md#after-a-power-loss

  - name: A validator and an observer have no confirmed time
    interval: 1m
    input_series:
      - { series: 'handoff_is_validator{instance="a"}', values: 1x10 }
      - { series: 'handoff_is_validator{instance="b"}', values: 0x10 }
      - { series: 'handoff_is_current{instance="a"}', values: 1x10 }
      - { series: 'handoff_is_current{instance="b"}', values: 1x10 }
      - { series: 'handoff_is_clock_synchronized{instance="a"}', values: 0x10 }
      - { series: 'handoff_is_clock_synchronized{instance="b"}', values: 0x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: HandoffClockUnsynchronized }
      - eval_time: 6m
        alertname: HandoffClockUnsynchronized
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: No majority of the stake has confirmed this validator's time
              runbook: docs/operators/clocks.md

  - name: Memory grows toward its limit, and the address is unreachable
    interval: 1m
    input_series:
      - { series: 'handoff_resource_used{resource="cgroup_memory_bytes"}', values: 600+1x350 }
      - { series: 'handoff_resource_limit{resource="cgroup_memory_bytes"}', values: 1000x350 }
      - { series: 'handoff_resource_used{resource="threads"}', values: 80x350 }
      - { series: 'handoff_resource_limit{resource="threads"}', values: 100x350 }
      - { series: handoff_is_address_unreachable, values: 1x350 }
    alert_rule_test:
      - { eval_time: 2h, alertname: HandoffResourceLow }
      - eval_time: 2h
        alertname: HandoffResourceFilling
        exp_alerts:
          - exp_labels: { severity: warning, resource: cgroup_memory_bytes }
            exp_annotations:
              summary: cgroup_memory_bytes will reach its limit within a day
              runbook: docs/operators/runbook.md#a-scarce-resource
      - eval_time: 5h1m
        alertname: HandoffResourceLow
        exp_alerts:
          - exp_labels: { severity: critical, resource: cgroup_memory_bytes }
            exp_annotations:
              summary: 90.1% of the limit of cgroup_memory_bytes is in use
              runbook: docs/operators/runbook.md#a-scarce-resource
      - eval_time: 10m
        alertname: HandoffAddressUnreachable
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The validator's registered address does not lead to it
              runbook: docs/operators/runbook.md#an-unreachable-address

  - name: Somebody rotates the validator to other keys
    interval: 1m
    input_series:
      - { series: handoff_has_foreign_next_keys, values: 0 0 1 1 }
    alert_rule_test:
      - { eval_time: 1m, alertname: HandoffForeignKeys }
      - eval_time: 2m
        alertname: HandoffForeignKeys
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The validator is rotating to keys that its node lacks
              runbook: docs/operators/lost-keys.md#lost-or-stolen-operator-key

  - name: A standby takes over, and the replaced node stays down
    interval: 1m
    input_series:
      - { series: handoff_signer_lease_changes_total, values: 1x10 2x20 }
      - { series: handoff_signer_standby_nodes, values: 1x10 0x20 }
    alert_rule_test:
      - { eval_time: 9m, alertname: HandoffFailover }
      - eval_time: 12m
        alertname: HandoffFailover
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The signer has given its lease to another node
              runbook: docs/operators/validator.md#replace-a-validators-machine
      - { eval_time: 15m, alertname: HandoffStandbyMissing }
      - eval_time: 25m
        alertname: HandoffStandbyMissing
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The signer had a standby within the last day, and none follows the chain now
              runbook: docs/operators/remote-signer.md#standby-nodes

  - name: Half of the stake upgrades, then three quarters, and the version activates
    interval: 1m
    input_series:
      - { series: 'handoff_upgraded_stake_ratio{instance="a"}', values: 0x4 0.5x14 0.75x19 0x5 }
      - { series: 'handoff_needs_upgrade{instance="a"}', values: 0x4 1x34 0x5 }
      - { series: 'handoff_is_outdated{instance="a"}', values: 0x39 1x5 }
      - {
          series: 'handoff_outdated_validator_stake{instance="a",account="aa",address="host:7400"}',
          values: _x5 1000x34,
        }
    alert_rule_test:
      - { eval_time: 4m, alertname: HandoffUpgradeNeeded }
      - eval_time: 10m
        alertname: HandoffUpgradeNeeded
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: 50% of the stake has a protocol version that the node or its signer lacks, and it activates at 5/6
              runbook: docs/operators/upgrades.md#upgrade-a-running-chain
      - { eval_time: 19m, alertname: HandoffValidatorNotUpgraded }
      - eval_time: 35m
        alertname: HandoffValidatorNotUpgraded
        exp_alerts:
          - exp_labels: { severity: warning, account: aa, address: "host:7400" }
            exp_annotations:
              summary: Validator aa at host:7400, with stake 1000, has not upgraded
              runbook: docs/operators/upgrades.md#upgrade-a-running-chain
      - { eval_time: 39m, alertname: HandoffProgramOutdated }
      - eval_time: 41m
        alertname: HandoffProgramOutdated
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The chain has activated a protocol version that the node lacks, so it neither serves nor votes
              runbook: docs/operators/upgrades.md#upgrade-a-running-chain
