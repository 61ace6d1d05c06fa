//! The messages of Byzantine validators, signed with their real keys.

use std::sync::Arc;

use handoff_consensus::{ConsensusMessage, PartialAggregate, Vote};
use handoff_crypto::Dealing;
use handoff_crypto::adversary::{DealingFault, TranscriptFault, corrupt_transcript, deal_invalid};
use handoff_dkg::{Envelope, Message as KeyMessage};
use handoff_engine::{Delivery, Message};
use handoff_signer::{Keyring, Membership};
use handoff_types::{
    Epoch, EpochState, Hash, MultiSignature, Payload, Peer, PublicKey, Randomness, SharedPayload,
    VoteDomains, VoteKind, VoteTarget, decode, encode, encode_timeout_message,
};

/// The recipients and the bytes of a message.
pub(super) type Outgoing = (Vec<PublicKey>, Vec<u8>);

/// What a dealer sends besides or instead of its dealing in one session.
struct Forgeries {
    session_id: Hash,
    invalid: Dealing,
    conflicting: Dealing,
    /// Valid in the previous session.
    replayed: Option<Dealing>,
}

pub(super) struct Adversary {
    pub view: Option<Arc<EpochState>>,
    keyring: Keyring,
    randomness: Randomness,
    forgeries: Option<Forgeries>,
}

impl Adversary {
    pub fn new(keyring: Keyring) -> Self {
        Self { view: None, keyring, randomness: Randomness::from_os(), forgeries: None }
    }

    /// Returns the state and the domains of a live epoch, and this node's membership in it.
    fn find_membership(&self, epoch: Epoch) -> Option<(&EpochState, VoteDomains, Membership)> {
        let current = self.view.as_ref()?;
        let next = current.get_next_epoch().map(|(next, _)| next);
        let state = std::iter::once(current).chain(next).find(|live| live.get_epoch() == epoch)?;
        Some((
            state,
            state.build_vote_domains(&current.lineage),
            self.keyring.find_membership(state.get_validators())?,
        ))
    }

    fn sign_vote(&self, kind: VoteKind, target: VoteTarget) -> Option<Vote> {
        let (_, domains, Membership { keys, .. }) = self.find_membership(target.epoch)?;
        let message = target.encode_message(kind, &domains);
        Some(Vote { kind, target, signature: keys.expose_consensus_key().sign(&message) })
    }

    fn sign_conflicting_vote(&mut self, kind: VoteKind, target: VoteTarget) -> Option<Vote> {
        let block_hash = Hash(self.randomness.sample_bytes());
        self.sign_vote(kind, VoteTarget { block_hash, ..target })
    }

    /// Casts a prepare vote for any proposal, so for both of two that conflict, and a commit vote
    /// for any prepare certificate, even after a timeout.
    pub fn vote_unconditionally(&self, sender: &Peer, message: &Message) -> Option<Outgoing> {
        let mut recipients = vec![sender.get_identity()];
        let vote = match message {
            Message::Proposal { proposal, .. } | Message::SignedProposal { proposal, .. } => {
                let (state, _, Membership { index, .. }) =
                    self.find_membership(proposal.header.epoch)?;
                let group = proposal.routing.find_group(index);
                let members = state.get_validators().get_members();
                let aggregators = group.iter().flat_map(|group| &group.aggregators);
                let aggregators = aggregators.filter_map(|index| members.get(usize::from(*index)));
                recipients.extend(aggregators.map(|member| member.keys.identity_key));
                self.sign_vote(VoteKind::Prepare, proposal.header.compute_vote_target())
            }
            Message::Consensus(ConsensusMessage::Certificate(certificate))
                if certificate.kind == VoteKind::Prepare =>
            {
                self.sign_vote(VoteKind::Commit, *certificate.get_target())
            }
            _ => None,
        }?;
        Some((recipients, encode(&Message::Consensus(ConsensusMessage::Vote(vote)))))
    }

