//! The only code that signs votes and timeouts. It trusts its caller only to have verified the
//! certificates that it passes, and the payloads that it votes for.
//!
//! Invariants:
//! - A key signs nothing until it has recovered, and nothing for an epoch that the record forgot.
//! - Prepare votes rise in round, and each descends from an [`Anchor`] by regular links.
//! - No vote is signed in an abandoned term.
//! - A prepare vote is at most one term beyond what a [`TermProof`] shows, and a timeout is not beyond.
//! - A timeout reports a certificate at least as high as every one that got a commit vote.
//! - A signature is released only after the record that covers it is durable.
//!
//! A remote signer is asked as soon as a message is reserved, so that both records are synced at the
//! same time. Its signature stays in the [`Reservation`] until a local key would sign.

use std::collections::BTreeMap;

use handoff_crypto::ConsensusSignature;
use handoff_types::{
    Certificate, Epoch, Hash, Header, PublicKey, Round, SafetyRecord, Term, TimeoutCertificate,
    VoteDomains, VoteKind, VotingRecord, encode_complaint_message, encode_timeout_message,
    is_regular_link, planted_bug,
};

use crate::{
    ConsensusKeyHolder, Membership, PendingVote, PrepareRequest, VoteOutcome, VoteRequest,
};

const ALL_EPOCHS: Epoch = Epoch(u64::MAX);

/// One of this node's keys in one epoch.
#[derive(Clone)]
pub struct Voter {
    pub domains: VoteDomains,
    pub epoch: Epoch,
    pub start_block_hash: Hash,
    pub membership: Membership,
}

impl Voter {
    pub fn get_identity(&self) -> PublicKey {
        self.membership.keys.get_public_keys().identity_key
    }
}

/// What the first of a run of blocks extends.
#[derive(Clone, Copy)]
pub enum Anchor<'a> {
    /// The block of this validator's last vote, or the epoch's start if it has none.
    LastVote,
    /// A certified block that is at least as high as the last vote and the lock.
    Certificate(&'a Certificate),
    /// A certified block that is at least as high as every lock in the previous term's timeouts.
    Timeout(&'a TimeoutCertificate, &'a Certificate),
}

