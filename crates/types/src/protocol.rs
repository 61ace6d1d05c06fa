//! The versions of the protocol, and the table of the features that each introduced.
//!
//! A block executes under the version that built it: its payload's encoding names that version, and
//! the block's hash covers the encoding. All nodes therefore agree on the rules of each block, whatever
//! height each had executed before an upgrade. An empty payload has one encoding, and the same effect
//! under all versions. An epoch has the version of the switch block that began it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::limits::{MAX_BARRIERS_PER_BLOCK, MAX_TRANSACTIONS_PER_BLOCK};
use crate::{Block, Payload, ProtocolVersion, ReconfigurationCommand};

/// The lowest bit of the byte that precedes a payload's command. The other bits name the version.
const COMMAND_FLAG: u8 = 1;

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
}

impl ProtocolVersion {
    /// The state recorded no version before [`Self::V5`], so every earlier epoch counts as this one.
    pub const FIRST_EPOCH_VERSION: Self = Self::V4;

    pub fn has_feature(self, feature: Feature) -> bool {
        self >= feature.get_first_version()
    }

    fn encode_flags(self) -> u8 {
        self.0.saturating_sub(Self::V2.0) << 1
    }

    /// Returns `V2` for an unknown version, whose flags then fail to encode again.
    fn decode_flags(flags: u8) -> Self {
        Some(Self((flags >> 1) + Self::V2.0))
            .filter(|version| *version <= Self::NEWEST)
            .unwrap_or(Self::V2)
    }
}

impl Block {
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        match self.header.round.is_legacy() {
            true => ProtocolVersion::V1,
            false => ProtocolVersion::decode_flags(self.payload.compute_flags()),
        }
    }
}

impl Payload {
    /// Whether an earlier release built it. It then replays under that release's rules, and gets
    /// no vote.
    pub fn is_legacy(&self) -> bool {
        self.protocol_version != ProtocolVersion::default() && !self.is_empty()
    }

    fn compute_flags(&self) -> u8 {
        let version_flags = if self.is_empty() { 0 } else { self.protocol_version.encode_flags() };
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
        if flags & !COMMAND_FLAG > ProtocolVersion::NEWEST.encode_flags() {
            return Err(crate::create_unknown_tag_error("a payload's flags", flags));
        }
        let command = (flags & COMMAND_FLAG != 0)
            .then(|| ReconfigurationCommand::deserialize_reader(reader))
            .transpose()?;
        let mut payload = Self { transactions, barriers, command, ..Self::default() };
        if !payload.is_empty() {
            payload.protocol_version = ProtocolVersion::decode_flags(flags);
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
            (0u8, Some((ProtocolVersion::V2, true))),
            (2, Some((ProtocolVersion::V3, true))),
            (4, Some((ProtocolVersion::V4, true))),
            (6, Some((ProtocolVersion::V5, false))),
            (8, None),
        ] {
            let bytes = encode(&(Vec::<Transaction>::new(), vec![Barrier::default()], flags));
            let payload = decode::<Payload>(&bytes).ok();
            assert!(payload.iter().all(|payload| encode(payload) == bytes));
            assert_eq!(
                payload.map(|payload| (payload.protocol_version, payload.is_legacy())),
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
