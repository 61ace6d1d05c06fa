//! `generations.json`: histories of one genesis, and how a client on one of them treats another.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use handoff_api::{CheckpointInfo, Handoff, HandoffPage};
use handoff_types::*;
use handoff_verifier::{HandoffHistory, TrustedState};
use serde::{Deserialize, Serialize};

use crate::chain::{Chain, prove_inclusion};
use crate::read_vectors;

/// The log of the handoff to epoch 1, which all histories share.
const COMMON_LOG_SIZE: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct GenerationVectors {
    histories: BTreeMap<String, History>,
    conflicts: Vec<ConflictVector>,
}

#[derive(Clone, Serialize, Deserialize)]
struct History {
    /// The highest generation number that `handoffs` prove.
    generation: u64,
    #[serde(flatten)]
    page: HandoffPage,
    checkpoint: CheckpointInfo,
}

#[derive(Serialize, Deserialize)]
struct ConflictVector {
    trusted: String,
    other: String,
    #[serde(flatten)]
    expected: Verdict,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
enum Verdict {
    Ignored,
    Fork,
    HistoryReplaced { log_size: u64 },
}

fn build_generation(
    number: u64,
    branch_epoch: u64,
    log_size: u64,
    first_trusted: u64,
) -> Generation {
    Generation {
        number,
        parent_id: Hash::default(),
        plan_hash: Hash([number as u8; 32]),
        branch_epoch: Epoch(branch_epoch),
        branch_rounds: [Round(4100), Round(7)],
        log_size,
        first_trusted_epoch: Epoch(first_trusted),
    }
}

fn compute_log(chain: &Chain, log_size: usize) -> (u64, Hash) {
    (log_size as u64, prove_inclusion(&chain.entries[..log_size], 0).0)
}

/// Returns `parent` with one more handoff, to the present key of `chain`, and a checkpoint under it.
fn extend_history(
    chain: &mut Chain,
    parent: Option<&History>,
    generation: Option<&Generation>,
    log_size: usize,
) -> History {
    let mut handoffs = parent.map_or(Vec::new(), |parent| parent.page.handoffs.clone());
    let epoch = handoffs.len() as u64 + 1;
    let mut statement = chain.create_statement(epoch);
    (statement.log_size, statement.log_root) =
        compute_log(chain, parent.map_or(COMMON_LOG_SIZE, |_| log_size));
    if let Some(previous) = handoffs.last() {
        let previous = previous.decode().expect("the handoff is well formed");
        statement.previous_hash = previous.statement.compute_hash();
    }
    let generation_preimage = generation.map(|generation| GenerationPreimage {
        transcript_hash: statement.transcript_hash,
        generation: generation.clone(),
    });
    if let Some(preimage) = &generation_preimage {
        statement.transcript_hash = preimage.compute_hash();
    }
    let signature = chain.sign_message(epoch - 1, &statement.encode_message());
    handoffs
        .push(Handoff { generation_preimage, ..(&SignedHandoff { statement, signature }).into() });
    let mut checkpoint = chain.create_checkpoint(epoch);
    (checkpoint.log_size, checkpoint.log_root) = compute_log(chain, log_size);
    let signature = chain.sign_message(epoch, &checkpoint.encode_message());
    let proven = generation.filter(|generation| generation.first_trusted_epoch.0 <= epoch);
    History {
        generation: proven.map_or(0, |generation| generation.number),
        page: HandoffPage { handoffs },
        checkpoint: (&SignedCheckpoint { checkpoint, signature }).into(),
    }
}

pub fn generate_generations(chain: &mut Chain) -> GenerationVectors {
    let epoch_1 = extend_history(chain, None, None, 9);
    let epoch_2 = extend_history(chain, Some(&epoch_1), None, 9);
    let epoch_3 = extend_history(chain, Some(&epoch_2), None, 9);

    // This recovery interrupts a handoff, so its key of epoch 2 is that of the discarded history.
    let generation = build_generation(15, 1, 5, 3);
    let shared_key = extend_history(chain, Some(&epoch_1), Some(&generation), 5);
    chain.repeat_dkg(3);
    let in_handoff = extend_history(chain, Some(&shared_key), Some(&generation), 5);
    let mut spliced = epoch_3.clone();
    spliced.page.handoffs[1] = shared_key.page.handoffs[1].clone();
    chain.repeat_dkg(3);
    let continued = extend_history(chain, Some(&epoch_2), Some(&build_generation(20, 2, 9, 3)), 9);

    let first = build_generation(10, 1, 5, 2);
    let child = Generation { parent_id: first.compute_id(), ..build_generation(30, 1, 7, 2) };
    let [recovered, fork, twice] =
        [(&first, 5), (&first, 5), (&child, 7)].map(|(generation, log_size)| {
            chain.repeat_dkg(2);
            extend_history(chain, Some(&epoch_1), Some(generation), log_size)
        });
    let histories = [
        ("discarded_in_epoch_1", epoch_1),
        ("discarded_in_epoch_3", epoch_3),
        ("recovered", recovered),
        ("fork_of_recovered", fork),
        ("recovered_twice_in_one_epoch", twice),
        ("recovered_in_handoff", in_handoff),
        ("spliced_at_shared_key", spliced),
        ("discarded_and_continued", continued),
    ];
    let replace_from = |log_size| Verdict::HistoryReplaced { log_size };
    let conflicts = [
        ("recovered", "discarded_in_epoch_1", Verdict::Ignored),
        ("recovered", "discarded_in_epoch_3", Verdict::Ignored),
        ("recovered", "fork_of_recovered", Verdict::Fork),
        ("recovered", "discarded_and_continued", replace_from(5)),
        ("discarded_and_continued", "recovered", Verdict::Ignored),
        ("discarded_in_epoch_1", "recovered", replace_from(5)),
        ("discarded_in_epoch_3", "recovered", replace_from(5)),
        ("discarded_in_epoch_3", "recovered_in_handoff", replace_from(5)),
        (
            "discarded_in_epoch_3",
            "recovered_twice_in_one_epoch",
            replace_from(COMMON_LOG_SIZE as u64),
        ),
        ("recovered_in_handoff", "spliced_at_shared_key", Verdict::Ignored),
    ];
    GenerationVectors {
        histories: histories.map(|(name, history)| (name.into(), history)).into(),
        conflicts: Vec::from(conflicts.map(|(trusted, other, expected)| ConflictVector {
            trusted: trusted.into(),
            other: other.into(),
            expected,
        })),
    }
}

fn verify_history(genesis_state: &TrustedState, page: &HandoffPage) -> HandoffHistory {
    let handoffs = page.decode().expect("the handoffs are well formed");
    let result = genesis_state.verify_handoff_signatures(&handoffs, NonZeroUsize::MIN);
    result.expect("the handoffs are valid");
    let mut history = HandoffHistory::default();
    history.append_handoffs(genesis_state, &handoffs);
    history.add_preimages(&page.list_preimages());
    history
}

#[test]
fn generations_order_conflicting_histories() {
    let state = TrustedState::from_genesis(&read_vectors("genesis.json")).unwrap();
    let GenerationVectors { histories, conflicts } = read_vectors("generations.json");
    for ConflictVector { trusted, other, expected } in conflicts {
        let (history, page) =
            (verify_history(&state, &histories[&trusted].page), &histories[&other].page);
        let (handoffs, preimages) = (page.decode().unwrap(), page.list_preimages());
        // Without a fork of the handoffs, only the checkpoints conflict.
        let other_history = (history.find_fork(&state, &handoffs, &preimages, NonZeroUsize::MIN))
            .map_or_else(|| verify_history(&state, page), |fork| fork.history);
        let numbers = [&history, &other_history].map(HandoffHistory::get_generation_number);
        assert_eq!(numbers, [&trusted, &other].map(|name| histories[name].generation));
        let actual = match history.find_replacement(&other_history) {
            Some(replacement) => Verdict::HistoryReplaced { log_size: replacement.log_size },
            None if numbers[0] == numbers[1] => Verdict::Fork,
            None => Verdict::Ignored,
        };
        assert_eq!(actual, expected, "{other} beside {trusted}");
    }
}
