//! The versions of the protocol, and the table of the features that each introduced.
//!
//! A block executes under the version of its epoch. Before version 5, a chain changed its rules within
//! an epoch, so such a payload's encoding names the version that built it, and it replays under that.
//!
//! To add a version, give it a constant, make that [`ProtocolVersion::NEWEST`] and list its features
//! here. `crates/types/README.md` has the rules that its changes must follow.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::limits::{MAX_BARRIERS_PER_BLOCK, MAX_TRANSACTIONS_PER_BLOCK};
use crate::{Block, EpochState, Payload, ProtocolVersion, ReconfigurationCommand};

/// The lowest bit of the byte that precedes a payload's command. The other bits name the version.
const COMMAND_FLAG: u8 = 1;
/// These bits say that a payload follows its epoch's version. Lower values name the versions 2 to 4.
const EPOCH_VERSION_FLAGS: u8 = 6;

macro_rules! define_features {
    ($($version:ident { $($(#[$attribute:meta])* $name:ident,)* })*) => {
        /// A rule that some version introduced. Code asks for a feature and never compares versions,
        /// so that a later version does not change how a block replays.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($($(#[$attribute])* $name,)*)*
        }

        impl Feature {
            pub const fn get_first_version(self) -> ProtocolVersion {
                match self {
                    $($(Self::$name)|* => ProtocolVersion::$version,)*
                }
            }
        }
    };
}

define_features! {
    V2 {
        /// Stake changes obey the limits on unproven and very small stakes.
        StakeLimits,
        /// A join into a full set displaces its smallest member.
        Displacement,
    }
    V3 {
        /// A placement in a large set has the reports of a sample of its validators.
        SampledLandmarks,
        /// A placement also prefers the validators that its reports do not show as farther.
        EqualLeaders,
        /// A transaction that the application refuses gets no log entry.
        SkippedRefusals,
        /// Every entry is paid, by its sender or by a validator's allowance, and the state records each fee.
        FeeAllowance,
        /// A change of owner needs an acceptance, and the state records the owner of each member.
        OwnershipOffers,
        /// A withdrawal obeys the stake limits.
        WithdrawalLimits,
        /// Each restart of the DKG postpones the next withdrawal.
        WithdrawalBackoff,
        /// A changed `min_validators` or `max_validators` must hold for the pending set.
        CheckedValidatorLimits,
        /// A join displaces a member of the latest freeze, and must keep more stake than that member had.
        RecordedDisplacements,
    }
    V4 {
        /// The state records the members that have joined or changed since the last freeze.
        PendingChangeRecord,
        /// A displaced member with an accepted change leaves one epoch later.
        DeferredDisplacement,
        /// A vote can drop every member, which replaces the frozen set.
        FrozenSetReplacement,
        /// A withdrawal has all checks of a leave.
        WithdrawalAsLeave,
        /// A dropped member's stake unbonds from the epoch that the late handoff begins.
        ReleaseAtDrop,
        /// An acceptance of ownership uses the new owner's allowance.
        NewOwnerAllowance,
        /// An owner whose allowance is used up can pay for a free action.
        PaidFreeActions,
        /// A stake change must meet the parameters of its effective epoch.
        EffectiveEpochParameters,
        /// Each account of a `remove` proposal names one validator.
        OneRemovalPerAccount,
        /// A `remove` proposal must leave some proven stake.
        ProvenStakeAfterRemoval,
        /// A vote can revoke the admission of an account that is in the pending set.
        MemberAdmissionRevocation,
        /// Without a fee, the first transfer to a new account has a growing minimum.
        AccountGrowthLimit,
        /// A member's owner, owner lock and inactivity are kept exactly while a set contains it.
        MembershipScopedRecords,
        /// An account has a limited number of unbondings for one effective epoch.
        MergedReleases,
        /// The key-value example rejects a key that no query can name.
        ValidatedStoreKeys,
    }
    V5 {
        /// Votes sign the epoch's statement and the generation instead of the chain id.
        StatementVoteDomain,
        /// A placement selects among the best scores again, by the mean round trip.
        SecondSelection,
        /// A transfer that creates its recipient pays the account fee, and has no minimum amount.
        AccountFee,
    }
    V6 {
        /// Voters forward a candidate's signature to the leader, before a handover skips that candidate.
        PresenceProofs,
        /// A transaction can carry opaque bytes for the application, and its entry the application's result.
        ApplicationTransactions,
        /// A validator can have an operator key and metadata, and its emergency votes have their own limit.
        ValidatorProfiles,
        /// A freeze suspends the validators that were unreachable in `max_inactive_epochs` epochs.
        Suspension,
    }
    V7 {
        /// While the quorum needs a slow disk, the validators' locks complete a read barrier before its commit.
        LockQueries,
        /// The pending set is full at `MAX_VALIDATORS` members, including the departing ones.
        BoundedPendingSet,
        /// Two programs keep a connection to a listed address in preference to one through another address.
        DirectConnections,
        /// The relay of a large parity shard sends it to the rest of its group only on request.
        DeferredParity,
        /// A node that is behind requests compressed blocks by ranges of heights, from any program that speaks this version.
        BlockRanges,
    }
}

impl ProtocolVersion {
    /// The state recorded no version before [`Self::V5`], so every earlier epoch counts as this one.
    pub const FIRST_EPOCH_VERSION: Self = Self::V4;

    pub fn has_feature(self, feature: Feature) -> bool {
        self >= feature.get_first_version()
    }
}

impl Block {
    /// Returns the version under which this block executes in the epoch of `state`.
    pub fn get_protocol_version(&self, state: &EpochState) -> ProtocolVersion {
        if self.header.round.is_legacy() {
            ProtocolVersion::V1
        } else if self.payload.is_empty() && state.protocol_version < ProtocolVersion::V5 {
            // Any release may have built it, and all of them have executed it under this version.
            ProtocolVersion::V2
        } else {
            let legacy_version = self.payload.legacy_version.filter(|_| self.payload.is_legacy());
            legacy_version.unwrap_or(state.get_active_version())
        }
    }
}

impl Payload {
    /// Whether an earlier release built it. It then replays under that release's rules, and gets
    /// no vote.
    pub fn is_legacy(&self) -> bool {
        self.legacy_version.is_some() && !self.is_empty()
    }

    fn compute_flags(&self) -> u8 {
        let version_flags = match self.legacy_version {
            _ if self.is_empty() => 0,
            Some(version) => version.0.saturating_sub(ProtocolVersion::V2.0) << 1,
            None => EPOCH_VERSION_FLAGS,
        };
        if self.command.is_some() { version_flags | COMMAND_FLAG } else { version_flags }
    }
}

impl BorshSerialize for Payload {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.transactions, &self.barriers, self.compute_flags()).serialize(writer)?;
        self.command.iter().try_for_each(|command| command.serialize(writer))
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut transactions = read_list::<_, MAX_TRANSACTIONS_PER_BLOCK>(reader)?;
        // The limits on stored payloads count encoded bytes, and not spare capacity.
        transactions.shrink_to_fit();
        let barriers = read_list::<_, MAX_BARRIERS_PER_BLOCK>(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        if flags & !COMMAND_FLAG > EPOCH_VERSION_FLAGS {
            return Err(crate::create_unknown_tag_error("a payload's flags", flags));
        }
        let command = (flags & COMMAND_FLAG != 0)
            .then(|| ReconfigurationCommand::deserialize_reader(reader))
            .transpose()?;
        let mut payload = Self { transactions, barriers, command, ..Self::default() };
        if !payload.is_empty() && flags < EPOCH_VERSION_FLAGS {
            payload.legacy_version = Some(ProtocolVersion(ProtocolVersion::V2.0 + (flags >> 1)));
        }
        let expected_flags = payload.compute_flags();
        if flags != expected_flags {
            let message = format!("the payload's flags are {flags}, expected {expected_flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(payload)
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        Barrier, Payload, ProtocolVersion, ReconfigurationCommand, Transaction, decode, encode,
    };

    #[test]
    fn each_protocol_version_keeps_its_flags() {
        for (flags, expected) in [
            (0u8, Some((Some(ProtocolVersion::V2), true))),
            (2, Some((Some(ProtocolVersion::V3), true))),
            (4, Some((Some(ProtocolVersion::V4), true))),
            (6, Some((None, false))),
            (8, None),
        ] {
            let bytes = encode(&(Vec::<Transaction>::new(), vec![Barrier::default()], flags));
            let payload = decode::<Payload>(&bytes).ok();
            assert!(payload.iter().all(|payload| encode(payload) == bytes));
            assert_eq!(
                payload.map(|payload| (payload.legacy_version, payload.is_legacy())),
                expected
            );
        }
    }

    #[test]
    fn a_payload_of_an_earlier_release_keeps_its_bytes_and_an_empty_one_has_one_encoding() {
        for barriers in [vec![], vec![Barrier::default()]] {
            let is_empty = barriers.is_empty();
            let legacy_bytes =
                encode(&(Vec::<Transaction>::new(), &barriers, None::<ReconfigurationCommand>));
            let legacy: Payload = decode(&legacy_bytes).expect("the bytes are a payload");
            assert_eq!((legacy.is_legacy(), &encode(&legacy)), (!is_empty, &legacy_bytes));
            let current_bytes = encode(&Payload { barriers, ..Payload::default() });
            assert_eq!(current_bytes == legacy_bytes, is_empty);
            assert!(decode::<Payload>(&current_bytes).is_ok_and(|payload| !payload.is_legacy()));
        }
        for flags in [2, 4, 6, 255] {
            assert!(decode::<Payload>(&[0, 0, 0, 0, 0, 0, 0, 0, flags]).is_err());
        }
    }
}
