//! The nodes to which this one passes on each commit, and says who proposes.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use handoff_types::{
    CommittedBlocks, PublicKey, Transport, get_encoded_size, select_evicted_index,
};

use super::{Role, SUBSCRIPTION_DURATION};
use crate::{Host, MAX_REPLICA_MESSAGE_BYTES, Message};

const MAX_SUBSCRIBERS: usize = 16;
/// The source of every validator's subscription. No connection has this address.
const VALIDATOR_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
/// A backup omits a larger commit, since a subscriber learns of a burst only when it has arrived.
const MAX_BACKUP_COMMIT_BYTES: usize = 128 << 10;

struct Subscription {
    role: Role,
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct Subscribers {
    subscriptions: BTreeMap<PublicKey, Subscription>,
    /// The proposers of which the subscribers were last told.
    announced_proposers: Vec<PublicKey>,
}

impl Subscribers {
    /// When all slots are taken, a primary subscription replaces a backup, or else one from a source
    /// address that has more than its own. All validators count as one address.
    pub fn add_subscriber(
        &mut self,
        (peer, role): (PublicKey, Role),
        is_validator: impl Fn(&PublicKey) -> bool,
        now: Duration,
        transport: &dyn Transport,
    ) {
        if self.subscriptions.len() >= MAX_SUBSCRIBERS && !self.subscriptions.contains_key(&peer) {
            let sources = self.subscriptions.keys().chain([&peer]).map(|subscriber| {
                match is_validator(subscriber) {
                    true => Some(VALIDATOR_ADDRESS.into()),
                    false => transport.get_source(subscriber),
                }
            });
            let mut roles = self.subscriptions.values().map(|subscription| subscription.role);
            let index = roles.position(|role| role == Role::Backup);
            let index = index.or_else(|| select_evicted_index(sources));
            let evicted = index.and_then(|index| self.subscriptions.keys().nth(index));
            let Some(&evicted) = evicted.filter(|_| role == Role::Primary) else { return };
            self.subscriptions.remove(&evicted);
        }
        let subscription = Subscription { role, expires_at: now + SUBSCRIPTION_DURATION };
        if self.subscriptions.insert(peer, subscription).is_none() {
            self.announced_proposers.clear();
        }
    }

    pub fn remove_subscriber(&mut self, peer: &PublicKey) {
        self.subscriptions.remove(peer);
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.subscriptions.retain(|_, subscription| now < subscription.expires_at);
    }

    pub fn announce_proposers(&mut self, proposers: &[PublicKey], host: &mut dyn Host) {
        if !self.subscriptions.is_empty() && self.announced_proposers != proposers {
            self.announced_proposers = proposers.to_vec();
            Message::Proposers(proposers.to_vec()).send(&self.list_identities(), host);
        }
    }

    pub fn list_identities(&self) -> Vec<PublicKey> {
        self.subscriptions.keys().copied().collect()
    }

    pub fn send_commit(&self, committed: &CommittedBlocks, host: &mut dyn Host) {
        if self.subscriptions.is_empty() {
            return;
        }
        let is_small = get_encoded_size(committed) <= MAX_BACKUP_COMMIT_BYTES;
        let recipients = self.subscriptions.iter().filter_map(|(identity, subscription)| {
            (is_small || subscription.role == Role::Primary).then_some(*identity)
        });
        let recipients: Vec<_> = recipients.collect();
        for page in split_commit(committed) {
            Message::Committed(Box::new(page)).send(&recipients, host);
        }
    }
}

/// A commit that exceeds one message becomes one page for each block. Each page's proof leads to
/// the certificate through the headers of the later blocks.
fn split_commit(committed: &CommittedBlocks) -> impl Iterator<Item = CommittedBlocks> {
    let is_small = get_encoded_size(committed) < MAX_REPLICA_MESSAGE_BYTES;
    let page_length = if is_small { committed.blocks.len() } else { 1 };
    committed.blocks.chunks(page_length).zip(1..).map(move |(blocks, page_count)| {
        let mut proof = committed.proof.clone();
        let later_blocks = committed.blocks.iter().skip(page_count * page_length);
        proof.descendants.splice(..0, later_blocks.map(|block| block.header.clone()));
        CommittedBlocks { blocks: blocks.to_vec(), proof }
    })
}

#[cfg(test)]
mod tests {
    use handoff_types::{Barrier, Block, CommitProof, Header, Height, Payload};
    use handoff_types::{Channel, PeerSource};

