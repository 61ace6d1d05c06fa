//! A validator's secret keys, behind methods that each sign for one purpose.
//!
//! No other crate can read a secret key or sign bytes of its own choice. Each method of [`Signer`]
//! supplies its own domain tag, and no tag is a prefix of another, so a signature made for one
//! purpose is invalid for every other. Only [`SafetyRules`] signs votes and timeouts.

mod keyring;
mod online_keys;
mod safety;
mod seal;
mod seed;
mod signer;
#[cfg(feature = "testing")]
mod testing;
mod votes;

pub use keyring::{Keyring, Membership};
pub use online_keys::OnlineKeys;
pub use safety::{Anchor, Reservation, SafetyRules, TermProof, Voter};
pub use seal::Seal;
pub use seed::Seed;
pub use signer::{
    ConsensusKeyHolder, EndorsementRequest, IdentityKey, NotSigned, ShareSigner, Signer,
};
pub use votes::{PendingVote, PrepareRequest, RemoteVoter, VoteOutcome, VoteRequest};
