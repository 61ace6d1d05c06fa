//! Signed transactions, and the verification of their signatures.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{
    Hash, PublicKey, Randomness, Signature, SigningKey, define_bytes, verify_batch,
};
use serde::{Deserialize, Serialize};

use crate::application::hex_bytes;
use crate::limited::{read_bytes, read_string};
use crate::limits::{
    MAX_ADDRESS_BYTES, MAX_APPLICATION_BYTES, MAX_APPLICATION_WORK, MAX_CONTACT_BYTES,
    MAX_EXPIRY_TIME_MS, MAX_NAME_BYTES, MAX_PROPOSAL_ACCOUNTS, MAX_REFERENCE_BYTES,
};
use crate::operator::{check_metadata, read_operator_action};
use crate::{
    Amount, ChainId, Domain, Epoch, Feature, Nonce, Proposal, ProtocolVersion, ProvenKeys,
    SigningDomain, Stake, get_encoded_size, is_valid_address,
};

/// The encoded size of a transfer without a reference.
pub const MIN_TRANSFER_BYTES: usize = 165;

/// An account is named by its Ed25519 public key.
pub type AccountId = PublicKey;

define_bytes!(
    /// The expiry time (48 bits, big-endian), then the first 26 bytes of the signed digest.
    ///
    /// With the expiry in the id, the id alone proves that a transaction can no longer commit.
    TransactionId,
    32
);

impl TransactionId {
    pub fn get_expiry_ms(&self) -> u64 {
        let mut bytes = [0; 8];
        bytes[2..].copy_from_slice(&self.0[..6]);
        u64::from_be_bytes(bytes)
    }
}

/// What a transaction does. All but `Transfer` and `Application` are system actions, which a
/// validator's owner sends, or its operator inside an `Operate`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Transfer {
        recipient: AccountId,
        amount: Amount,
        #[serde(default)]
        #[borsh(deserialize_with = "read_string::<MAX_REFERENCE_BYTES>")]
        reference: String,
    },
    Join {
        stake: Stake,
        keys: Box<ProvenKeys>,
        #[borsh(deserialize_with = "read_string::<MAX_ADDRESS_BYTES>")]
        address: String,
    },
    Leave {},
    SetStake {
        stake: Stake,
    },
    RotateKeys {
        keys: Box<ProvenKeys>,
    },
    SetAddress {
        #[borsh(deserialize_with = "read_string::<MAX_ADDRESS_BYTES>")]
        address: String,
    },
    /// Drops the sender from the frozen set of `epoch`, whose handoff is late.
    Withdraw {
        epoch: Epoch,
    },
    /// Offers the sender's validator and its bonded stake to the account `owner`. It replaces an
    /// earlier offer, and an offer to the sender itself only cancels that.
    SetOwner {
        owner: AccountId,
    },
    Vote {
        proposal: Box<Proposal>,
    },
    RetractVote {
        proposal: Box<Proposal>,
    },
    /// Moves the validator of `account`, which has offered it, to the sender.
    AcceptOwnership {
        account: AccountId,
    },
    /// Bytes that only the chain's application interprets. The ledger refuses them.
    Application {
        /// The transaction takes at least this many bytes of a block's capacity, at most 65,536. The
        /// application states how much its execution needs.
        #[serde(default)]
        work: u32,
        /// At most 65,536 bytes.
        #[borsh(deserialize_with = "read_bytes::<MAX_APPLICATION_BYTES>")]
        #[serde(with = "hex_bytes")]
        #[cfg_attr(feature = "schema", schema(value_type = String))]
        data: Arc<[u8]>,
    },
    /// Names the key that may send `operate` for the sender's validator, or revokes it with `null`. The
    /// validator's emergency votes end with its previous operator.
    SetOperator {
        operator: Option<AccountId>,
    },
    /// Replaces the name and the contact of the sender's validator. Neither may contain a control
    /// character.
    SetMetadata {
        /// At most 64 bytes.
        #[borsh(deserialize_with = "read_string::<MAX_NAME_BYTES>")]
        name: String,
        /// At most 128 bytes.
        #[borsh(deserialize_with = "read_string::<MAX_CONTACT_BYTES>")]
        contact: String,
    },
    /// Executes `action` for the validator of the owner `account`, whose operator is the sender.
    Operate {
        account: AccountId,
        /// A rotation, an address, metadata, a resumption, or a vote or its retraction for `drop`,
        /// `remove` or `freeze_now`.
        #[borsh(deserialize_with = "read_operator_action")]
        #[cfg_attr(feature = "schema", schema(no_recursion))]
        action: Box<Action>,
    },
    /// Returns the sender's suspended validator to the pending set.
    Resume {},
}