/// What shows that a term has begun.
#[derive(Clone, Copy)]
pub enum TermProof<'a> {
    /// The validator's own lock, or an earlier vote that had such a proof.
    Record,
    Certificate(&'a Certificate),
    Timeout(&'a TimeoutCertificate),
}

/// A message that the record now covers. [`SafetyRules::sign_reservation`] signs it.
pub struct Reservation {
    sync_id: u64,
    voter: Voter,
    message: Vec<u8>,
    /// `remote_vote` is `None` if the key is in this process.
    remote_vote: Option<PendingVote>,
}

impl Reservation {
    /// Returns the lock for which a remote signer refused a timeout. The signer has verified it.
    pub fn get_remote_lock(&self) -> Option<&Certificate> {
        match self.remote_vote.as_ref()?.get()? {
            VoteOutcome::Locked(lock) => Some(lock),
            VoteOutcome::Signed(_) | VoteOutcome::NotSigned => None,
        }
    }
}

/// Outlives the epochs: one instance serves a process from start to stop.
pub struct SafetyRules {
    record: SafetyRecord,
    /// For each key in the key file, the last epoch in which it may sign, once it has recovered.
    keys: BTreeMap<PublicKey, Option<Epoch>>,
    is_record_changed: bool,
    requested_sync_id: u64,
    completed_sync_id: u64,
    /// The sync after which the durable record covers the keys that a nonce has recovered.
    coverage_sync_id: u64,
}

impl SafetyRules {
    /// `identities` are those of the key file at the start.
    pub fn new(mut record: SafetyRecord, identities: &[PublicKey]) -> Self {
        record.bind_keys(identities.iter().copied());
        let mut rules = Self {
            record,
            keys: BTreeMap::new(),
            is_record_changed: true,
            requested_sync_id: 0,
            completed_sync_id: 0,
            coverage_sync_id: 0,
        };
        rules.set_keys(identities);
        rules
    }

    /// A key that leaves the key file may sign elsewhere, so the record stops covering it. Returns
    /// whether a key is new, in which case only a nonce that is sampled from now on recovers it.
    pub fn set_keys(&mut self, identities: &[PublicKey]) -> bool {
        self.keys.retain(|identity, _| identities.contains(identity));
        let known_count = self.keys.len();
        identities.iter().for_each(|identity| _ = self.keys.entry(*identity).or_default());
        self.get_covered_keys_mut().retain(|identity| identities.contains(identity));
        self.keys.len() > known_count
    }

    /// Applies [`SafetyRecord::cover_generated_keys`] to the present key file.
    pub fn cover_generated_keys(&mut self, identities: &[PublicKey]) {
        let held_keys: Vec<_> = self.keys.keys().copied().collect();
        self.is_record_changed |=
            self.record.cover_generated_keys(&held_keys, |key| identities.contains(key));
    }

    /// Adds the promises of `other`, and covers the keys in the key file that `other` covers.
    pub fn merge_record(&mut self, other: &SafetyRecord) {
        self.record.merge_promises(other);
        self.is_record_changed = true;
        for identity in other.covered_keys.iter().flatten() {
            if self.keys.contains_key(identity) && !self.is_covered(identity) {
                self.get_covered_keys_mut().push(*identity);
            }
        }
    }

    pub fn get_record(&self) -> &SafetyRecord {
        &self.record
    }

    /// Whether every key may sign in every epoch.
    pub fn has_recovered_all_keys(&self) -> bool {
        self.keys.values().all(|last_epoch| *last_epoch == Some(ALL_EPOCHS))
    }

    /// Whether a power loss would leave the record covering the keys that have recovered.
    pub fn is_coverage_durable(&self) -> bool {
        self.coverage_sync_id <= self.completed_sync_id
    }

    pub fn has_recovered_any_key(&self) -> bool {
        self.keys.values().any(|last_epoch| *last_epoch == Some(ALL_EPOCHS))
    }

    /// Yields the keys that may sign in some epoch.
    pub fn iter_signing_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.keys.iter().filter_map(|(identity, last_epoch)| last_epoch.map(|_| *identity))
    }

    pub fn is_recovered(&self, identity: &PublicKey, epoch: Epoch) -> bool {
        self.keys.get(identity).is_some_and(|last_epoch| *last_epoch >= Some(epoch))
    }

    /// Whether the record claims to cover every signature of the key.
    pub fn is_covered(&self, identity: &PublicKey) -> bool {
        self.record.covered_keys.iter().flatten().any(|covered| covered == identity)
    }

    /// Call it when the record is known to be old. Keys that have not recovered then need a nonce.
    pub fn report_rollback(&mut self) {
        self.get_covered_keys_mut().clear();
    }

    /// Makes every key, recovered or not, sign nothing until [`Self::recover_with_nonce`].
    pub fn require_nonce(&mut self) {
        self.keys.values_mut().for_each(|last_epoch| *last_epoch = None);
        self.report_rollback();
    }

    /// Forgets the blocks and the locks that a new generation discards. The rounds never decrease, so
    /// no round gets a vote in two generations.
    pub fn discard_history(&mut self, is_discarded: impl Fn(Epoch, Round) -> bool) {
        self.is_record_changed = true;
        for (record, epoch) in self.record.epochs.iter_mut().zip(self.record.first_epoch.0..) {
            record.last_voted_round = record.last_voted_round.max(record.get_lock_round());
            record.last_voted_hash = Hash::default();
            record.lock.take_if(|lock| is_discarded(Epoch(epoch), lock.get_round()));
        }
    }

    /// Returns the record of the voter's epoch, if the voter may sign in it.
    pub fn find_voting_record(&self, voter: &Voter) -> Option<&VotingRecord> {
        let record = self.record.get_voting_record(voter.epoch);
        record.filter(|_| self.is_recovered(&voter.get_identity(), voter.epoch))
    }

    /// Abandons the terms up to `term`, in which a key that has not recovered may have signed.
    /// Call it for each live epoch before a recovery ends.
    pub fn abandon_for_recovery(&mut self, voter: &Voter, term: Term, highest: &Certificate) {
        if !self.is_recovered(&voter.get_identity(), voter.epoch)
            && voter.epoch >= self.record.first_epoch
        {
            self.abandon_term(voter.epoch, term, highest);
            let record = self.get_voting_record_mut(voter.epoch);
            record.last_voted_round = record.last_voted_round.max(term.get_last_round());
        }
    }

    /// Ends the recovery of every key, since a nonce that is younger than all of them committed.
    /// If the nonce follows the switch of its `epoch`, the next epoch may have begun before it, and
    /// needs a nonce of its own.
    pub fn recover_with_nonce(&mut self, epoch: Epoch, follows_switch: bool) {
        let recovered = Some(if follows_switch { epoch } else { ALL_EPOCHS });
        self.keys.values_mut().for_each(|known| *known = recovered.max(*known));
        if !follows_switch {
            self.record.forget_epochs_before(epoch);
            if !self.keys.keys().all(|identity| self.is_covered(identity)) {
                self.coverage_sync_id = self.requested_sync_id + 1;
            }
            *self.get_covered_keys_mut() = self.keys.keys().copied().collect();
        }
    }

    /// Ends the recovery of the keys that the record covers, on the assumption that it is current.
    pub fn resume_from_record(&mut self) {
        for identity in self.record.covered_keys.iter().flatten() {
            self.keys.insert(*identity, Some(ALL_EPOCHS));
        }
    }

    /// Returns the first anchor in `request` from which the rules allow its vote.
    pub fn find_anchor<'a>(
        &self,
        voter: &Voter,
        request: &'a PrepareRequest,
    ) -> Option<Anchor<'a>> {
        let record = self.find_voting_record(voter)?;
        let last_voted_hash = match record.last_voted_round {
            Round(0) => voter.start_block_hash,
            _ => record.last_voted_hash,
        };
        let PrepareRequest { path, highest, justification } = request;
        let anchors = [
            Some((Anchor::LastVote, last_voted_hash)),
            Some((Anchor::Certificate(highest), highest.get_target().block_hash)),
            justification.as_ref().map(|(timeout, parent)| {
                (Anchor::Timeout(timeout, parent), parent.get_target().block_hash)
            }),
        ];
        anchors.into_iter().flatten().find_map(|(anchor, anchor_hash)| {
            let chain: Vec<_> =
                path.iter().skip_while(|header| header.get_parent_hash() != anchor_hash).collect();
            self.check_prepare_vote(voter, anchor, &chain).map(|_| anchor)
        })
    }

    /// Returns what shows that the term of a prepare vote or a timeout is within reach.
    pub fn find_term_proof<'a>(
        &self,
        voter: &Voter,
        request: &'a VoteRequest,
    ) -> Option<TermProof<'a>> {
        let record = self.find_voting_record(voter)?;
        let (term, highest, timeout) = match request {
            VoteRequest::Prepare(request) => {
                let term = request.path.last()?.round.get_term();
                if term == record.last_voted_round.get_term() && term > record.abandoned_term {
                    return Some(TermProof::Record);
                }
                let timeout = request.justification.as_ref().map(|(timeout, _)| timeout);
                (Term(term.0.saturating_sub(1)), &request.highest, timeout)
            }
            VoteRequest::Timeout { term, highest, previous } => (*term, highest, previous.as_ref()),
            VoteRequest::Commit(_) | VoteRequest::Complaint { .. } => {
                return Some(TermProof::Record);
            }
        };
        if term <= record.lock.as_ref().map_or(Term::FIRST, Certificate::get_next_term) {
            Some(TermProof::Record)
        } else if term <= highest.get_next_term() && highest.get_target().epoch == voter.epoch {
            Some(TermProof::Certificate(highest))
        } else {
            timeout.filter(|timeout| term <= timeout.term.next()).map(TermProof::Timeout)
        }
    }

    /// Records a prepare vote for the last block of the request's path, unless a rule forbids it.
    pub fn reserve_prepare_vote(
        &mut self,
        voter: &Voter,
        request: PrepareRequest,
    ) -> Option<Reservation> {
        self.find_anchor(voter, &request)?;
        let target = request.path.last()?.compute_vote_target();
        let request = VoteRequest::Prepare(Box::new(request));
        if !planted_bug!("fetched-handovers") {
            self.find_term_proof(voter, &request)?;
        }
        let record = self.get_voting_record_mut(voter.epoch);
        (record.last_voted_round, record.last_voted_hash) = (target.round, target.block_hash);
        let message = target.encode_message(VoteKind::Prepare, &voter.domains);
        Some(self.reserve_message(voter, message, request))
    }

    /// Returns the round of the last block of `chain`, unless a rule forbids a prepare vote for it.
    pub fn check_prepare_vote(
        &self,
        voter: &Voter,
        anchor: Anchor,
        chain: &[&Header],
    ) -> Option<Round> {
        let record = self.find_voting_record(voter)?;
        let (mut round, mut hash) = check_anchor(voter, record, anchor, chain.first()?.round)?;
        for (index, header) in chain.iter().enumerate() {
            let is_justified = index == 0 && matches!(anchor, Anchor::Timeout(..));
            let parent = &header.parent.target;
            if (header.epoch, parent.round, parent.block_hash) != (voter.epoch, round, hash)
                || !(is_justified || is_regular_link(round, header.round))
            {
                return None;
            }
            (round, hash) = (header.round, header.compute_hash());
        }
        if round <= record.last_voted_round || round.get_term() <= record.abandoned_term {
            return None;
        }
        Some(round)
    }

    /// Records `certificate` as the lock, unless its term is abandoned.
    pub fn reserve_commit_vote(
        &mut self,
        voter: &Voter,
        certificate: &Certificate,
    ) -> Option<Reservation> {
        let target = certificate.get_target();
        let record = self.find_voting_record(voter)?;
        let is_abandoned = target.round.get_term() <= record.abandoned_term;
        if target.epoch != voter.epoch
            || (is_abandoned && !planted_bug!("commit-vote-after-timeout"))
        {
            return None;
        }
        let record = self.get_voting_record_mut(voter.epoch);
        if !planted_bug!("commit-vote-without-lock") {
            raise_lock(record, certificate);
        }
        let message = target.encode_message(VoteKind::Commit, &voter.domains);
        Some(self.reserve_message(voter, message, VoteRequest::Commit(certificate.clone())))
    }

    /// Abandons `term`, unless it has not begun or `highest` is below the lock. `previous` is the
    /// timeout certificate that began `term`, if one did.
    pub fn reserve_timeout(
        &mut self,
        voter: &Voter,
        term: Term,
        highest: &Certificate,
        previous: Option<&TimeoutCertificate>,
    ) -> Option<Reservation> {
        let (record, target) = (self.find_voting_record(voter)?, highest.get_target());
        if target.epoch != voter.epoch || target.round < record.get_lock_round() {
            return None;
        }
        let request =
            VoteRequest::Timeout { term, highest: highest.clone(), previous: previous.cloned() };
        self.find_term_proof(voter, &request)?;
        // A stopped chain repeats its timeouts, and cannot prune the journal.
        if term > record.abandoned_term || target.round > record.get_lock_round() {
            let term =
                if planted_bug!("timeout-not-recorded") { record.abandoned_term } else { term };
            self.abandon_term(voter.epoch, term, highest);
        }
        let message = encode_timeout_message(&voter.domains, term, target.round);
        Some(self.reserve_message(voter, message, request))
    }

    /// A complaint promises nothing, so it changes no record and waits for no sync.
    pub fn reserve_complaint(&self, voter: &Voter, term: Term) -> Option<Reservation> {
        self.find_voting_record(voter)?;
        let message = encode_complaint_message(&voter.domains, term);
        let reservation = self.reserve_message(voter, message, VoteRequest::Complaint { term });
        Some(Reservation { sync_id: 0, ..reservation })
    }

    /// Whether the record is durable and a remote signer, if there is one, has responded or failed.
    pub fn is_releasable(&self, reservation: &Reservation) -> bool {
        (reservation.sync_id <= self.completed_sync_id || planted_bug!("vote-before-sync"))
            && reservation.remote_vote.as_ref().is_none_or(|vote| vote.get().is_some())
    }

    /// Returns `None` before the record is durable, after the key has left the key file, and if a
    /// remote signer did not sign.
    pub fn sign_reservation(&self, reservation: &Reservation) -> Option<ConsensusSignature> {
        let Reservation { voter, message, remote_vote, .. } = reservation;
        self.find_voting_record(voter).filter(|_| self.is_releasable(reservation))?;
        match voter.membership.keys.get_consensus_key() {
            ConsensusKeyHolder::Local(keys) => Some(keys.consensus.sign(message)),
            ConsensusKeyHolder::Remote(_) => match remote_vote.as_ref()?.get()? {
                VoteOutcome::Signed(signature) => Some(*signature),
                VoteOutcome::Locked(_) | VoteOutcome::NotSigned => None,
            },
        }
    }

    /// Returns the record if it changed. The caller appends it to the journal after the blocks that
    /// it votes for, syncs the journal, and calls [`SafetyRules::complete_sync`] with the id.
    pub fn take_sync_request(&mut self) -> Option<(SafetyRecord, u64)> {
        std::mem::take(&mut self.is_record_changed).then(|| {
            self.requested_sync_id += 1;
            (self.record.clone(), self.requested_sync_id)
        })
    }

    /// Makes [`SafetyRules::take_sync_request`] return the record even if it is unchanged.
    pub fn request_sync(&mut self) {
        self.is_record_changed = true;
    }

    pub fn complete_sync(&mut self, sync_id: u64) {
        self.completed_sync_id = self.completed_sync_id.max(sync_id);
    }

    /// Returns the id of the oldest requested sync that has not completed.
    pub fn find_pending_sync_id(&self) -> Option<u64> {
        (self.count_pending_syncs() > 0).then_some(self.completed_sync_id + 1)
    }

    /// Returns the number of requested syncs that have not completed.
    pub fn count_pending_syncs(&self) -> u64 {
        self.requested_sync_id - self.completed_sync_id
    }

    fn abandon_term(&mut self, epoch: Epoch, term: Term, highest: &Certificate) {
        let record = self.get_voting_record_mut(epoch);
        record.abandoned_term = record.abandoned_term.max(term);
        raise_lock(record, highest);
    }

    fn reserve_message(
        &self,
        voter: &Voter,
        message: Vec<u8>,
        request: VoteRequest,
    ) -> Reservation {
        assert!(
            self.is_record_changed
                || matches!(request, VoteRequest::Complaint { .. } | VoteRequest::Timeout { .. }),
            "a vote follows a change of the record"
        );
        let remote_vote = match voter.membership.keys.get_consensus_key() {
            ConsensusKeyHolder::Local(_) => None,
            ConsensusKeyHolder::Remote(signer) => Some(signer.request_vote(voter.epoch, request)),
        };
        Reservation {
            // The latest sync covers an unchanged record, since a recovery always changes it.
            sync_id: self.requested_sync_id + u64::from(self.is_record_changed),
            voter: voter.clone(),
            message,
            remote_vote,
        }
    }

    fn get_voting_record_mut(&mut self, epoch: Epoch) -> &mut VotingRecord {
        self.is_record_changed = true;
        self.record.get_voting_record_mut(epoch)
    }

    fn get_covered_keys_mut(&mut self) -> &mut Vec<PublicKey> {
        self.is_record_changed = true;
        self.record.covered_keys.get_or_insert_default()
    }
}

