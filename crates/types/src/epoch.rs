//! An epoch and its handoff phase, as the committed log determines them.
//!
//! This is only the data. The crate `handoff-epoch` has the rules that change it.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{DkgSession, GroupKey, Hash, Transcript};

use crate::limited::read_list;
use crate::limits::MAX_SUSPENSIONS_PER_EPOCH;
use crate::{
    AccountId, ChainHead, ChainId, Domain, Epoch, EpochKey, GenerationPreimage, HandoffStatement,
    Header, Height, LeaderPreference, Lineage, MultiSignature, Position, ProtocolVersion, Round,
    SignedHandoff, ValidatorIndex, ValidatorSet, VersionSupport, planted_bug,
};

/// The DKG in which `dealers` create the group key of `epoch` for `recipients`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct KeySession {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    pub session_id: Hash,
    pub dealers: Arc<ValidatorSet>,
    pub recipients: Arc<ValidatorSet>,
}

impl KeySession {
    /// `anchor_hash` is the freeze block's hash, or the genesis specification's for epoch 0.
    pub fn new(
        chain_id: ChainId,
        epoch: Epoch,
        anchor_hash: Hash,
        dealers: Arc<ValidatorSet>,
        recipients: Arc<ValidatorSet>,
    ) -> Self {
        let session_id =
            Domain::Session.hash(&(chain_id, epoch, anchor_hash, recipients.get_hash()));
        Self { chain_id, epoch, session_id, dealers, recipients }
    }

    /// Computes the share weights, so it does not belong on the commit path.
    pub fn build_dkg_session(&self) -> DkgSession {
        let dealers = self.dealers.get_members().iter();
        let recipients = self.recipients.get_members().iter();
        DkgSession::new(
            &self.chain_id.0,
            self.epoch.0,
            self.session_id,
            dealers.map(|member| (member.keys.identity_key, member.stake.0)).collect(),
            recipients.map(|member| (member.keys.encryption_key, member.stake.0)).collect(),
        )
    }

    pub fn encode_attestation_message(&self, transcript_hash: &Hash) -> Vec<u8> {
        if planted_bug!("no-session-binding") {
            return Domain::Attestation.encode(&(self.chain_id, transcript_hash));
        }
        Domain::Attestation.encode(&(self.chain_id, self.epoch, self.session_id, transcript_hash))
    }

    /// What an incoming validator signs once it can take over with that transcript.
    pub fn encode_ready_message(&self, transcript_hash: &Hash) -> Vec<u8> {
        if planted_bug!("no-session-binding") {
            return Domain::Ready.encode(&(self.chain_id, transcript_hash));
        }
        Domain::Ready.encode(&(self.chain_id, self.epoch, self.session_id, transcript_hash))
    }
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "there is one phase in each shared view")]
pub enum Phase {
    Active,
    Frozen {
        session: KeySession,
    },
    KeyCommitted {
        session: KeySession,
        transcript: Arc<Transcript>,
        statement: HandoffStatement,
        /// The committed `Ready` signatures. `None` only if release 0.3.0 committed the transcript:
        /// nobody endorses `statement` until that transcript is committed again, with them.
        readiness: Option<MultiSignature>,
    },
    /// The switch is committed, and this epoch ends after the block at `boundary`.
    Switching {
        /// The next epoch's `start_position` and `start_timestamp_ms` are 0 until it is entered.
        next: Arc<EpochState>,
        boundary: Height,
    },
}

impl Phase {
    /// Returns the name in the API, where `key_committed` lasts until the epoch ends.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Frozen { .. } => "frozen",
            Self::KeyCommitted { .. } | Self::Switching { .. } => "key_committed",
        }
    }

    /// The session of the next epoch's key, once the next set is frozen.
    pub fn get_session(&self) -> Option<&KeySession> {
        match self {
            Self::Active => None,
            Self::Frozen { session } | Self::KeyCommitted { session, .. } => Some(session),
            Self::Switching { next, .. } => Some(&next.session),
        }
    }
}

