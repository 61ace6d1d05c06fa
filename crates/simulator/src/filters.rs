//! Message schedules that random loss would rarely produce.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_consensus::{Certificates, ConsensusMessage};
use handoff_engine::Message;
use handoff_types::{Certificate, Randomness, Round, VoteTarget};

use crate::sampler::Sampler;
use crate::{Content, NodeIndex, Packet, Verdict};

/// Until `ends_at`, drops or delays some kinds of message to `nodes`, and other kinds from them.
pub fn filter_by_kind(
    nodes: Vec<NodeIndex>,
    ends_at: Duration,
    randomness: &mut Randomness,
) -> impl FnMut(&Packet) -> Verdict + use<> {
    let (salt, percent) = (randomness.sample_u64(), randomness.sample_choice([20, 35, 50]));
    let delay = randomness.sample_scaled([600, 2000]);
    let verdict = randomness.sample_choice([Verdict::Drop, Verdict::Delay(delay)]);
    move |packet| {
        let end = [packet.sender, packet.recipient].iter().position(|node| nodes.contains(node));
        let is_selected = |end: usize| {
            Randomness::from_seed(packet.content.get_kind() ^ salt ^ end as u64)
                .sample_chance(percent)
        };
        if packet.sent_at < ends_at && end.is_some_and(is_selected) {
            verdict
        } else {
            Verdict::Deliver
        }
    }
}

/// Lists the certificates that `content` reveals.
pub fn list_certificates(content: &Content) -> Vec<&Certificate> {
    let Content::Consensus(message) = content else { return Vec::new() };
    let own_certificates = match message {
        Message::Proposal { proposal, .. } => {
            let parent = proposal.justification.as_ref().map(|justification| &justification.parent);
            proposal.certificates.iter().chain(parent).collect()
        }
        Message::Consensus(ConsensusMessage::Certificate(certificate)) => vec![certificate],
        _ => Vec::new(),
    };
    let sets = list_certificate_sets(message).into_iter();
    sets.flat_map(|set| set.commit.iter().chain([&set.highest])).chain(own_certificates).collect()
}

pub(crate) fn list_certificate_sets(message: &Message) -> Vec<&Certificates> {
    match message {
        Message::Consensus(ConsensusMessage::Certificates(certificates)) => vec![certificates],
        Message::Consensus(ConsensusMessage::Timeout(timeout)) => vec![&timeout.certificates],
        Message::Consensus(ConsensusMessage::Complaint(complaint)) => vec![&complaint.certificates],
        Message::Progress { certificates, next_certificates, .. } => {
            next_certificates.iter().chain([certificates]).map(Box::as_ref).collect()
        }
        _ => Vec::new(),
    }
}

/// Until `ends_at`, keeps a term's certificates from most nodes for a few timeouts, starting with a
/// random one. The others then time out and build a competing branch, which the lock and commit
/// rules must resolve.
pub fn hide_certificates(
    ends_at: Duration,
    randomness: &mut Randomness,
) -> impl FnMut(&Packet) -> Verdict + use<> {
    let (percent, mut randomness) = (randomness.sample_choice([5, 15, 40]), randomness.fork());
    // For each term and kind: the newest round, and the first hidden round with its reveal time.
    let (mut terms, mut is_informed) = (BTreeMap::new(), BTreeMap::new());
    move |packet| {
        let mut get_delay = |certificate: &Certificate| {
            let VoteTarget { epoch, round, .. } = *certificate.get_target();
            let key = (epoch, round.get_term(), certificate.kind);
            let (newest_round, hidden) = terms.entry(key).or_insert((Round(0), None));
            if round > *newest_round {
                *newest_round = round;
                hidden.take_if(|(_, until, _)| *until <= packet.sent_at);
                if hidden.is_none() && packet.sent_at < ends_at && randomness.sample_chance(percent)
                {
                    let until = packet.sent_at + randomness.sample_scaled([800, 1600, 3000]);
                    *hidden = Some((round, until, randomness.sample_choice([0, 0, 30])));
                }
            }
            let (first_round, until, informed_percent) =
                hidden.filter(|hidden| round >= hidden.0)?;
            let is_informed = is_informed.entry((key, first_round, packet.recipient));
            let is_informed =
                *is_informed.or_insert_with(|| randomness.sample_chance(informed_percent));
            (!is_informed).then(|| until.saturating_sub(packet.sent_at))
        };
        let delay = list_certificates(packet.content).into_iter().filter_map(&mut get_delay).max();
        delay.map_or(Verdict::Deliver, Verdict::Delay)
    }
}