    use super::*;

    /// The first byte of an identity is its address.
    struct AddressedTransport;

    impl Transport for AddressedTransport {
        fn send(&mut self, _: &[PublicKey], _: Channel, _: Vec<u8>) {}

        fn get_round_trip(&self, _: &PublicKey) -> Option<Duration> {
            None
        }

        fn list_peers(&self) -> Vec<PublicKey> {
            Vec::new()
        }

        fn get_source(&self, peer: &PublicKey) -> Option<PeerSource> {
            Some(IpAddr::from([10, 0, 0, peer.0[0]]).into())
        }
    }

    #[test]
    fn one_address_cannot_keep_all_subscriptions() {
        let mut subscribers = Subscribers::default();
        for (address, identity_count) in [(1, 100), (2, 3), (1, 200)] {
            for index in 0..identity_count {
                let mut peer = PublicKey([index; 32]);
                peer.0[0] = address;
                subscribers.add_subscriber(
                    (peer, Role::Primary),
                    |_| false,
                    Duration::ZERO,
                    &AddressedTransport,
                );
            }
        }
        let addresses: Vec<_> =
            subscribers.list_identities().iter().map(|peer| peer.0[0]).collect();
        assert_eq!(addresses, [[1; 13].as_slice(), &[2; 3]].concat());
    }

    #[test]
    fn a_primary_subscription_replaces_a_backup_and_a_backup_replaces_nothing() {
        let mut subscribers = Subscribers::default();
        for (bytes, role) in
            [(0..20, Role::Backup), (20..35, Role::Primary), (35..40, Role::Backup)]
        {
            for peer in bytes.map(|byte| PublicKey([byte; 32])) {
                subscribers.add_subscriber(
                    (peer, role),
                    |_| false,
                    Duration::ZERO,
                    &AddressedTransport,
                );
            }
        }
        let addresses: Vec<_> =
            subscribers.list_identities().iter().map(|peer| peer.0[0]).collect();
        assert_eq!(addresses, Vec::from_iter([15].into_iter().chain(20..35)));
    }

    /// Returns the heights of each page's blocks and descendants, for a commit of three blocks.
    fn list_page_heights(payload_bytes: usize) -> Vec<(Vec<u64>, Vec<u64>)> {
        let build_header = |height| Header { height: Height(height), ..Header::default() };
        let barriers = vec![Barrier::default(); payload_bytes / size_of::<Barrier>()];
        let payload =
            handoff_types::SharedPayload::from(Payload { barriers, ..Payload::default() });
        let build_block = |height| Block { header: build_header(height), payload: payload.clone() };
        let proof = CommitProof { descendants: vec![build_header(4)], ..CommitProof::default() };
        let committed = CommittedBlocks { blocks: (1..=3).map(build_block).collect(), proof };
        let list_heights = |page: CommittedBlocks| {
            let blocks = page.blocks.iter().map(|block| block.header.height.0).collect();
            (blocks, page.proof.descendants.iter().map(|header| header.height.0).collect())
        };
        split_commit(&committed).map(list_heights).collect()
    }

    #[test]
    fn only_a_commit_that_exceeds_one_message_is_split() {
        assert_eq!(list_page_heights(1000), [(vec![1, 2, 3], vec![4])]);
        let expected = [(vec![1], vec![2, 3, 4]), (vec![2], vec![3, 4]), (vec![3], vec![4])];
        assert_eq!(list_page_heights(1 << 20), expected);
    }
}