/// What the ledger keeps of every started epoch. The set and the transcript are stored by hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochSummary {
    pub epoch: Epoch,
    pub validator_set_hash: Hash,
    pub group_key: GroupKey,
    pub transcript_hash: Hash,
    /// With the sets, this determines the session that produced `group_key`.
    pub anchor_hash: Hash,
    /// The handoff that began this epoch. `None` for epoch 0.
    pub handoff: Option<SignedHandoff>,
    pub start_position: Position,
    /// The chain time at the previous epoch's last block. For epoch 0, that of the first block, and 0 before it.
    pub start_timestamp_ms: u64,
    /// The first position whose stake change takes effect two epochs after this one.
    pub freeze_position: Option<Position>,
    pub freeze_timestamp_ms: Option<u64>,
    /// When the next epoch's transcript was committed.
    pub transcript_timestamp_ms: Option<u64>,
    /// The members that this epoch's freeze has suspended, in increasing order.
    pub suspended_accounts: Vec<AccountId>,
}

/// Precedes `suspended_accounts` unless that is empty. No encoding of `freeze_position` begins with it.
const SUSPENSION_MARKER: u8 = 2;

impl BorshSerialize for EpochSummary {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, validator_set_hash, group_key, transcript_hash, anchor_hash, .. } = self;
        (epoch, validator_set_hash, group_key, transcript_hash, anchor_hash).serialize(writer)?;
        (&self.handoff, self.start_position, self.start_timestamp_ms).serialize(writer)?;
        if !self.suspended_accounts.is_empty() {
            (SUSPENSION_MARKER, &self.suspended_accounts).serialize(writer)?;
        }
        (self.freeze_position, self.freeze_timestamp_ms, self.transcript_timestamp_ms)
            .serialize(writer)
    }
}

impl BorshDeserialize for EpochSummary {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, validator_set_hash, group_key, transcript_hash, anchor_hash) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (handoff, start_position, start_timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (mut suspended_accounts, mut next_byte) = (Vec::new(), u8::deserialize_reader(reader)?);
        if next_byte == SUSPENSION_MARKER {
            suspended_accounts = read_list::<_, MAX_SUSPENSIONS_PER_EPOCH>(reader)?;
            if suspended_accounts.is_empty() {
                return Err(io::Error::other(
                    "an empty list of suspended accounts must be omitted",
                ));
            }
            next_byte = u8::deserialize_reader(reader)?;
        }
        let (freeze_position, freeze_timestamp_ms, transcript_timestamp_ms) =
            BorshDeserialize::deserialize_reader(&mut [next_byte].as_slice().chain(reader))?;
        Ok(Self {
            epoch,
            validator_set_hash,
            group_key,
            transcript_hash,
            anchor_hash,
            handoff,
            start_position,
            start_timestamp_ms,
            freeze_position,
            freeze_timestamp_ms,
            transcript_timestamp_ms,
            suspended_accounts,
        })
    }
}

impl EpochSummary {
    /// Returns the preimage of the handoff that began this epoch, unless that is of generation 0.
    /// `lineage` is that of any later state of the same history.
    pub fn find_preimage(&self, lineage: &Lineage) -> Option<GenerationPreimage> {
        lineage.find_preimage(&self.handoff.as_ref()?.statement, self.transcript_hash)
    }
}

/// The current epoch. A block that changes it replaces it.
///
/// A state that an earlier release can have written keeps that release's encoding, since the state
/// root covers it. That encoding ends with `leader_preference`, and omits it if no placement has
/// affected it. Decoding therefore reads to the end of the input.
#[derive(Clone, Debug)]
pub struct EpochState {
    pub summary: EpochSummary,
    /// The session and the transcript that produced this epoch's key.
    pub session: KeySession,
    pub transcript: Arc<Transcript>,
    /// The switch block that began this epoch, or the genesis hash.
    pub start_block_hash: Hash,
    pub first_leader: ValidatorIndex,
    pub phase: Phase,
    pub leader_preference: LeaderPreference,
    /// The version with which this epoch began. See [`EpochState::get_active_version`].
    pub protocol_version: ProtocolVersion,
    pub support: VersionSupport,
    /// The earlier versions, each with its last epoch, oldest first. It is empty until the epoch is entered.
    pub ended_versions: Vec<(ProtocolVersion, Epoch)>,
    /// The generations whose `Recover` command has committed. It is empty until the epoch is entered.
    pub lineage: Lineage,
}

