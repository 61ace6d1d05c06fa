//! Collects dealings and partial sums of dealings, and adds them into a transcript.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::dealing::Contribution;
use super::sharing::{Sharing, UncompressedSharing};
use super::{Dealing, DkgSession, FormatVersion, VerifiedTranscript};
use crate::curve::{G1Affine, G2Affine};
use crate::error::{Result, require};
use crate::{CryptoError, Randomness};

/// The sum of any number of dealings, at about the size of one. Its dealers have not signed it, so
/// only its sender can be blamed for an invalid one. Clones share the ciphertexts.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialSum {
    version: FormatVersion,
    /// The contributions are in increasing order of dealer.
    pub(super) contributions: Vec<Contribution>,
    sharing: Arc<UncompressedSharing>,
}

impl PartialSum {
    /// Returns the claimed dealer indices, which are not verified.
    pub fn get_dealers(&self) -> Vec<u16> {
        self.contributions.iter().map(|contribution| contribution.dealer).collect()
    }
}

impl std::fmt::Debug for PartialSum {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PartialSum").field(&self.get_dealers()).finish()
    }
}

/// Identifies an entry by the dealer that is blamed if it is invalid.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    sender: u16,
    is_partial_sum: bool,
}

#[derive(Clone)]
struct Entry {
    contributions: Vec<Contribution>,
    sharing: Sharing,
    stake: u128,
}

/// Holds at most one dealing and one partial sum from each dealer. A dealer that sent an invalid one
/// is excluded for the rest of the session, so each dealer can cause at most one search.
#[derive(Clone)]
pub struct Aggregator {
    session: DkgSession,
    entries: BTreeMap<Source, Entry>,
    /// The entries that are summed. No two of them have a common dealer.
    selected_sources: BTreeSet<Source>,
    selected_dealers: BTreeSet<u16>,
    /// The entries that remained after the last search. Their sum is valid.
    cleared_sources: BTreeSet<Source>,
    excluded_dealers: BTreeSet<u16>,
}

impl Aggregator {
    pub fn new(session: &DkgSession) -> Self {
        Self {
            session: session.clone(),
            entries: BTreeMap::new(),
            selected_sources: BTreeSet::new(),
            selected_dealers: BTreeSet::new(),
            cleared_sources: BTreeSet::new(),
            excluded_dealers: BTreeSet::new(),
        }
    }

    /// Checks the outer signature, the counts and the point encodings, and keeps the dealing.
    ///
    /// Only [`CryptoError::InvalidDealings`] blames the dealer. A second dealing from one dealer
    /// fails with [`CryptoError::DuplicateIndex`], which is not misconduct.
    pub fn add(&mut self, dealing: &Dealing) -> Result<()> {
        let sender = dealing.get_dealer();
        require_new_sender(!self.has_dealer(sender), sender)?;
        self.session.authenticate_dealing(dealing)?;
        let contributions = vec![dealing.body.contribution.clone()];
        self.insert_entry(
            Source { sender, is_partial_sum: false },
            contributions,
            &dealing.body.sharing,
        )
    }

    /// Like [`Self::add`], for a sum that the caller has received from the dealer `sender` over an
    /// authenticated connection. It replaces an earlier sum of fewer dealings from `sender`.
    pub fn add_partial_sum(&mut self, sender: u16, sum: &PartialSum) -> Result<()> {
        let source = Source { sender, is_partial_sum: true };
        let held_count = self.entries.get(&source).map_or(0, |entry| entry.contributions.len());
        let is_larger = sum.contributions.len() > held_count;
        require_new_sender(is_larger && !self.excluded_dealers.contains(&sender), sender)?;
        if self.cleared_sources.contains(&source) {
            self.cleared_sources.clear();
        }
        self.insert_entry(source, sum.contributions.clone(), &sum.sharing)
    }

    fn insert_entry(
        &mut self,
        source: Source,
        contributions: Vec<Contribution>,
        sharing: &UncompressedSharing,
    ) -> Result<()> {
        let dealers: Vec<_> =
            contributions.iter().map(|contribution| contribution.dealer).collect();
        let stake = self.session.sum_dealer_stake(&dealers);
        let (Ok(stake), Ok(sharing)) = (stake, sharing.deserialize_points(&self.session)) else {
            return Err(self.exclude_dealers(vec![source.sender]));
        };
        self.entries.insert(source, Entry { contributions, sharing, stake });
        if self.selected_sources.contains(&source) || !self.try_select_entry(source) {
            self.select_entries();
        }
        Ok(())
    }

    /// Selects the entry unless one of its dealers is selected. Returns whether it did.
    fn try_select_entry(&mut self, source: Source) -> bool {
        let dealers =
            self.entries[&source].contributions.iter().map(|contribution| contribution.dealer);
        let is_disjoint = dealers.clone().all(|dealer| !self.selected_dealers.contains(&dealer));
        if is_disjoint {
            self.selected_sources.insert(source);
            self.selected_dealers.extend(dealers);
        }
        is_disjoint
    }

