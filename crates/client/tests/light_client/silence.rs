//! How long the client waits for a provider, and how it reports one that it has not compared.

use std::num::NonZeroUsize;
use std::time::Duration;

use handoff_client::{ClientError, LightClient, LightClientError, get_unix_time_ms};

use crate::mock::*;

/// Updates from `fork_count` providers of a fork that still signs checkpoints, and one honest provider
/// that is silent for `silence`. They are linked as by `light-client --once` and `verify-balance`.
async fn update_beside_silent_provider(
    fork_count: usize,
    silence: Duration,
    min_provider_count: usize,
) -> (Result<(), LightClientError>, Vec<String>, String) {
    let (chain, state, honest) = build_chain();
    let fork = fork_handoff(&chain, &honest, 1);
    let (mut providers, mut served) = (Vec::new(), Vec::new());
    for _ in 0..fork_count {
        let (provider, proofs) = start_provider(&fork).await;
        providers.push(provider);
        served.push(proofs);
    }
    let silent_provider = start_silent_provider(&honest, silence).await.0;
    providers.push(silent_provider.clone());
    let linked_providers = providers.iter().map(|provider| provider.with_alternatives(&providers));
    let min_provider_count = NonZeroUsize::new(min_provider_count).expect("the count is positive");
    let mut client =
        LightClient::new(state, linked_providers.collect()).with_min_providers(min_provider_count);
    let sign_checkpoints = async {
        let mut newest = fork.clone();
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            newest = fork_checkpoint(&chain, &newest, |checkpoint| {
                (checkpoint.height, checkpoint.timestamp_ms) =
                    (checkpoint.height.next(), get_unix_time_ms());
            });
            served.iter().for_each(|proofs| *proofs.lock() = newest.clone());
        }
    };
    let result = tokio::select! {
        result = client.update_state() => result.map(drop),
        never = sign_checkpoints => never,
    };
    let uncompared = client.get_uncompared_providers().iter().map(|provider| provider.url.clone());
    (result, uncompared.collect(), silent_provider.get_url().into())
}

#[tokio::test]
async fn a_linked_provider_that_is_silent_for_less_than_the_request_timeout_is_compared() {
    let (result, ..) = update_beside_silent_provider(1, Duration::from_secs(14), 1).await;
    assert!(matches!(result, Err(LightClientError::Conflict(_))), "{result:?}");
}

#[tokio::test]
async fn a_silent_provider_is_missed_only_beside_a_majority_and_is_then_reported() {
    let (result, uncompared_urls, silent_url) =
        update_beside_silent_provider(2, Duration::from_secs(3600), 1).await;
    result.expect("two of three providers agree");
    assert_eq!(uncompared_urls, [silent_url]);
}

#[tokio::test]
async fn a_majority_below_min_providers_waits_for_a_silent_provider() {
    let (result, ..) = update_beside_silent_provider(2, Duration::from_secs(12), 3).await;
    assert!(matches!(result, Err(LightClientError::Conflict(_))), "{result:?}");
}

#[tokio::test]
async fn min_providers_counts_only_distinct_providers_with_a_valid_checkpoint() {
    let (_, state, honest) = build_chain();
    let mut forged = honest.clone();
    forged.checkpoint.checkpoint.height.0 += 1;
    let (first, forger) = (start_provider(&honest).await.0, start_provider(&forged).await.0);
    let mut providers = vec![first.clone(), first, forger.clone()];
    let mut client = LightClient::new(state.clone(), providers.clone())
        .with_min_providers(NonZeroUsize::new(2).expect("2 is positive"));
    let result = client.update_state().await;
    let is_refused =
        matches!(result, Err(LightClientError::TooFewProviders { expected: 2, actual: 1 }));
    assert!(is_refused, "{result:?}");
    assert_eq!(client.get_state(), &state);

    providers.push(start_provider(&honest).await.0);
    client.set_providers(providers);
    client.update_state().await.expect("two providers agree");
    let [uncompared] = client.get_uncompared_providers() else { panic!("expected one provider") };
    assert_eq!(uncompared.url, forger.get_url());
    assert!(uncompared.cause.contains("signature"), "{}", uncompared.cause);
}

#[tokio::test]
async fn a_provider_cannot_extend_its_timeout_with_short_pages() {
    let (mut chain, state, mut slow) = build_chain();
    append_epochs(&mut chain, &mut slow, 8);
    slow.page_delay = Some(Duration::from_millis(700));
    let provider = start_provider(&slow).await.0.with_timeout(Duration::from_secs(1));
    let mut client = LightClient::new(state, vec![provider]);
    let hash = slow.handoffs[9].statement.compute_hash();
    for result in [client.update_state().await.map(drop), client.restore_trust(hash).await] {
        let is_timeout =
            matches!(result, Err(LightClientError::Request(ClientError::Timeout { .. })));
        assert!(is_timeout, "{result:?}");
    }
}
