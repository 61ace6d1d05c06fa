//! An inclusion request leaves no lasting work behind.

use handoff_crypto::hash_parts;
use handoff_engine::{Delivery, Message};
use handoff_types::{Action, Amount, Channel, PublicKey, encode};

use crate::admission::{create_lan_config, sign_action};
use crate::*;

#[test]
fn adopted_transfers_that_expire_too_late_to_execute_are_not_proposed_forever() -> Outcome {
    const YEAR_MS: u64 = 365 * 24 * 3_600_000;
    let mut simulation = start_configured_network(create_lan_config(4))?;
    for index in 0..200_u64 {
        let sign_transfer = |nonce| {
            let (key, recipient) = (simulation.get_owner_key(0), simulation.get_account(1));
            let action =
                Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
            sign_action(&simulation, key, (8 * index + nonce, YEAR_MS), action).into_transaction()
        };
        let bytes = encode(&Message::InclusionRequest(
            (0..8).map(sign_transfer).collect::<Vec<_>>().into(),
        ));
        let identity = PublicKey(hash_parts(&[&index.to_le_bytes()]).0);
        simulation.inject_from_unstaked_peer(identity, 1, Channel::Consensus, bytes.into());
        simulation.run_for(SECOND / 100)?;
    }
    simulation.run_for(20 * SECOND)?;
    let max_count = filter_with_state(&mut simulation, |max_count: &mut usize, packet| {
        if let Content::Consensus(Message::Proposal { payload, .. }) = packet.content {
            let count = match payload {
                Delivery::Inline(payload) => payload.transactions.len(),
                Delivery::Shards { .. } | Delivery::Compressed(_) => usize::MAX,
            };
            *max_count = count.max(*max_count);
        }
        Verdict::Deliver
    });
    simulation.run_for(SECOND)?;
    assert_eq!(
        max_count.take(),
        0,
        "a block has transactions 20 s after the last inclusion request"
    );
    Ok(())
}
