//! The validators' operator keys and metadata.

use handoff_types::AccountId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `name` and `contact` are the validator's own text, which nobody verifies. Either may be empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorProfile {
    /// The validator's present owner.
    pub account: AccountId,
    /// The key that may send `operate` for it.
    pub operator: Option<AccountId>,
    pub name: String,
    pub contact: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorProfiles {
    /// Ordered by account. A validator with neither an operator nor metadata is omitted.
    pub profiles: Vec<ValidatorProfile>,
}
