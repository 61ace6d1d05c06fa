//! Pages with one proof, from real nodes.

use anyhow::Result;
use handoff_client::api::ReceiptPage;
use handoff_client::verifier::{PageRequest, TrustedState};
use handoff_client::{get_unix_time_ms, sign_action};
use handoff_types::{AccountId, Action, Amount, LogEntry, Position, ProvedPage, Randomness};

use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, retry_request, sign_transfers};

async fn fetch_page(cluster: &Cluster, request: PageRequest, query: &str) -> Result<ProvedPage> {
    let prefix = request.account.map_or(String::new(), |account| format!("/accounts/{account}"));
    let path = format!("/v1{prefix}/receipts?from={}&{query}", request.from);
    let body = retry_request(async || cluster.get_node(0).get_bytes(&path).await).await?;
    let page = serde_json::from_slice::<ReceiptPage>(&body)?.decode()?;
    let state = TrustedState::from_genesis(&cluster.local.network.genesis)?;
    state.verify_page(&page, request, get_unix_time_ms())?;
    Ok(page)
}

async fn read_stream(
    cluster: &Cluster,
    account: Option<AccountId>,
    limit: usize,
) -> Result<Vec<LogEntry>> {
    let (mut entries, mut from) = (Vec::new(), Position(0));
    loop {
        let request = PageRequest { from, account };
        let page = fetch_page(cluster, request, &format!("limit={limit}")).await?;
        assert!(page.entries.len() <= limit);
        if page.entries.is_empty() {
            return Ok(entries);
        }
        entries.extend(page.entries);
        from = page.next_position;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn proved_streams_have_every_entry_and_wait_for_the_next() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (key, recipient) = (KEYS.derive_load_key(0), KEYS.derive_load_key(7).get_public_key());
    let sign_deposit = |seed| {
        let action = Action::Transfer { recipient, amount: Amount(5), reference: String::new() };
        sign_action(&cluster.local.network.chain_id, &key, action, &mut Randomness::from_seed(seed))
    };
    let mut transactions = sign_transfers(0..1200);
    for index in [0, 1, 63, 64, 700, 1100] {
        transactions[index] = sign_deposit(index as u64);
    }
    for result in cluster.client.submit_batch(&transactions).await {
        result?;
    }
    let log = read_stream(&cluster, None, 5000).await?;
    assert_eq!(log.len(), transactions.len());
    assert_eq!(read_stream(&cluster, None, 333).await?, log);
    let has_recipient = |entry: &LogEntry| entry.iter_accounts().any(|other| *other == recipient);
    let deposits = Vec::from_iter(log.into_iter().filter(has_recipient));
    assert_eq!(deposits.len(), 6);
    for limit in [1, 4, 5000] {
        assert_eq!(read_stream(&cluster, Some(recipient), limit).await?, deposits);
    }

    let deposit = sign_deposit(2000);
    let poll_page = |account| {
        fetch_page(&cluster, PageRequest { from: Position(1200), account }, "wait_ms=30000")
    };
    let (log_page, account_page, commit) = tokio::join!(
        poll_page(None),
        poll_page(Some(recipient)),
        cluster.client.submit_transaction(&deposit)
    );
    assert_eq!(commit?.position, Position(1200));
    for page in [log_page?, account_page?] {
        assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| &entry.transaction)), [&deposit]);
    }
    Ok(())
}
