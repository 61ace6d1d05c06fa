//! `light_client.json`: named proofs, and scenarios that apply them to the genesis state.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use handoff_api::{CheckpointInfo, Handoff, ReceiptInfo};
use handoff_types::*;
use handoff_verifier::{MAX_CLOCK_DRIFT_MS, TrustedState, VerifyError};
use serde::{Deserialize, Serialize};

use crate::chain::{CREATED_AT_MS, Chain, EPOCH_MS, create_transfer, prove_inclusion};
use crate::forgery::{add_cofactor_point, encode_infinity, forge_signature, join_points};
use crate::read_vectors;

/// After every valid proof, and within the first trusting period.
const DEFAULT_NOW_MS: u64 = CREATED_AT_MS + 4 * EPOCH_MS;

#[derive(Serialize, Deserialize)]
pub struct LightClientVectors {
    initial_state: TrustedState,
    handoffs: BTreeMap<String, Handoff>,
    checkpoints: BTreeMap<String, CheckpointInfo>,
    receipts: BTreeMap<String, ReceiptInfo>,
    scenarios: Vec<Scenario>,
}

#[derive(Serialize, Deserialize)]
struct Scenario {
    reason: String,
    steps: Vec<Step>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Input {
    Handoffs(Vec<String>),
    Checkpoint(String),
    Receipt(String),
}

#[derive(Serialize, Deserialize)]
struct Step {
    #[serde(flatten)]
    input: Input,
    now_ms: u64,
    error: Option<String>,
    /// The state after the step.
    state: StateSummary,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct StateSummary {
    current_epoch: Epoch,
    latest_epoch: Epoch,
    trusted_at_ms: u64,
}

impl Step {
    fn new(input: Input) -> Self {
        Self { input, now_ms: DEFAULT_NOW_MS, error: None, state: StateSummary::default() }
    }

    fn with_time(self, now_ms: u64) -> Self {
        Self { now_ms, ..self }
    }

    fn with_error(self, code: &str) -> Self {
        Self { error: Some(code.into()), ..self }
    }
}

fn send_handoffs(names: &[&str]) -> Step {
    Step::new(Input::Handoffs(names.iter().map(ToString::to_string).collect()))
}

fn send_checkpoint(name: &str) -> Step {
    Step::new(Input::Checkpoint(name.into()))
}

fn send_receipt(name: &str) -> Step {
    Step::new(Input::Receipt(name.into()))
}

fn get_error_code(error: VerifyError) -> &'static str {
    match error {
        VerifyError::WrongChain { .. } => "wrong_chain",
        VerifyError::TrustExpired { .. } => "trust_expired",
        VerifyError::FutureTimestamp { .. } => "future_timestamp",
        VerifyError::EpochGap { .. } => "epoch_gap",
        VerifyError::WrongPredecessor { .. } => "wrong_predecessor",
        VerifyError::ConflictingHandoff { .. } => "conflicting_handoff",
        VerifyError::ConflictingCheckpoint { .. } => "conflicting_checkpoint",
        VerifyError::InvalidSignature { .. } => "invalid_signature",
        VerifyError::RetiredKey { .. } => "retired_key",
        VerifyError::UnknownKey { .. } => "unknown_key",
        VerifyError::InvalidInclusionProof { .. } => "invalid_inclusion_proof",
        other => panic!("the specification has no code for this error: {other}"),
    }
}

impl LightClientVectors {
    fn apply_step(&self, state: &TrustedState, step: &Step) -> Result<TrustedState, &'static str> {
        let result = match &step.input {
            Input::Handoffs(names) => {
                let handoffs: Result<Vec<_>, _> =
                    names.iter().map(|name| self.handoffs[name].decode()).collect();
                handoffs.map(|handoffs| {
                    state.verify_handoffs(&handoffs, step.now_ms, NonZeroUsize::MIN)
                })
            }
            Input::Checkpoint(name) => self.checkpoints[name]
                .decode()
                .map(|signed| state.verify_checkpoint(&signed, step.now_ms)),
            Input::Receipt(name) => self.receipts[name]
                .decode()
                .map(|receipt| state.verify_receipt(&receipt, step.now_ms)),
        };
        result.map_err(|_| "malformed")?.map_err(get_error_code)
    }