/// Every other state begins with this in place of the epoch number, and then has its version. All
/// later versions must keep these bytes, by which a program recognizes a state that it cannot decode.
const VERSIONED_STATE_PREFIX: [u8; 8] = [u8::MAX; 8];

fn serialize_start(state: &EpochState, writer: &mut impl Write) -> io::Result<()> {
    let EpochState { summary, session, transcript, start_block_hash, first_leader, .. } = state;
    (summary, session, transcript, start_block_hash, first_leader).serialize(writer)
}

fn deserialize_start(reader: &mut impl Read) -> io::Result<EpochState> {
    let (summary, session, transcript, start_block_hash, first_leader): (_, KeySession, _, _, _) =
        BorshDeserialize::deserialize_reader(reader)?;
    let (phase, leader_preference) =
        (Phase::Active, LeaderPreference::for_whole_set(&session.recipients));
    Ok(EpochState {
        summary,
        session,
        transcript,
        start_block_hash,
        first_leader,
        phase,
        leader_preference,
        protocol_version: ProtocolVersion::FIRST_EPOCH_VERSION,
        support: VersionSupport::default(),
        ended_versions: Vec::new(),
        lineage: Lineage::default(),
    })
}

/// Omits the phase, which is `Active`, so that a peer cannot send deeply nested states.
fn serialize_next_epoch(state: &Arc<EpochState>, writer: &mut impl Write) -> io::Result<()> {
    serialize_start(state, writer)?;
    state.leader_preference.serialize(writer)
}

fn deserialize_next_epoch(reader: &mut impl Read) -> io::Result<Arc<EpochState>> {
    let mut state = deserialize_start(reader)?;
    state.leader_preference = LeaderPreference::deserialize_reader(reader)?;
    Ok(Arc::new(state))
}

/// `KeyCommitted` has two tags, because without `readiness` it keeps the bytes of release 0.3.0.
impl BorshSerialize for Phase {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Active => 0u8.serialize(writer),
            Self::Frozen { session } => (1u8, session).serialize(writer),
            Self::KeyCommitted { session, transcript, statement, readiness: None } => {
                (2u8, session, transcript, statement).serialize(writer)
            }
            Self::Switching { next, boundary } => {
                3u8.serialize(writer)?;
                serialize_next_epoch(next, writer)?;
                boundary.serialize(writer)
            }
            Self::KeyCommitted { session, transcript, statement, readiness: Some(readiness) } => {
                (4u8, session, transcript, statement, readiness).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Phase {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            0 => Ok(Self::Active),
            1 => Ok(Self::Frozen { session: KeySession::deserialize_reader(reader)? }),
            tag @ (2 | 4) => {
                let (session, transcript, statement) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let readiness =
                    (tag == 4).then(|| MultiSignature::deserialize_reader(reader)).transpose()?;
                Ok(Self::KeyCommitted { session, transcript, statement, readiness })
            }
            3 => {
                let next = deserialize_next_epoch(reader)?;
                Ok(Self::Switching { next, boundary: Height::deserialize_reader(reader)? })
            }
            tag => {
                let message = format!("the phase tag is {tag}, expected at most 4");
                Err(io::Error::new(io::ErrorKind::InvalidData, message))
            }
        }
    }
}

impl BorshSerialize for EpochState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { protocol_version, support, lineage, phase, leader_preference, .. } = self;
        let next_version = self.get_next_epoch().map(|(next, _)| next.protocol_version);
        let versions = [*protocol_version, next_version.unwrap_or(*protocol_version)];
        if versions != [ProtocolVersion::FIRST_EPOCH_VERSION; 2]
            || *support != VersionSupport::default()
            || lineage.get_number() > 0
        {
            (VERSIONED_STATE_PREFIX, versions).serialize(writer)?;
            serialize_start(self, writer)?;
            return (support, &self.ended_versions, lineage, phase, leader_preference)
                .serialize(writer);
        }
        serialize_start(self, writer)?;
        self.phase.serialize(writer)?;
        if self.leader_preference == LeaderPreference::for_whole_set(self.get_validators()) {
            return Ok(());
        }
        self.leader_preference.serialize(writer)
    }
}

