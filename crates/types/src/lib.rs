//! The data that validators, observers and clients exchange, with its canonical encoding.
//!
//! Nothing here does I/O or reads a clock.

mod activation;
mod address;
mod application;
mod backoff;
mod balance;
mod block;
mod certificate;
mod conflict;
mod encoding;
mod epoch;
mod generation;
mod genesis;
mod keys;
mod landmarks;
mod legacy;
mod limited;
pub mod limits;
mod log_entry;
pub mod merkle;
mod network_clock;
mod numbers;
mod operator;
mod placement;
#[doc(hidden)]
pub mod planted_bugs;
mod prefetch;
mod proposal;
mod protocol;
mod recovery_proof;
mod safety_record;
mod shared_payload;
mod short_entry;
mod signature_cache;
mod signing_domain;
mod source;
mod statement;
mod token_bucket;
mod transaction;
mod transaction_encoding;
mod transaction_ids;
mod transaction_kind;
mod transaction_verifier;
mod transport;
mod trusted_hash;
mod validator;
mod version;
mod vote;
mod vote_domain;

pub use activation::{Activation, ActivationStage, Announcement, Announcements, VersionSupport};
pub use address::{AddressError, check_dialable_address};
pub use application::{ApplicationResult, ResultLengthError};
pub use backoff::Backoff;
pub use balance::{BalanceProof, StateProof, TableProof};
pub use block::*;
pub use certificate::*;
pub use conflict::{ConflictError, ConflictingVotes};
pub use encoding::*;
pub use epoch::*;
pub use generation::{Generation, GenerationPreimage, Lineage, LineageError};
pub use genesis::*;
pub use handoff_crypto::{GroupKey, Hash, PublicKey, Randomness};
pub use keys::*;
pub use landmarks::{Landmarks, MAX_LANDMARK_COUNT};
pub use legacy::*;
pub use limited::{exceeds_decoding_limit, read_list};
pub use log_entry::*;
pub use network_clock::{
    ChainTime, ClockFault, ClockReading, ClockReport, ClockSample, ClockStatus, MAX_BLOCK_AGE_MS,
    MAX_CLOCK_DRIFT_MS, NetworkClock, SetClocks,
};
pub use numbers::*;
pub use operator::Metadata;
pub use placement::{
    LeaderPreference, Placement, PlacementError, RoundTripReport, UNKNOWN_ROUND_TRIP_MS,
};
pub use prefetch::prefetch_item;
pub use proposal::{ParameterChanges, Proposal};
pub use protocol::Feature;
pub use recovery_proof::RecoveryProof;
pub use safety_record::*;
pub use shared_payload::SharedPayload;
pub use signing_domain::SigningDomain;
pub use source::{PeerSource, select_evicted_index};
pub use statement::*;
pub use token_bucket::TokenBucket;
pub use transaction::*;
pub use transaction_ids::compute_transaction_digests;
pub use transaction_kind::{SystemKind, TransactionKind};
pub use transaction_verifier::{TransactionVerifier, VerifiedSignature};
pub use transport::*;
pub use trusted_hash::{TrustedHash, TrustedHashError};
pub use validator::*;
pub use version::{ProtocolVersion, VersionError, VersionRange};
pub use vote::*;
pub use vote_domain::VoteDomains;
