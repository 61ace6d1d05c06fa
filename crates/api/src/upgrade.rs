//! The protocol versions of a node and of its chain.

use handoff_types::{AccountId, Amount, ProtocolVersion, Stake};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProtocolStatus {
    /// The version of the new blocks of `local_epoch`.
    pub active_version: ProtocolVersion,
    /// The newest version of this node's program, which also speaks the one before it.
    pub newest_version: ProtocolVersion,
    /// The same for its remote signer.
    pub signer_newest_version: Option<ProtocolVersion>,
    /// The chain's version, once it is newer than this node's program. The node then does not serve.
    pub required_version: Option<ProtocolVersion>,
    /// `upgrade` is `null` until a validator announces the version after `active_version`.
    pub upgrade: Option<UpgradeProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UpgradeStage {
    /// A freeze selects the version once `upgraded_stake` reaches `required_stake`.
    Announced,
    /// The next epoch has the version unless its support ends before the transcript commits.
    Selected,
    /// The next epoch has the version.
    Confirmed,
}

/// The support for the next version in the pending set, which is the one that a freeze would fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeProgress {
    pub version: ProtocolVersion,
    /// The first release that has `version`.
    pub release: String,
    pub stage: UpgradeStage,
    pub upgraded_stake: Amount,
    /// Five sixths of `total_stake`.
    pub required_stake: Amount,
    pub total_stake: Amount,
    /// Those that have not announced `version`, or have gone back since, largest first.
    pub outdated_validators: Vec<OutdatedValidator>,
}

impl UpgradeProgress {
    pub fn get_upgraded_fraction(&self) -> f64 {
        self.upgraded_stake.0 as f64 / self.total_stake.0 as f64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutdatedValidator {
    pub account: AccountId,
    pub stake: Stake,
    pub address: String,
    /// The validator's own text, which nobody verifies. It is empty unless the validator has set it.
    #[serde(default)]
    pub name: String,
    /// Likewise its own text, which says whom to call.
    #[serde(default)]
    pub contact: String,
}