impl Action {
    /// Returns the first protocol version whose blocks may contain this action.
    pub fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::Application { .. } => Feature::ApplicationTransactions.get_first_version(),
            Self::SetOperator { .. } | Self::SetMetadata { .. } | Self::Operate { .. } => {
                Feature::ValidatorProfiles.get_first_version()
            }
            Self::Resume {} => Feature::Suspension.get_first_version(),
            Self::Vote { proposal } | Self::RetractVote { proposal } => {
                proposal.get_first_version()
            }
            _ => ProtocolVersion::V1,
        }
    }

    /// Votes count too: they share the priority and the per-block limit of stake changes.
    pub fn is_stake_change(&self) -> bool {
        !matches!(self, Self::Transfer { .. } | Self::Application { .. })
    }

    pub fn has_key_proof(&self) -> bool {
        matches!(self.get_inner_action(), Self::Join { .. } | Self::RotateKeys { .. })
    }

    /// Whether a validator's owner pays no fee for this action, so that no fee and no empty balance
    /// can prevent a decision or the replacement of a key.
    pub fn is_free_for_validators(&self) -> bool {
        self.get_free_action().is_some()
    }

    pub fn get_free_action(&self) -> Option<FreeAction> {
        match self {
            Self::Vote { .. } | Self::RetractVote { .. } => Some(FreeAction::Vote),
            Self::Withdraw { .. } => Some(FreeAction::Withdraw),
            Self::RotateKeys { .. } => Some(FreeAction::RotateKeys),
            Self::AcceptOwnership { account } => {
                Some(FreeAction::AcceptOwnership { account: *account })
            }
            Self::SetOperator { .. } => Some(FreeAction::SetOperator),
            Self::SetMetadata { .. } => Some(FreeAction::SetMetadata),
            Self::Resume {} => Some(FreeAction::Resume),
            Self::Operate { account, .. } => Some(FreeAction::Operate { account: *account }),
            _ => None,
        }
    }

    fn check_form(&self) -> Result<(), TransactionError> {
        match self {
            Self::Transfer { amount: Amount(0), .. } => Err(TransactionError::ZeroAmount),
            Self::Transfer { reference, .. } if reference.len() > MAX_REFERENCE_BYTES => {
                Err(TransactionError::Reference(reference.len()))
            }
            Self::Join { address, .. } | Self::SetAddress { address }
                if !is_valid_address(address) =>
            {
                Err(TransactionError::Address)
            }
            Self::SetOwner { owner } if owner.has_small_order() => {
                Err(TransactionError::SmallOrderOwner)
            }
            Self::Vote { proposal } | Self::RetractVote { proposal } => proposal.check_form(),
            Self::Application { data, .. } if data.len() > MAX_APPLICATION_BYTES => {
                Err(TransactionError::ApplicationData(data.len()))
            }
            Self::Application { work, .. } if *work > MAX_APPLICATION_WORK => {
                Err(TransactionError::Work(*work))
            }
            Self::SetOperator { operator: Some(operator) } if operator.has_small_order() => {
                Err(TransactionError::SmallOrderOperator)
            }
            Self::SetMetadata { name, contact } => check_metadata(name, contact),
            Self::Operate { action, .. } if action.is_allowed_for_operator() => action.check_form(),
            Self::Operate { .. } => Err(TransactionError::OwnerOnlyAction),
            _ => Ok(()),
        }
    }
}

/// A kind of action that is free for the owners that may send it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FreeAction {
    /// A vote or its retraction.
    Vote,
    Withdraw,
    RotateKeys,
    AcceptOwnership {
        account: AccountId,
    },
    SetOperator,
    SetMetadata,
    /// Any action of the operator of the validator that `account` owns.
    Operate {
        account: AccountId,
    },
    Resume,
}

/// The signed part of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionBody {
    pub sender: AccountId,
    pub nonce: Nonce,
    /// The transaction commits only in a block with an earlier timestamp.
    pub expires_at_ms: u64,
    pub action: Action,
}