fn raise_lock(record: &mut VotingRecord, certificate: &Certificate) {
    if certificate.get_round() > record.get_lock_round() {
        record.lock = Some(certificate.clone());
    }
}

/// Returns the round and the hash of the anchor's block, if a block of `first_round` may extend it.
fn check_anchor(
    voter: &Voter,
    record: &VotingRecord,
    anchor: Anchor,
    first_round: Round,
) -> Option<(Round, Hash)> {
    let VotingRecord { last_voted_round, last_voted_hash, abandoned_term, .. } = *record;
    let (is_valid, certificate) = match anchor {
        Anchor::LastVote if (last_voted_round, abandoned_term) == (Round(0), Term(0)) => {
            return Some((Round(0), voter.start_block_hash));
        }
        Anchor::LastVote => {
            let is_valid = last_voted_round.get_term() > abandoned_term;
            return is_valid.then_some((last_voted_round, last_voted_hash));
        }
        Anchor::Certificate(certificate) => {
            let min_round = last_voted_round.max(record.get_lock_round()).max(Round(1));
            (certificate.get_round() >= min_round, certificate)
        }
        Anchor::Timeout(timeout, certificate) => {
            let lock_round =
                if planted_bug!("no-lock") { Round(0) } else { timeout.get_lock_round() };
            let is_valid = first_round == timeout.term.next().get_first_round()
                && first_round > last_voted_round
                && (lock_round..first_round).contains(&certificate.get_round());
            (is_valid, certificate)
        }
    };
    let target = certificate.get_target();
    (is_valid && target.epoch == voter.epoch).then_some((target.round, target.block_hash))
}