    /// Asserts the `error` of each step, and returns the state after each.
    fn run_scenario(&self, Scenario { reason, steps }: &Scenario) -> Vec<StateSummary> {
        let mut state = self.initial_state.clone();
        let run_step = |(index, step): (usize, &Step)| {
            let actual = self.apply_step(&state, step).map(|new_state| state = new_state).err();
            assert_eq!(actual, step.error.as_deref(), "step {index} of: {reason}");
            StateSummary {
                current_epoch: state.current.epoch,
                latest_epoch: state.get_latest().epoch,
                trusted_at_ms: state.trusted_at_ms,
            }
        };
        steps.iter().enumerate().map(run_step).collect()
    }
}

fn generate_handoffs(chain: &mut Chain) -> BTreeMap<String, Handoff> {
    let mut handoffs = BTreeMap::new();
    let other_key = chain.transcripts[2].get_group_key();
    let mut add_signed =
        |name: &str, epoch, signer_epoch, modify: &dyn Fn(&mut HandoffStatement)| {
            let mut statement = chain.create_statement(epoch);
            modify(&mut statement);
            let signature = chain.sign_message(signer_epoch, &statement.encode_message());
            handoffs
                .insert(name.to_string(), Handoff::from(&SignedHandoff { statement, signature }));
        };
    (1..=3).for_each(|epoch| add_signed(&format!("epoch_{epoch}"), epoch, epoch - 1, &|_| {}));
    add_signed("self_signed", 1, 1, &|_| {});
    add_signed("epoch_2_by_key_0", 2, 0, &|_| {});
    add_signed("other_chain", 1, 0, &|statement| statement.chain_id = ChainId::from_name("other"));
    add_signed("other_key", 1, 0, &|statement| statement.group_key = other_key);
    add_signed("other_predecessor", 1, 0, &|statement| statement.previous_hash.0[0] ^= 1);
    let (valid, second) = (handoffs["epoch_1"].clone(), handoffs["epoch_2"].clone());
    let mut add_modified = |name: &str, original: &Handoff, modify: &dyn Fn(&mut Handoff)| {
        modify(handoffs.entry(name.into()).or_insert(original.clone()));
    };
    let genesis_key = chain.transcripts[0].get_group_key();
    add_modified("forged_base_message", &valid, &|handoff| {
        handoff.signature = forge_signature(genesis_key, &handoff.message)
    });
    add_modified("base_message", &valid, &|handoff| {
        handoff.message = handoff_crypto::get_base_message(&chain.chain_id.0, 0);
        handoff.signature = forge_signature(genesis_key, &handoff.message);
    });
    add_modified("r_at_infinity", &valid, &|handoff| {
        handoff.signature = join_points(&handoff.signature.0[..48], &encode_infinity::<96>())
    });
    let leave_subgroup =
        |handoff: &mut Handoff| handoff.signature = add_cofactor_point(&handoff.signature);
    add_modified("s_outside_subgroup", &valid, &leave_subgroup);
    add_modified("epoch_2_s_outside_subgroup", &second, &leave_subgroup);
    add_modified("epoch_1_with_s_of_2", &valid, &|handoff| {
        handoff.signature.0[..48].copy_from_slice(&second.signature.0[..48])
    });
    add_modified("epoch_2_with_s_of_1", &second, &|handoff| {
        handoff.signature.0[..48].copy_from_slice(&valid.signature.0[..48])
    });
    add_modified("other_tag", &valid, &|handoff| handoff.message[19] = b'2');
    add_modified("trailing_byte", &valid, &|handoff| handoff.message.push(0));
    handoffs
}

