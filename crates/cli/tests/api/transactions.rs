//! Submission, status by id, balances and the log stream.

use std::time::Duration;

use anyhow::Result;
use handoff_client::SubmitError;
use handoff_client::api::{BatchItem, ErrorCode, TransactionStatus};
use handoff_crypto::SigningKey;
use handoff_devnet::Signal;
use handoff_node::files::Config;
use handoff_types::*;

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_resubmission_returns_the_original_position_before_and_after_expiry() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.commit_transfers(0..3).await?;
    let [submitted, withheld] = [3, 4].map(|nonce| sign_transfer(nonce, 1, 5000));
    let withheld_id = withheld.body.compute_id(&cluster.local.network.chain_id);
    let commit = cluster.client.submit_transaction(&submitted).await?;
    assert_eq!(commit.position, Position(3));
    let resubmit_everywhere = async || -> Result<()> {
        for node in cluster.client.get_nodes() {
            assert_eq!(
                retry_request(async || node.submit_transaction(&submitted).await).await?,
                commit
            );
        }
        Ok(())
    };
    resubmit_everywhere().await?;

    let expired = Ok(TransactionStatus::Expired { id: withheld_id });
    wait_until(async || cluster.get_node(1).get_transaction(&withheld_id).await == expired).await?;
    resubmit_everywhere().await?;
    let result = cluster.client.submit_transaction(&withheld).await;
    assert!(matches!(result, Err(SubmitError::Refused(error)) if error.code == ErrorCode::Expired));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_transaction_of_a_batch_has_its_own_result() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let [valid, overdraft, mut forged] =
        [1, u128::MAX, 2].map(|amount| sign_transfer(0, amount, 200_000));
    forged.signature = valid.signature;
    let forged_id = forged.body.compute_id(&cluster.local.network.chain_id);
    let items =
        cluster.get_node(0).submit_batch(vec![forged, valid.clone(), overdraft, valid]).await?;
    let [
        BatchItem::Error { error },
        BatchItem::Status(committed @ TransactionStatus::Committed(commit)),
        BatchItem::Status(rejected @ TransactionStatus::Rejected(rejection)),
        BatchItem::Status(duplicate),
    ] = &items[..]
    else {
        panic!("unexpected results: {items:?}");
    };
    assert_eq!(error.code, ErrorCode::InvalidTransaction);
    assert_eq!(rejection.reason, Some(Rejection::InsufficientBalance));
    assert_eq!(duplicate, committed);
    let unknown = TransactionStatus::Unknown { id: forged_id };
    for (id, expected) in [(commit.id, committed), (rejection.id, rejected), (forged_id, &unknown)]
    {
        assert_eq!(
            &retry_request(async || cluster.get_node(2).get_transaction(&id).await).await?,
            expected
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledged_transfer_is_visible_on_every_other_node_at_once() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let recipient = KEYS.derive_load_key(1).get_public_key();
    let opening_balance =
        retry_request(async || cluster.get_node(0).get_account(&recipient).await).await?.balance;
    for (transaction, count) in sign_transfers(0..12).iter().zip(1..) {
        let commit = cluster.client.submit_transaction(transaction).await?;
        let node = cluster.get_node((count as usize * 3) % 4);
        let (status, entry, account) = tokio::try_join!(
            retry_request(async || node.get_transaction(&commit.id).await),
            retry_request(async || node.get_entry(commit.position).await),
            retry_request(async || node.get_account(&recipient).await),
        )?;
        assert_eq!((status.get_commit(), &entry.transaction), (Some(commit), transaction));
        assert_eq!(
            (account.log_size, account.balance.0 - opening_balance.0),
            (count, count.into())
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_stream_resumes_on_any_node_without_gaps() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let write = async {
        let mut commits = cluster.commit_transfers(0..1500).await?;
        cluster.wait_for_epoch(Epoch(commits[0].epoch.0 + 1)).await?;
        commits.extend(cluster.commit_transfers(1500..1600).await?);
        commits.sort_by_key(|commit| commit.position);
        anyhow::Ok(commits)
    };
    let read = async {
        let (mut commits, mut position) = (Vec::new(), Position(0));
        for node in cluster.client.get_nodes().iter().cycle() {
            let page =
                retry_request(async || node.get_log(position, 333, Duration::from_secs(30)).await)
                    .await?;
            commits.extend(page.entries.iter().map(|entry| entry.commit.clone()));
            position = page.next_position;
            if position == Position(1600) {
                break;
            }
        }
        anyhow::Ok(commits)
    };
    let (written, streamed) = tokio::try_join!(write, read)?;
    assert_eq!(streamed, written);
    let node = cluster.get_node(0);
    for (from, expected_count) in [(0, 1000), (1600, 0), (u64::MAX, 0)] {
        let page =
            retry_request(async || node.get_log(Position(from), usize::MAX, Duration::ZERO).await)
                .await?;
        assert_eq!(page.entries.len(), expected_count);
        let read_binary =
            async || node.get_binary_log(Position(from), usize::MAX, Duration::ZERO).await;
        let binary_page = retry_request(read_binary).await?;
        assert_eq!(binary_page.next_position, page.next_position);
        assert!(binary_page.entries.into_iter().eq(page.entries.into_iter().map(Into::into)));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_responds_with_pending_only_after_an_admission_and_a_barrier() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, key) = (cluster.get_node(0), SigningKey::from_seed(&[1; 32]));
    let transfer = sign_transfer(0, 1, 200_000);
    let body = TransactionBody { sender: key.get_public_key(), ..transfer.body.clone() };
    let unfunded = body.sign(&cluster.local.network.chain_id, &key);
    // Node 0 cannot tell whether the others have committed the transfer or credited the sender.
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    let results =
        tokio::join!(node.enqueue_transaction(&transfer), node.enqueue_transaction(&unfunded));
    for result in <[_; 2]>::from(results) {
        assert!(result.as_ref().is_err_and(|error| error.is_retryable()), "{result:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_responds_with_pruned_for_an_id_only_after_a_barrier() -> Result<()> {
    let enable_pruning = |config: &mut Config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
    };
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, enable_pruning).await?;
    let node = cluster.get_node(0);
    cluster.commit_prunable_transfers(0..300).await?;
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.oldest_position > Position(0))
    })
    .await?;
    // Node 0 cannot tell whether the others have just committed this id.
    let id = sign_transfer(300, 1, 60_000).body.compute_id(&cluster.local.network.chain_id);
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    assert_eq!(get_error_code(node.get_transaction(&id).await), Some(ErrorCode::Stale));
    cluster.send_signal(&[1, 2, 3], Signal::CONT)?;
    let result = retry_request(async || node.get_transaction(&id).await).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Pruned));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resubmitted_batch_has_the_outcome_of_each_transaction_in_order() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let transfers = sign_transfers(0..500);
    let commits = cluster.client.submit_batch(&transfers).await;
    let add_expired_copy = |transfer: &Transaction| {
        let body = TransactionBody { expires_at_ms: 1, ..transfer.body.clone() };
        [transfer.clone(), body.sign(&cluster.local.network.chain_id, &KEYS.derive_load_key(0))]
    };
    let batch: Vec<_> = transfers.iter().flat_map(add_expired_copy).collect();
    let results = cluster.client.submit_batch(&batch).await;
    for (pair, commit) in results.chunks(2).zip(commits) {
        assert_eq!(pair[0], Ok(commit?));
        assert!(
            matches!(&pair[1], Err(SubmitError::Refused(error)) if error.code == ErrorCode::Expired)
        );
    }
    Ok(())
}