#[cfg(test)]
mod tests {
    use super::{Epoch, PublicKey, SafetyRecord, SafetyRules};

    const COVERED_KEY: PublicKey = PublicKey([1; 32]);
    const OTHER_KEY: PublicKey = PublicKey([2; 32]);

    /// Returns whether `COVERED_KEY` resumes from the record after a run that starts with `identity`.
    fn resume_after_run(identity: PublicKey, run_node: fn(&mut SafetyRules)) -> bool {
        let record = SafetyRecord { covered_keys: Some(vec![COVERED_KEY]), ..Default::default() };
        let mut rules = SafetyRules::new(record, &[identity]);
        run_node(&mut rules);
        assert!(!rules.is_recovered(&COVERED_KEY, Epoch(0)));
        let mut rules = SafetyRules::new(rules.get_record().clone(), &[COVERED_KEY]);
        rules.resume_from_record();
        rules.is_recovered(&COVERED_KEY, Epoch(0))
    }

    #[test]
    fn a_key_needs_a_nonce_after_a_recovery_without_it_or_its_removal_at_run_time() {
        assert!(!resume_after_run(OTHER_KEY, |rules| rules.recover_with_nonce(Epoch(0), false)));
        assert!(!resume_after_run(OTHER_KEY, |rules| rules.recover_with_nonce(Epoch(0), true)));
        assert!(!resume_after_run(OTHER_KEY, SafetyRules::resume_from_record));
        assert!(!resume_after_run(COVERED_KEY, |rules| _ = rules.set_keys(&[OTHER_KEY])));
    }
}