impl TransactionBody {
    /// The hash that the id and the signature cover.
    pub fn compute_digest(&self, chain_id: &ChainId) -> Hash {
        Domain::Transaction.hash(&(chain_id, self))
    }

    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        self.build_id(&self.compute_digest(chain_id))
    }

    /// `digest` is the result of [`Self::compute_digest`].
    pub fn build_id(&self, digest: &Hash) -> TransactionId {
        let mut id = [0; 32];
        id[..6].copy_from_slice(&self.expires_at_ms.to_be_bytes()[2..]);
        id[6..].copy_from_slice(&digest.0[..26]);
        TransactionId(id)
    }

    /// Checks the rules that need neither state nor cryptography.
    pub fn check_form(&self) -> Result<(), TransactionError> {
        if self.expires_at_ms > MAX_EXPIRY_TIME_MS {
            return Err(TransactionError::Expiry(self.expires_at_ms));
        }
        if self.sender.has_small_order() {
            return Err(TransactionError::SmallOrderSender);
        }
        self.action.check_form()
    }

    /// Whether its form and its expiry let it execute at chain time `timestamp_ms`.
    #[inline]
    pub fn is_valid_at(&self, timestamp_ms: u64, parameters: &crate::Parameters) -> bool {
        let lifetime_ms = self.expires_at_ms.saturating_sub(timestamp_ms);
        (1..=parameters.max_expiry_ms).contains(&lifetime_ms) && self.check_form().is_ok()
    }

    /// `key` must be the key of `sender`. A [`Genesis`](crate::Genesis) as `domain` gives a bound
    /// signature, and a [`ChainId`] an unbound one.
    pub fn sign(self, domain: impl Into<SigningDomain>, key: &SigningKey) -> Transaction {
        let domain = domain.into();
        let signature = domain.sign_digest(&self.compute_digest(&domain.chain_id), key);
        Transaction { body: self, signature }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub body: TransactionBody,
    pub signature: Signature,
}

/// Why a transaction may never enter a block.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error(
        "the signature does not match the sender, the body, the chain id and any bound genesis hash"
    )]
    Signature,
    #[error("expires_at_ms is {0}, above the limit of {MAX_EXPIRY_TIME_MS}")]
    Expiry(u64),
    #[error("sender is a key of small order, for which anyone can sign")]
    SmallOrderSender,
    #[error("amount must be positive")]
    ZeroAmount,
    #[error("reference has {0} bytes, above the limit of {MAX_REFERENCE_BYTES}")]
    Reference(usize),
    #[error("address must be host:port")]
    Address,
    #[error("owner is a key of small order, which cannot send transactions")]
    SmallOrderOwner,
    #[error("accounts has {0} items, expected 1 to {MAX_PROPOSAL_ACCOUNTS} in increasing order")]
    ProposalAccounts(usize),
    #[error("data has {0} bytes, above the limit of {MAX_APPLICATION_BYTES}")]
    ApplicationData(usize),
    #[error("work is {0}, above the limit of {MAX_APPLICATION_WORK}")]
    Work(u32),
    #[error("operator is a key of small order, which cannot send transactions")]
    SmallOrderOperator,
    #[error("{field} has {actual} bytes, above the limit of {limit}")]
    MetadataLength { field: &'static str, actual: usize, limit: usize },
    #[error("{field} contains U+{code_point:04X}, expected no control character")]
    MetadataCharacter { field: &'static str, code_point: u32 },
    #[error(
        "this action needs the owner key: an operator key can only rotate keys, set the address or \
         the metadata, resume, and vote for drop, remove or freeze_now"
    )]
    OwnerOnlyAction,
}

impl Transaction {
    /// Returns the bytes of a block's capacity that it takes: its encoded size, or its `work` if that is larger.
    #[inline]
    pub fn compute_weight(&self) -> usize {
        match &self.body.action {
            Action::Transfer { reference, .. } => MIN_TRANSFER_BYTES + reference.len(),
            _ => get_encoded_size(self) + self.compute_excess_work(),
        }
    }

    /// Returns the length of an application transaction's data, and otherwise 0.
    pub fn count_application_bytes(&self) -> usize {
        if let Action::Application { data, .. } = &self.body.action { data.len() } else { 0 }
    }

    /// Returns the part of the weight that exceeds the encoded size.
    pub(crate) fn compute_excess_work(&self) -> usize {
        match self.body.action {
            Action::Application { work, .. } => {
                (work as usize).saturating_sub(get_encoded_size(self))
            }
            _ => 0,
        }
    }

    pub fn verify(
        self,
        domain: impl Into<SigningDomain>,
    ) -> Result<VerifiedTransaction, TransactionError> {
        let domain = domain.into();
        HashedTransaction::new(&domain.chain_id, self).verify(domain)
    }
}

/// An unverified transaction with its digest, so that its id and its verification share one hash.
pub struct HashedTransaction {
    pub(crate) digest: Hash,
    transaction: Transaction,
}