    /// Selects entries by descending stake, so a sum of few dealings cannot displace a larger one.
    fn select_entries(&mut self) {
        let mut sources: Vec<_> = self.entries.keys().copied().collect();
        sources.sort_by_cached_key(|source| Reverse(self.entries[source].stake));
        (self.selected_sources, self.selected_dealers) = Default::default();
        for source in sources {
            self.try_select_entry(source);
        }
    }

    /// Returns whether the dealing of `dealer` is held by itself, or `dealer` is excluded.
    pub fn has_dealer(&self, dealer: u16) -> bool {
        self.entries.contains_key(&Source { sender: dealer, is_partial_sum: false })
            || self.excluded_dealers.contains(&dealer)
    }

    /// Returns the dealers whose dealings [`Self::finish`] would add.
    pub fn get_dealers(&self) -> &BTreeSet<u16> {
        &self.selected_dealers
    }

    /// Returns the stake of [`Self::get_dealers`].
    pub fn get_stake(&self) -> u128 {
        self.selected_sources.iter().map(|source| self.entries[source].stake).sum()
    }

    /// Returns whether [`Self::finish`] has enough stake.
    pub fn has_required_stake(&self) -> bool {
        self.get_stake() >= self.session.get_required_stake()
    }

    /// Adds the held dealings and verifies the sum.
    ///
    /// If the sum is invalid, this finds the invalid entries by bisection, drops them and names
    /// their senders in [`CryptoError::InvalidDealings`]. Call it again once
    /// [`Self::has_required_stake`] holds, which may be at once.
    pub fn finish(&mut self, randomness: &mut Randomness) -> Result<VerifiedTranscript> {
        self.session.require_stake(self.get_stake())?;
        let (contributions, sharing) = self.sum_entries(randomness)?;
        VerifiedTranscript::from_sum(&self.session, contributions, sharing)
    }

    /// Like [`Self::finish`], with any positive stake.
    pub fn finish_partial_sum(&mut self, randomness: &mut Randomness) -> Result<PartialSum> {
        let error = CryptoError::InsufficientStake { expected: 1, actual: 0 };
        require(!self.selected_sources.is_empty(), error)?;
        let (contributions, sharing) = self.sum_entries(randomness)?;
        let sharing = Arc::new(sharing.encode(G1Affine::serialize, G2Affine::serialize));
        Ok(PartialSum { version: FormatVersion::V1, contributions, sharing })
    }

    fn sum_entries(&mut self, randomness: &mut Randomness) -> Result<(Vec<Contribution>, Sharing)> {
        let mut sources: Vec<_> = self.selected_sources.iter().copied().collect();
        if let Ok(sum) = self.verify_sum(&sources, randomness) {
            return Ok(sum);
        }
        if self.cleared_sources.is_subset(&self.selected_sources) {
            sources.retain(|source| !self.cleared_sources.contains(source));
        }
        let invalid_sources = self.find_invalid_sources(&sources, randomness);
        self.cleared_sources = &self.selected_sources - &invalid_sources;
        Err(self.exclude_dealers(invalid_sources.iter().map(|source| source.sender).collect()))
    }

    fn exclude_dealers(&mut self, dealers: Vec<u16>) -> CryptoError {
        self.entries.retain(|source, _| !dealers.contains(&source.sender));
        self.excluded_dealers.extend(&dealers);
        self.select_entries();
        CryptoError::InvalidDealings { dealers }
    }

    fn verify_sum(
        &self,
        sources: &[Source],
        randomness: &mut Randomness,
    ) -> Result<(Vec<Contribution>, Sharing)> {
        let entries = sources.iter().map(|source| &self.entries[source]);
        let mut contributions: Vec<_> =
            entries.clone().flat_map(|entry| &entry.contributions).cloned().collect();
        contributions.sort_by_key(|contribution| contribution.dealer);
        let commitment = self.session.verify_contributions(&contributions, randomness)?;
        let sharing = Sharing::sum(&entries.map(|entry| &entry.sharing).collect::<Vec<_>>());
        sharing.verify(&self.session, commitment, randomness)?;
        Ok((contributions, sharing))
    }

    /// Bisects `sources`, whose sum is invalid. What remains is a union of subsets with valid sums.
    fn find_invalid_sources(
        &self,
        sources: &[Source],
        randomness: &mut Randomness,
    ) -> BTreeSet<Source> {
        if sources.len() < 2 {
            return sources.iter().copied().collect();
        }
        let (first, second) = sources.split_at(sources.len() / 2);
        if self.verify_sum(first, randomness).is_ok() {
            return self.find_invalid_sources(second, randomness);
        }
        let mut invalid_sources = self.find_invalid_sources(first, randomness);
        if self.verify_sum(second, randomness).is_err() {
            invalid_sources.extend(self.find_invalid_sources(second, randomness));
        }
        invalid_sources
    }
}

fn require_new_sender(is_new: bool, sender: u16) -> Result<()> {
    require(is_new, CryptoError::DuplicateIndex { name: "dealer", index: sender.into() })
}
