//! Pages of verified entries from providers that lie, lag or fork.

use std::time::Duration;

use handoff_api::{Cursor, ReceiptPage};
use handoff_client::{LightClient, LightClientError, VerifiedPage};
use handoff_ledger::testing::{TestChain, derive_account};
use handoff_types::{
    AccountId, Action, Amount, Epoch, LogEntry, Nonce, Outcome, Position, ProvedPage, Rejection,
    Transaction, TransactionBody, merkle,
};
use handoff_verifier::VerifyError;

use crate::mock::{
    Proofs, build_chain, compute_root, fork_checkpoint, start_client, start_provider,
};

/// Account 0 receives a deposit, a rejected transfer and its own transfer, and then sends one.
fn build_entries(amount: u128) -> Vec<LogEntry> {
    let rejection = Outcome::Rejected(Rejection::InsufficientBalance);
    let transfers = [
        (1, 0, Outcome::Transferred),
        (1, 0, rejection),
        (0, 0, Outcome::Transferred),
        (0, 1, Outcome::Transferred),
    ];
    let build_entry = |((sender_index, recipient_index, outcome), position)| {
        let (recipient, amount) = (derive_account(recipient_index), Amount(amount));
        let body = TransactionBody {
            sender: derive_account(sender_index),
            nonce: Nonce(position),
            expires_at_ms: 1,
            action: Action::Transfer { recipient, amount, reference: "invoice".into() },
        };
        let transaction = Transaction { body, signature: Default::default() };
        LogEntry {
            position: Position(position),
            epoch: Epoch(0),
            timestamp_ms: 0,
            transaction,
            outcome,
        }
    };
    transfers.into_iter().zip(0..).map(build_entry).collect()
}

/// Returns a provider whose log is `entries`, and whose page has the first `page_length` of them.
fn build_proofs(
    chain: &TestChain,
    proofs: &Proofs,
    entries: &[LogEntry],
    page_length: usize,
) -> Proofs {
    let leaf_hashes = Vec::from_iter(entries.iter().map(LogEntry::compute_leaf_hash));
    let log_size = entries.len() as u64;
    let proofs = fork_checkpoint(chain, proofs, |checkpoint| {
        (checkpoint.log_size, checkpoint.log_root) = (log_size, compute_root(&leaf_hashes));
        checkpoint.height.0 += log_size;
    });
    let positions = Vec::from_iter(0..page_length as u64);
    let subtrees = merkle::list_multiproof_subtrees(&positions, log_size).into_iter();
    let proof =
        subtrees.map(|range| compute_root(&leaf_hashes[range.start as usize..range.end as usize]));
    let page = ProvedPage {
        entries: entries[..page_length].into(),
        proof: proof.collect(),
        checkpoint: proofs.checkpoint.clone(),
        next_position: Position(page_length as u64),
    };
    Proofs { receipt_page: Some(ReceiptPage::from(&page)), leaf_hashes, ..proofs }
}

async fn fetch_page(
    client: &mut LightClient,
    account: AccountId,
) -> Result<VerifiedPage, LightClientError> {
    client.fetch_entries(Some(account), Cursor::default(), Duration::ZERO).await
}

#[tokio::test]
async fn a_forged_page_is_skipped_and_only_incoming_successes_are_deposits() {
    let ((chain, state, proofs), account) = (build_chain(), derive_account(0));
    let honest = build_proofs(&chain, &proofs, &build_entries(5), 4);
    let mut forged = build_proofs(&chain, &proofs, &build_entries(6), 4);
    forged.checkpoint = honest.checkpoint.clone();
    forged.receipt_page.iter_mut().for_each(|page| page.checkpoint = (&honest.checkpoint).into());

    let result = fetch_page(&mut start_client(&state, &[&forged]).await, account).await;
    let is_invalid =
        matches!(result, Err(LightClientError::Verify(VerifyError::InvalidMultiproof { .. })));
    assert!(is_invalid, "{result:?}");
    let mut client = start_client(&state, &[&forged, &honest]).await;
    let page = fetch_page(&mut client, account).await.expect("one page is valid");
    assert_eq!((page.entries.len(), page.next_cursor.position), (4, Position(4)));
    let deposits = page.iter_deposits(account).map(|deposit| (deposit.position, deposit.amount));
    assert_eq!(Vec::from_iter(deposits), [(Position(0), Amount(5))]);
    let result = fetch_page(&mut start_client(&state, &[&honest]).await, derive_account(2)).await;
    let is_invalid =
        matches!(result, Err(LightClientError::Verify(VerifyError::InvalidPage { .. })));
    assert!(is_invalid, "{result:?}");
}

#[tokio::test]
async fn a_page_of_a_fork_is_a_conflict_even_if_its_provider_hides_that_checkpoint() {
    let (chain, state, proofs) = build_chain();
    let honest = build_proofs(&chain, &proofs, &build_entries(5), 4);
    let fork = build_proofs(&chain, &proofs, &build_entries(6), 4);
    let hidden_fork = Proofs { checkpoint: honest.checkpoint.clone(), ..fork.clone() };
    for provider in [fork, hidden_fork] {
        let mut client = start_client(&state, &[&provider, &honest]).await;
        for _ in 0..2 {
            let result = fetch_page(&mut client, derive_account(0)).await;
            assert!(matches!(result, Err(LightClientError::Conflict(_))), "{result:?}");
        }
    }
}

#[tokio::test]
async fn entries_beyond_the_compared_log_are_not_returned() {
    let ((chain, state, proofs), entries) = (build_chain(), build_entries(5));
    let short = build_proofs(&chain, &proofs, &entries[..2], 2);
    let (provider, served) = start_provider(&short).await;
    let mut client = LightClient::new(state, vec![provider]);
    // The page's checkpoint is newer than any that a comparison gets.
    for (page_length, expected_count) in [(2, Some(2)), (4, None)] {
        let long = build_proofs(&chain, &proofs, &entries, page_length);
        *served.lock() = Proofs { checkpoint: short.checkpoint.clone(), ..long };
        let result = fetch_page(&mut client, derive_account(0)).await;
        assert_eq!(result.ok().map(|page| page.entries.len()), expected_count);
    }
}