fn generate_checkpoints(chain: &mut Chain) -> BTreeMap<String, CheckpointInfo> {
    let mut checkpoints = BTreeMap::new();
    let (earlier_root, _) = prove_inclusion(&chain.entries[..5], 0);
    let mut add_signed = |name: &str, epoch, signer_epoch, modify: &dyn Fn(&mut Checkpoint)| {
        let mut checkpoint = chain.create_checkpoint(epoch);
        modify(&mut checkpoint);
        let signature = chain.sign_message(signer_epoch, &checkpoint.encode_message());
        checkpoints.insert(
            name.to_string(),
            CheckpointInfo::from(&SignedCheckpoint { checkpoint, signature }),
        );
    };
    (0..=3).for_each(|epoch| add_signed(&format!("epoch_{epoch}"), epoch, epoch, &|_| {}));
    add_signed("epoch_1_by_key_0", 1, 0, &|_| {});
    add_signed("other_chain", 0, 0, &|checkpoint| {
        checkpoint.chain_id = ChainId::from_name("other")
    });
    add_signed("other_state", 0, 0, &|checkpoint| checkpoint.state_root.0[0] ^= 1);
    add_signed("other_log", 0, 0, &|checkpoint| {
        (checkpoint.height, checkpoint.log_root) = (Height(301), earlier_root)
    });
    add_signed("shorter_log", 0, 0, &|checkpoint| {
        (checkpoint.height, checkpoint.log_size, checkpoint.log_root) =
            (Height(301), 5, earlier_root)
    });
    add_signed("earlier", 0, 0, &|checkpoint| {
        (checkpoint.height, checkpoint.log_size, checkpoint.log_root) =
            (Height(200), 5, earlier_root);
        checkpoint.timestamp_ms -= 3000;
    });
    add_signed("epoch_1_below_epoch_0", 1, 1, &|checkpoint| checkpoint.height = Height(299));
    let mut truncated = checkpoints["epoch_0"].clone();
    truncated.message.pop();
    checkpoints.insert("truncated".into(), truncated);
    checkpoints
}

fn generate_receipts(
    chain: &Chain,
    checkpoints: &BTreeMap<String, CheckpointInfo>,
) -> BTreeMap<String, ReceiptInfo> {
    let mut receipts = BTreeMap::new();
    let mut add_receipt =
        |name: &str, index: usize, checkpoint_name: &str, modify: &dyn Fn(&mut Receipt)| {
            let checkpoint =
                checkpoints[checkpoint_name].decode().expect("the checkpoint is well formed");
            let (_, proof) = prove_inclusion(&chain.entries, index);
            let mut receipt = Receipt { entry: chain.entries[index].clone(), proof, checkpoint };
            modify(&mut receipt);
            receipts.insert(name.to_string(), ReceiptInfo::from(&receipt));
        };
    add_receipt("transfer_epoch_0", 0, "epoch_0", &|_| {});
    add_receipt("transfer_epoch_2", 0, "epoch_2", &|_| {});
    add_receipt("rejected_transfer", 3, "epoch_0", &|_| {});
    add_receipt("last_entry", 8, "epoch_0", &|_| {});
    add_receipt("other_amount", 0, "epoch_0", &|receipt| {
        receipt.entry.transaction.body.action = create_transfer(1001, "invoice 42")
    });
    add_receipt("other_outcome", 3, "epoch_0", &|receipt| {
        receipt.entry.outcome = Outcome::Transferred
    });
    add_receipt("other_position", 0, "epoch_0", &|receipt| receipt.entry.position = Position(1));
    add_receipt("position_at_log_size", 8, "epoch_0", &|receipt| {
        receipt.entry.position = Position(9)
    });
    add_receipt("other_sibling", 0, "epoch_0", &|receipt| receipt.proof[1].0[0] ^= 1);
    add_receipt("short_proof", 0, "epoch_0", &|receipt| receipt.proof.truncate(3));
    add_receipt("long_proof", 0, "epoch_0", &|receipt| receipt.proof.push(Hash::default()));
    add_receipt("unsigned_root", 0, "epoch_0", &|receipt| {
        let checkpoint = &mut receipt.checkpoint.checkpoint;
        (checkpoint.log_size, checkpoint.log_root) = (1, receipt.entry.compute_leaf_hash());
        receipt.proof.clear();
    });
    receipts
}

