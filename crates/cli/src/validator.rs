//! `handoff validator`: stake changes, each of which prints its effective epoch, and profiles.

use std::path::{Path, PathBuf};

use anyhow::Result;
use handoff_client::api::parse_account;
use handoff_types::{
    AccountId, Action, AddressError, ChainId, Epoch, Stake, check_dialable_address,
};
use serde_json::json;

use crate::keys::KeyProofFile;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::reachability::measure_round_trip;
use crate::transactions::Sender;

pub fn parse_address(address: &str) -> Result<String, AddressError> {
    check_dialable_address(address).map(|()| address.into())
}

#[derive(clap::Args)]
pub struct Address {
    /// Where peers reach the validator
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
}

#[derive(clap::Args)]
pub struct KeysPath {
    /// The output of `handoff keys prove`
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check that a running node is reachable at an address and holds the keys
    Check {
        #[command(flatten)]
        keys: KeysPath,
        #[command(flatten)]
        address: Address,
    },
    /// Bond stake from the owner's balance and become a validator
    Join {
        #[command(flatten)]
        keys: KeysPath,
        /// The amount to bond
        #[arg(long)]
        stake: Stake,
        #[command(flatten)]
        address: Address,
        #[command(flatten)]
        sender: Sender,
    },
    /// Stop being a validator. The stake returns after the unbonding period
    Leave(Sender),
    /// Return a suspended validator to the set. Start its node first
    Resume(Sender),
    /// Bond or unbond the difference to a new stake
    SetStake {
        /// The new total
        #[arg(long)]
        stake: Stake,
        #[command(flatten)]
        sender: Sender,
    },
    /// Replace the validator's online keys
    RotateKeys {
        #[command(flatten)]
        keys: KeysPath,
        #[command(flatten)]
        sender: Sender,
    },
    /// Change where peers reach the validator
    SetAddress {
        #[command(flatten)]
        address: Address,
        #[command(flatten)]
        sender: Sender,
    },
    /// Leave the frozen set of a late handoff, whose DKG then restarts. The stake unbonds
    Withdraw {
        /// The epoch that the late handoff would begin
        #[arg(long)]
        epoch: Epoch,
        #[command(flatten)]
        sender: Sender,
    },
    /// Offer the validator and its bonded stake to another owner key, which must accept it
    SetOwner {
        /// The new owner, as hex or in the checksummed form. The present owner cancels an offer
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
        new_owner: AccountId,
        #[command(flatten)]
        sender: Sender,
    },
    /// Take over a validator that was offered to this owner key. The old owner's balance does not move
    AcceptOwnership {
        /// The present owner, which has run `validator set-owner`
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
        account: AccountId,
        #[command(flatten)]
        sender: Sender,
    },
    /// Name or revoke the operator key, which can rotate keys, set the address and the metadata, and
    /// cast emergency votes, but cannot move funds
    SetOperator {
        /// The key's account, from `handoff keys generate-operator`. It replaces an earlier operator
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
        #[arg(required_unless_present = "revoke")]
        operator: Option<AccountId>,
        /// Leave the validator without an operator
        #[arg(long, conflicts_with = "operator")]
        revoke: bool,
        #[command(flatten)]
        sender: Sender,
    },
    /// Replace the validator's public name and contact, which other nodes show while it is missing
    SetMetadata {
        /// At most 64 bytes. It may be empty
        #[arg(long, value_name = "TEXT")]
        name: String,
        /// Whom to call, in at most 128 bytes. It may be empty
        #[arg(long, value_name = "TEXT")]
        contact: String,
        #[command(flatten)]
        sender: Sender,
    },
    /// Show each validator's operator key, name and contact
    Profiles(Nodes),
}

async fn check_connectivity(keys_path: &Path, address: String, output: &Output) -> Result<()> {
    let proof = KeyProofFile::read(keys_path)?;
    let identity_key = proof.keys.keys.identity_key;
    // The network logs why a node refuses the connection.
    let _log_guard = handoff_node::init_logging();
    let chain_id = ChainId::from_name(&proof.chain_name);
    let round_trip_ms =
        measure_round_trip(chain_id, identity_key, &address).await?.as_millis() as u64;
    output.print_result(&json!({ "identity_key": identity_key, "round_trip_ms": round_trip_ms }))
}

impl Command {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let (sender, action, chain_name) = match self {
            Self::Check { keys, address } => {
                return check_connectivity(&keys.keys, address.address, output).await;
            }
            Self::Join { keys, stake, address: Address { address }, sender } => {
                let KeyProofFile { chain_name, keys, .. } = KeyProofFile::read(&keys.keys)?;
                (sender, Action::Join { stake, keys: keys.into(), address }, Some(chain_name))
            }
            Self::RotateKeys { keys, sender } => {
                let KeyProofFile { chain_name, keys, .. } = KeyProofFile::read(&keys.keys)?;
                (sender, Action::RotateKeys { keys: keys.into() }, Some(chain_name))
            }
            Self::Withdraw { epoch, sender } => (sender, Action::Withdraw { epoch }, None),
            Self::SetOwner { new_owner: owner, sender } => {
                print_progress(format_args!(
                    "nothing moves until the key of {owner} runs `handoff validator accept-ownership`"
                ));
                (sender, Action::SetOwner { owner }, None)
            }
            Self::AcceptOwnership { account, sender } => {
                (sender, Action::AcceptOwnership { account }, None)
            }
            Self::SetOperator { operator, sender, .. } => {
                (sender, Action::SetOperator { operator }, None)
            }
            Self::SetMetadata { name, contact, sender } => {
                (sender, Action::SetMetadata { name, contact }, None)
            }
            Self::Profiles(nodes) => {
                let profiles = nodes.query(async |node| node.get_validator_profiles().await);
                return output.print_result(&profiles.await?);
            }
            Self::Resume(sender) => (sender, Action::Resume {}, None),
            Self::Leave(sender) => (sender, Action::Leave {}, None),
            Self::SetStake { stake, sender } => (sender, Action::SetStake { stake }, None),
            Self::SetAddress { address: Address { address }, sender } => {
                (sender, Action::SetAddress { address }, None)
            }
        };
        sender.send_action(action, chain_name, output).await
    }
}