    /// Returns a validly signed message that contradicts `message`.
    fn forge_conflict(&mut self, message: ConsensusMessage) -> Option<ConsensusMessage> {
        Some(match message {
            ConsensusMessage::Vote(Vote { kind, target, .. }) => {
                ConsensusMessage::Vote(self.sign_conflicting_vote(kind, target)?)
            }
            ConsensusMessage::PartialAggregate(PartialAggregate { kind, target, .. }) => {
                let Vote { target, signature, .. } = self.sign_conflicting_vote(kind, target)?;
                let signers = [self.find_membership(target.epoch)?.2.index].into_iter().collect();
                let votes = MultiSignature { signers, signature };
                ConsensusMessage::PartialAggregate(PartialAggregate { kind, target, votes })
            }
            ConsensusMessage::Complaint(complaint) => {
                ConsensusMessage::Retraction { epoch: complaint.certificates.get_epoch() }
            }
            // The faulty node hides this node's lock behind the last commit.
            ConsensusMessage::Timeout(mut timeout) => {
                let commit = timeout.certificates.commit.clone()?;
                let (_, domains, Membership { keys, .. }) =
                    self.find_membership(commit.get_target().epoch)?;
                let message = encode_timeout_message(&domains, timeout.term, commit.get_round());
                timeout.signature = keys.expose_consensus_key().sign(&message);
                timeout.certificates.highest = commit;
                ConsensusMessage::Timeout(timeout)
            }
            _ => return None,
        })
    }

    /// Adds a conflicting version to `message`. Each recipient gets both, and a random half gets
    /// the conflicting one first.
    pub fn equivocate(
        &mut self,
        recipients: &[PublicKey],
        message: Message,
    ) -> Option<Vec<Outgoing>> {
        let bytes = encode(&message);
        let conflicting = encode(&match message {
            Message::Proposal { mut proposal, .. } => {
                let payload = Payload::default();
                proposal.header.timestamp_ms += 1;
                proposal.header.payload_hash = payload.compute_hash();
                Message::Proposal {
                    proposal,
                    payload: Delivery::Inline(SharedPayload::from(payload)),
                }
            }
            Message::Consensus(message) => Message::Consensus(self.forge_conflict(message)?),
            _ => return None,
        });
        let (first, second) = recipients.iter().partition(|_| self.randomness.sample_index(2) == 0);
        Some(vec![
            (first, conflicting.clone()),
            (recipients.to_vec(), bytes),
            (second, conflicting),
        ])
    }

    fn create_forgeries(&mut self, session_id: Hash) -> Option<Forgeries> {
        let view = self.view.clone()?;
        let session =
            view.phase.get_session().filter(|session| session.session_id == session_id)?;
        let (randomness, dkg_session) = (&mut self.randomness, session.build_dkg_session());
        let Membership { index, keys } = self.keyring.find_membership(&session.dealers)?;
        let fault = DealingFault::ALL[randomness.sample_index(DealingFault::ALL.len())];
        let previous_membership = self.keyring.find_membership(&view.session.dealers);
        Some(Forgeries {
            session_id,
            invalid: deal_invalid(
                &dkg_session,
                index.into(),
                keys.expose_identity_key(),
                fault,
                randomness,
            ),
            conflicting: dkg_session.deal(index.into(), keys.expose_identity_key(), randomness),
            replayed: previous_membership.map(|Membership { index, keys }| {
                view.session.build_dkg_session().deal(
                    index.into(),
                    keys.expose_identity_key(),
                    randomness,
                )
            }),
        })
    }

    /// Replaces a dealing with a random sequence of invalid, replayed and conflicting ones for each
    /// recipient, and an aggregator's candidate with an invalid one.
    pub fn corrupt_dkg_message(
        &mut self,
        recipients: &[PublicKey],
        bytes: &[u8],
    ) -> Option<Vec<Outgoing>> {
        let Envelope { epoch, message, .. } = decode(bytes).ok()?;
        let encode_message = |message| encode(&Envelope::new(epoch, message));
        let (session_id, valid) = match message {
            KeyMessage::Dealing { session_id, dealing } => (session_id, dealing),
            KeyMessage::Candidate { session_id, transcript } => {
                let fault =
                    TranscriptFault::ALL[self.randomness.sample_index(TranscriptFault::ALL.len())];
                let transcript = corrupt_transcript(&transcript, fault);
                return Some(vec![(
                    recipients.to_vec(),
                    encode_message(KeyMessage::Candidate { session_id, transcript }),
                )]);
            }
            _ => return None,
        };
        if self.forgeries.as_ref().is_none_or(|forgeries| forgeries.session_id != session_id) {
            self.forgeries = self.create_forgeries(session_id);
        }
        let Forgeries { invalid, conflicting, replayed, .. } = self.forgeries.as_ref()?;
        let replayed = replayed.as_ref().unwrap_or(invalid);
        let sequences =
            [[invalid, replayed], [replayed, invalid], [invalid, &valid], [conflicting, &valid]];
        let mut messages = Vec::new();
        for recipient in recipients {
            for dealing in sequences[self.randomness.sample_index(sequences.len())] {
                let message = KeyMessage::Dealing { session_id, dealing: dealing.clone() };
                messages.push((vec![*recipient], encode_message(message)));
            }
        }
        Some(messages)
    }
}
