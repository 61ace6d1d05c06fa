//! The highest certificates of one epoch, which alone determine the current term.

use std::collections::VecDeque;
use std::sync::Arc;

use handoff_types::{Certificate, Round, Term, TimeoutCertificate, VoteKind, planted_bug};

use crate::context::EpochContext;
use crate::{Certificates, ConsensusError};

pub(crate) struct CertificateStore {
    context: Arc<EpochContext>,
    start: Certificate,
    /// All are verified. `highest` is at least as high as the lock round of `timeout`.
    certificates: Certificates,
    /// The latest commit certificates, newest first.
    commits: VecDeque<Certificate>,
}

impl CertificateStore {
    pub fn new(context: Arc<EpochContext>) -> Self {
        let start = Certificate::for_epoch_start(context.epoch, context.start_block_hash);
        let certificates = Certificates { highest: start.clone(), commit: None, timeout: None };
        Self { context, start, certificates, commits: VecDeque::new() }
    }

    pub fn get_certificates(&self) -> &Certificates {
        &self.certificates
    }

    pub fn get_highest(&self) -> &Certificate {
        &self.certificates.highest
    }

    pub fn iter_commits(&self) -> impl Iterator<Item = &Certificate> {
        self.commits.iter()
    }

    pub fn get_commit_round(&self) -> Round {
        self.certificates.commit.as_ref().map_or(Round(0), Certificate::get_round)
    }

    /// Returns the term of the block that would follow the highest certificate without a timeout.
    pub fn get_certified_term(&self) -> Term {
        self.get_highest().get_next_term()
    }

    pub fn get_term(&self) -> Term {
        let timeout = self.certificates.timeout.as_ref();
        timeout.map_or(self.get_certified_term(), |certificate| certificate.term.next())
    }

    /// Whether the certificate would replace one that this store holds.
    pub fn is_new(&self, kind: VoteKind, round: Round) -> bool {
        match kind {
            VoteKind::Prepare => round > self.get_highest().get_round(),
            VoteKind::Commit => round > self.get_commit_round(),
        }
    }

    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), ConsensusError> {
        self.context.check_epoch(certificate.get_target().epoch)?;
        let Certificates { highest, commit, .. } = &self.certificates;
        if ![&self.start, highest].into_iter().chain(commit).any(|known| known == certificate) {
            certificate.verify(&self.context.domains, &self.context.validators)?;
        }
        Ok(())
    }

    pub fn verify_timeout(&self, certificate: &TimeoutCertificate) -> Result<(), ConsensusError> {
        if self.certificates.timeout.as_ref() != Some(certificate) {
            certificate.verify(&self.context.domains, &self.context.validators)?;
        }
        Ok(())
    }

    /// `certificate` must be verified. Returns whether it is new.
    pub fn adopt_certificate(&mut self, certificate: &Certificate) -> bool {
        let round = certificate.get_round();
        if !self.is_new(certificate.kind, round) {
            return false;
        }
        if certificate.kind == VoteKind::Commit
            || (planted_bug!("commit-on-prepare-certificate") && round > self.get_commit_round())
        {
            self.certificates.commit = Some(certificate.clone());
            self.commits.push_front(certificate.clone());
            self.commits.truncate(self.context.tuning.leader_window.block_count);
        }
        if round > self.get_highest().get_round() {
            self.certificates.highest = certificate.clone();
            self.certificates.timeout.take_if(|timeout| timeout.term < round.get_term());
        }
        true
    }

    /// Whether `certificate` begins a new term, and this store has the block that it must extend.
    pub fn is_new_timeout(&self, certificate: &TimeoutCertificate) -> bool {
        certificate.term >= self.get_term()
            && certificate.get_lock_round() <= self.get_highest().get_round()
    }

    /// `certificate` must be verified.
    pub fn adopt_timeout(&mut self, certificate: &TimeoutCertificate) {
        if self.is_new_timeout(certificate) {
            self.certificates.timeout = Some(certificate.clone());
        }
    }
}