impl BorshDeserialize for EpochState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 8]>::deserialize_reader(reader)?;
        if prefix == VERSIONED_STATE_PREFIX {
            let [version, next_version] = BorshDeserialize::deserialize_reader(reader)?;
            let mut state = deserialize_start(reader)?;
            state.protocol_version = version;
            (
                state.support,
                state.ended_versions,
                state.lineage,
                state.phase,
                state.leader_preference,
            ) = BorshDeserialize::deserialize_reader(reader)?;
            if let Phase::Switching { next, .. } = &mut state.phase {
                Arc::make_mut(next).protocol_version = next_version;
            }
            return Ok(state);
        }
        let mut state = deserialize_start(&mut prefix.chain(&mut *reader))?;
        state.phase = Phase::deserialize_reader(reader)?;
        let mut remaining_bytes = Vec::new();
        if reader.read_to_end(&mut remaining_bytes)? > 0 {
            state.leader_preference = borsh::from_slice(&remaining_bytes)?;
        }
        Ok(state)
    }
}

impl EpochState {
    /// Returns the version of the encoded state in `bytes`, without decoding the rest.
    pub fn peek_protocol_version(bytes: &[u8]) -> ProtocolVersion {
        let version = bytes.strip_prefix(&VERSIONED_STATE_PREFIX).and_then(<[u8]>::first);
        version.map_or(ProtocolVersion::FIRST_EPOCH_VERSION, |number| ProtocolVersion(*number))
    }

    pub fn get_epoch(&self) -> Epoch {
        self.summary.epoch
    }

    pub fn get_validators(&self) -> &Arc<ValidatorSet> {
        &self.session.recipients
    }

    pub fn get_next_validators(&self) -> Option<&Arc<ValidatorSet>> {
        self.phase.get_session().map(|session| &session.recipients)
    }

    /// The previous set, the current one and, once it is frozen, the next.
    pub fn iter_sets(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        [&self.session.dealers, self.get_validators()].into_iter().chain(self.get_next_validators())
    }

    pub fn get_key(&self) -> EpochKey {
        let EpochSummary { epoch, group_key, .. } = self.summary;
        EpochKey { chain_id: self.session.chain_id, epoch, group_key }
    }

    /// Returns the epoch in which a stake change that commits now takes effect.
    pub fn get_effective_epoch(&self) -> Epoch {
        let next_epoch = self.get_epoch().next();
        if matches!(self.phase, Phase::Active) { next_epoch } else { next_epoch.next() }
    }

    /// Returns the hash of the statement that began this epoch, or the genesis hash.
    pub fn compute_statement_hash(&self) -> Hash {
        let handoff = self.summary.handoff.as_ref();
        handoff.map_or(self.start_block_hash, |handoff| handoff.statement.compute_hash())
    }

    /// Returns the next epoch and the height of this one's last block, once the switch is committed.
    pub fn get_next_epoch(&self) -> Option<(&Arc<EpochState>, Height)> {
        match &self.phase {
            Phase::Switching { next, boundary } => Some((next, *boundary)),
            _ => None,
        }
    }

    /// Returns the validators that should lead, in increasing order. They hold more than 1/3 of stake.
    pub fn get_preferred_leaders(&self) -> &[ValidatorIndex] {
        &self.leader_preference.leaders
    }

    /// Returns the sequence number of the next placement. It starts at 0 in each epoch.
    pub fn get_placement_sequence(&self) -> u64 {
        self.leader_preference.sequence
    }

    /// Returns the parent hash of the block that executes after `head`. An epoch's first block
    /// names the switch block, although it executes after the previous epoch's tail.
    pub fn get_expected_parent_hash(&self, head: &ChainHead) -> Hash {
        if head.round == Round(0) { self.start_block_hash } else { head.block_hash }
    }

    /// Whether the block with `header` executes directly after `head`, whose state this is.
    pub fn is_next_block(&self, head: &ChainHead, header: &Header) -> bool {
        header.epoch == self.get_epoch()
            && header.height == head.height.next()
            && header.get_parent_hash() == self.get_expected_parent_hash(head)
    }
}