#[rustfmt::skip]
fn list_scenarios(trusting_period_ms: u64) -> Vec<(&'static str, Vec<Step>)> {
    let [first, second, third] = ["epoch_1", "epoch_2", "epoch_3"];
    let expiry_ms = CREATED_AT_MS + trusting_period_ms;
    let earliest_ms = CREATED_AT_MS + EPOCH_MS - MAX_CLOCK_DRIFT_MS;
    let refuse_handoff = |name, code| vec![send_handoffs(&[name]).with_error(code)];
    let refuse_checkpoint = |name, code| vec![send_checkpoint(name).with_error(code)];
    let refuse_proof = |name| vec![send_receipt(name).with_error("invalid_inclusion_proof")];
    let refuse_conflict = |known, name| {
        vec![send_checkpoint(known), send_checkpoint(name).with_error("conflicting_checkpoint")]
    };
    vec![
        ("handoffs verify one at a time", [first, second, third].map(|name| send_handoffs(&[name])).into()),
        ("handoffs verify in a batch", vec![send_handoffs(&[first, second, third]), send_checkpoint(third)]),
        ("a verified prefix is skipped", vec![
            send_handoffs(&[first, second]),
            send_handoffs(&[first, second, third]),
            send_handoffs(&[first]),
            send_handoffs(&[]),
        ]),
        ("an epoch cannot be skipped", refuse_handoff(second, "epoch_gap")),
        ("an invalid handoff cancels its whole batch", vec![
            send_handoffs(&[first, third]).with_error("epoch_gap"),
            send_handoffs(&[first, "epoch_2_by_key_0"]).with_error("invalid_signature"),
            send_handoffs(&[first, "epoch_2_s_outside_subgroup"]).with_error("invalid_signature"),
        ]),
        ("two invalid signatures with a valid sum are refused", vec![
            send_handoffs(&["epoch_1_with_s_of_2", "epoch_2_with_s_of_1"]).with_error("invalid_signature"),
        ]),
        ("the new key cannot endorse itself", refuse_handoff("self_signed", "invalid_signature")),
        ("the handoff is for another chain", refuse_handoff("other_chain", "wrong_chain")),
        ("previous_hash is not the genesis hash", refuse_handoff("other_predecessor", "wrong_predecessor")),
        ("the signature is forged for base_message = message", refuse_handoff("forged_base_message", "invalid_signature")),
        ("the message is the base message", refuse_handoff("base_message", "malformed")),
        ("R is the point at infinity", refuse_handoff("r_at_infinity", "invalid_signature")),
        ("S is outside the subgroup", refuse_handoff("s_outside_subgroup", "invalid_signature")),
        ("the handoff has another tag", refuse_handoff("other_tag", "malformed")),
        ("a byte follows the statement", refuse_handoff("trailing_byte", "malformed")),
        ("a second statement for a known epoch is a conflict", vec![
            send_handoffs(&[first]),
            send_handoffs(&["other_key"]).with_error("conflicting_handoff"),
            send_handoffs(&[second]),
            send_handoffs(&["other_key"]).with_error("conflicting_handoff"),
        ]),
        ("the old key is valid until the first checkpoint by the new key", vec![
            send_handoffs(&[first]),
            send_receipt("transfer_epoch_0"),
            send_checkpoint(first),
            send_checkpoint("epoch_0").with_error("retired_key"),
            send_receipt("transfer_epoch_0").with_error("retired_key"),
        ]),
        ("a handoff by the new key also retires the old key", vec![
            send_handoffs(&[first, second]),
            send_checkpoint("epoch_0").with_error("retired_key"),
            send_checkpoint(first),
        ]),
        ("the old key cannot sign for the new epoch", vec![
            send_handoffs(&[first]),
            send_checkpoint("epoch_1_by_key_0").with_error("invalid_signature"),
        ]),
        ("a checkpoint needs its epoch's handoff", refuse_checkpoint(first, "unknown_key")),
        ("the checkpoint is for another chain", refuse_checkpoint("other_chain", "wrong_chain")),
        ("the checkpoint lacks a byte", refuse_checkpoint("truncated", "malformed")),
        ("two checkpoints differ at one height", refuse_conflict("epoch_0", "other_state")),
        ("two checkpoints have different roots for one log size", refuse_conflict("epoch_0", "other_log")),
        ("the higher checkpoint has the shorter log", refuse_conflict("epoch_0", "shorter_log")),
        ("the lower checkpoint has the longer log", refuse_conflict("shorter_log", "epoch_0")),
        ("the lower checkpoint has the later epoch", vec![
            send_checkpoint("epoch_0"),
            send_handoffs(&[first]),
            send_checkpoint("epoch_1_below_epoch_0").with_error("conflicting_checkpoint"),
        ]),
        ("an earlier checkpoint verifies and changes nothing", vec![
            send_checkpoint("epoch_0"),
            send_checkpoint("earlier"),
            send_checkpoint("other_state").with_error("conflicting_checkpoint"),
        ]),
        ("nothing verifies once trust has expired", vec![
            send_handoffs(&[first]).with_time(expiry_ms).with_error("trust_expired"),
            send_checkpoint("epoch_0").with_time(expiry_ms).with_error("trust_expired"),
            send_receipt("transfer_epoch_0").with_time(expiry_ms).with_error("trust_expired"),
        ]),
        ("a handoff renews trust from its own timestamp", vec![
            send_handoffs(&[first]).with_time(expiry_ms - 1000),
            send_handoffs(&[second]).with_time(expiry_ms + EPOCH_MS - 1000),
            send_handoffs(&[third]).with_time(expiry_ms + 2 * EPOCH_MS).with_error("trust_expired"),
        ]),
        ("a checkpoint renews trust from its own timestamp", vec![
            send_checkpoint("epoch_0"),
            send_checkpoint("epoch_0").with_time(expiry_ms + 9000),
            send_checkpoint("epoch_0").with_time(expiry_ms + 10_000).with_error("trust_expired"),
        ]),
        ("a timestamp may be at most ten minutes ahead", vec![
            send_handoffs(&[first]).with_time(earliest_ms - 1000).with_error("future_timestamp"),
            send_handoffs(&[first]).with_time(earliest_ms),
            send_checkpoint(first).with_time(earliest_ms).with_error("future_timestamp"),
        ]),
        ("receipts verify for any outcome", ["transfer_epoch_0", "rejected_transfer", "last_entry"].map(send_receipt).into()),
        ("an old entry verifies two epochs later", vec![send_handoffs(&[first, second]), send_receipt("transfer_epoch_2")]),
        ("the amount was changed", refuse_proof("other_amount")),
        ("a rejection was changed to a success", refuse_proof("other_outcome")),
        ("the position was changed", refuse_proof("other_position")),
        ("the position equals log_size", refuse_proof("position_at_log_size")),
        ("a sibling was changed", refuse_proof("other_sibling")),
        ("the proof lacks a sibling", refuse_proof("short_proof")),
        ("the proof has an extra sibling", refuse_proof("long_proof")),
        ("the proof leads to an unsigned root", vec![send_receipt("unsigned_root").with_error("invalid_signature")]),
    ]
}