impl HashedTransaction {
    pub fn new(chain_id: &ChainId, transaction: Transaction) -> Self {
        Self { digest: transaction.body.compute_digest(chain_id), transaction }
    }

    /// Hashes all of `transactions` at once, which is faster than one at a time.
    pub fn hash_all(
        chain_id: &ChainId,
        transactions: Vec<Transaction>,
    ) -> impl ExactSizeIterator<Item = Self> + use<> {
        let digests = crate::compute_transaction_digests(chain_id, &transactions).into_iter();
        digests.zip(transactions).map(|(digest, transaction)| Self { digest, transaction })
    }

    pub fn get_id(&self) -> TransactionId {
        self.transaction.body.build_id(&self.digest)
    }

    pub fn get_transaction(&self) -> &Transaction {
        &self.transaction
    }

    fn verify(self, domain: SigningDomain) -> Result<VerifiedTransaction, TransactionError> {
        let body = &self.transaction.body;
        body.check_form()?;
        let (message, signature) = domain.decode_signature(&self.transaction, &self.digest);
        body.sender.verify(&message.0, &signature).map_err(|_| TransactionError::Signature)?;
        Ok(self.into_verified())
    }

    pub(crate) fn into_verified(self) -> VerifiedTransaction {
        VerifiedTransaction { digest: self.digest, transaction: self.transaction }
    }
}

pub(crate) fn verify_with_digests<'a>(
    domain: SigningDomain,
    items: impl Iterator<Item = (&'a Transaction, &'a Hash)> + Clone,
    randomness: &mut Randomness,
) -> Result<(), TransactionError> {
    items.clone().try_for_each(|(transaction, _)| transaction.body.check_form())?;
    let decoded = Vec::from_iter(items.map(|(transaction, digest)| {
        (&transaction.body.sender, domain.decode_signature(transaction, digest))
    }));
    let items =
        decoded.iter().map(|(sender, (message, signature))| (*sender, &message.0[..], signature));
    if verify_batch(items, randomness) { Ok(()) } else { Err(TransactionError::Signature) }
}

/// Returns one result for each transaction: one batch if all are valid, and bisection otherwise.
pub fn verify_each_transaction(
    domain: SigningDomain,
    transactions: Vec<Transaction>,
    randomness: &mut Randomness,
) -> Vec<Result<VerifiedTransaction, TransactionError>> {
    let hashed = transactions.into_iter().map(|raw| HashedTransaction::new(&domain.chain_id, raw));
    verify_hashed_transactions(domain, hashed.collect(), randomness)
}

/// Like [`verify_each_transaction`], for a caller that needed the ids first.
pub fn verify_hashed_transactions(
    domain: SigningDomain,
    mut transactions: Vec<HashedTransaction>,
    randomness: &mut Randomness,
) -> Vec<Result<VerifiedTransaction, TransactionError>> {
    if transactions.len() <= 1 {
        return transactions.into_iter().map(|hashed| hashed.verify(domain)).collect();
    }
    let items = transactions.iter().map(|hashed| (&hashed.transaction, &hashed.digest));
    if verify_with_digests(domain, items, randomness).is_ok() {
        return transactions.into_iter().map(|hashed| Ok(hashed.into_verified())).collect();
    }
    let second_half = transactions.split_off(transactions.len() / 2);
    let mut results = verify_hashed_transactions(domain, transactions, randomness);
    results.extend(verify_hashed_transactions(domain, second_half, randomness));
    results
}

/// A transaction whose form and signature this process has checked.
#[derive(Clone, Debug)]
pub struct VerifiedTransaction {
    digest: Hash,
    transaction: Transaction,
}

impl VerifiedTransaction {
    pub fn get_id(&self) -> TransactionId {
        self.transaction.body.build_id(&self.digest)
    }

    pub fn get_digest(&self) -> Hash {
        self.digest
    }

    pub fn get_transaction(&self) -> &Transaction {
        &self.transaction
    }

    pub fn into_transaction(self) -> Transaction {
        self.transaction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_can_spend_from_the_zero_account() {
        let (chain_id, sender) = (ChainId::from_name("test"), AccountId::default());
        let (recipient, reference) = (PublicKey([9; 32]), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), reference };
        let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
        let signature = Signature::default();
        assert!(sender.verify(&body.compute_digest(&chain_id).0, &signature).is_ok());
        let result = Transaction { body, signature }.verify(&chain_id);
        assert_eq!(result.err(), Some(TransactionError::SmallOrderSender));
    }
}
