//! Handoffs, checkpoints, receipts and evidence into the light client. It must accept no statement
//! that the chain did not make.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use handoff_types::{BalanceProof, Position, ProvedPage, Receipt, SignedHandoff, decode, encode};
use handoff_verifier::{Evidence, HandoffHistory, PageRequest, TrustedState};

use crate::fixtures::{CHAIN, build_proved_page, build_receipt, list_entries, list_handoffs};
use crate::limit_allocation;

/// The states at genesis and after all handoffs.
static STATES: LazyLock<[TrustedState; 2]> = LazyLock::new(|| {
    let state = TrustedState::from_genesis(&CHAIN.genesis).unwrap();
    let latest = state.verify_handoffs(&list_handoffs(), CHAIN.time_ms, NonZeroUsize::MIN);
    [state, latest.unwrap()]
});

fn check_handoffs(handoffs: &[SignedHandoff]) {
    let ([genesis, latest], originals) = (&*STATES, list_handoffs());
    let trusted_hash = latest.get_latest().statement_hash;
    let results = [
        genesis.verify_handoffs(handoffs, CHAIN.time_ms, NonZeroUsize::MIN),
        latest.verify_handoffs(handoffs, CHAIN.time_ms, NonZeroUsize::MIN),
        genesis.restore_trust(handoffs, trusted_hash, CHAIN.time_ms),
    ];
    for state in results.iter().flatten() {
        let summary = CHAIN.ledger.get_epoch_summary(state.get_latest().epoch).unwrap();
        assert_eq!(state.get_latest().group_key, summary.group_key);
    }
    let mut history = HandoffHistory::default();
    history.append_handoffs(genesis, &originals);
    assert!(history.find_fork(latest, handoffs, &[], NonZeroUsize::MIN).is_none());
    for (handoff, original) in handoffs.iter().zip(&originals) {
        if let Some(evidence) = Evidence::from_handoffs(handoff, original) {
            assert!(evidence.verify(genesis, &originals).is_err());
        }
    }
}

fn check_receipt(receipt: &Receipt) {
    if STATES[1].verify_receipt(receipt, CHAIN.time_ms).is_ok() {
        assert_eq!(receipt.entry, list_entries()[receipt.entry.position.0 as usize]);
        assert_eq!(receipt.checkpoint.checkpoint, CHAIN.ledger.compute_checkpoint());
    }
}

pub(crate) fn check_page(page: &ProvedPage) {
    let (log, from) = (list_entries(), Position(2));
    for account in [None, Some(log[2].transaction.body.sender)] {
        if STATES[1].verify_page(page, PageRequest { from, account }, CHAIN.time_ms).is_ok() {
            let covered = &log[from.0 as usize..page.next_position.0 as usize];
            assert!(page.entries.iter().all(|entry| covered.contains(entry)));
            assert!(account.is_some() || page.entries == covered);
            assert_eq!(page.checkpoint.checkpoint, CHAIN.ledger.compute_checkpoint());
        }
    }
}

pub(crate) fn check_balance(proof: &BalanceProof) {
    if STATES[1].verify_balance(proof, CHAIN.time_ms).is_ok() {
        let expected = handoff_ledger::prove_balance(&CHAIN.ledger, &proof.account);
        assert_eq!(Some(proof.balance), expected.map(|(balance, _)| balance));
    }
}

/// The first byte selects the type.
pub fn check_proofs(input: &[u8]) {
    LazyLock::force(&STATES);
    limit_allocation(input, || match input {
        [0, bytes @ ..] => {
            decode::<Vec<_>>(bytes).iter().for_each(|handoffs| check_handoffs(handoffs))
        }
        [1, bytes @ ..] => decode(bytes).iter().for_each(check_receipt),
        [2, bytes @ ..] => decode(bytes).iter().for_each(|(first, second)| {
            if let Some(evidence) = Evidence::from_checkpoints(first, second) {
                assert!(evidence.verify(&STATES[0], &list_handoffs()).is_err());
            }
        }),
        [3, bytes @ ..] => decode(bytes).iter().for_each(check_page),
        _ => {}
    });
}

pub fn list_proofs() -> Vec<Vec<u8>> {
    let receipt = build_receipt();
    let checkpoints = encode(&(2_u8, &receipt.checkpoint, &receipt.checkpoint));
    let mut seeds = vec![encode(&(0_u8, list_handoffs())), encode(&(1_u8, receipt)), checkpoints];
    let pages = [build_proved_page(&[2, 3, 4, 5], 6), build_proved_page(&[2], 6)];
    seeds.extend(pages.map(|page| encode(&(3_u8, page))));
    seeds
}