pub fn generate_scenarios(chain: &mut Chain) -> LightClientVectors {
    let initial_state = TrustedState::from_genesis(&chain.genesis).expect("the genesis is valid");
    let (handoffs, checkpoints) = (generate_handoffs(chain), generate_checkpoints(chain));
    let receipts = generate_receipts(chain, &checkpoints);
    let mut vectors = LightClientVectors {
        initial_state,
        handoffs,
        checkpoints,
        receipts,
        scenarios: Vec::new(),
    };
    for (reason, steps) in list_scenarios(vectors.initial_state.trusting_period_ms) {
        let mut scenario = Scenario { reason: reason.into(), steps };
        let states = vectors.run_scenario(&scenario);
        scenario.steps.iter_mut().zip(states).for_each(|(step, state)| step.state = state);
        vectors.scenarios.push(scenario);
    }
    vectors
}

#[test]
fn genesis_yields_the_initial_state() {
    let genesis: Genesis = read_vectors("genesis.json");
    genesis.verify(&mut Randomness::from_seed(1)).unwrap();
    let vectors: LightClientVectors = read_vectors("light_client.json");
    assert_eq!(TrustedState::from_genesis(&genesis).unwrap(), vectors.initial_state);
}

#[test]
fn omitted_genesis_parameters_keep_their_values_and_unknown_ones_are_refused() {
    let expected: Genesis = read_vectors("genesis.json");
    let mut file: serde_json::Value = read_vectors("genesis.json");
    file["spec"]["parameters"] = serde_json::json!({});
    let actual: Genesis = serde_json::from_value(file.clone()).unwrap();
    assert_eq!(actual.compute_hash(), expected.compute_hash());
    file["spec"]["parameters"] = serde_json::json!({ "block_interval": 30 });
    assert!(serde_json::from_value::<Genesis>(file).is_err());
}

#[test]
fn a_repeated_genesis_parameter_is_refused() {
    let text = serde_json::to_string(&read_vectors::<Genesis>("genesis.json")).unwrap();
    let text = text.replace(r#""parameters":{"#, r#""parameters":{"max_validators":7,"#);
    let error = serde_json::from_str::<Genesis>(&text).err().unwrap();
    assert!(error.to_string().contains("duplicate field `max_validators`"), "{error}");
}

#[test]
fn scenarios_reach_their_expected_states() {
    let vectors: LightClientVectors = read_vectors("light_client.json");
    for scenario in &vectors.scenarios {
        for (step, actual) in scenario.steps.iter().zip(vectors.run_scenario(scenario)) {
            assert_eq!(actual, step.state, "{}", scenario.reason);
        }
    }
}
