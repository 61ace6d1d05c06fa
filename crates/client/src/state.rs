//! Reading the state of an application other than the ledger from one node.

use handoff_api::{StateProofInfo, StateValue};
use handoff_types::Position;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{ClientError, NodeClient};

fn build_state_path(key: &str) -> String {
    format!("/v1/state/{}", utf8_percent_encode(key, NON_ALPHANUMERIC))
}

impl NodeClient {
    /// Returns the present value of `key`, without a proof.
    pub async fn get_state_value(&self, key: &str) -> Result<StateValue, ClientError> {
        self.get_json(&build_state_path(key)).await
    }

    /// Returns the proof of `key` at a checkpoint that includes `min_position`, or else the present value.
    pub async fn get_state_proof(
        &self,
        key: &str,
        min_position: Option<Position>,
    ) -> Result<StateProofInfo, ClientError> {
        let query =
            min_position.map(|position| format!("?min_position={position}")).unwrap_or_default();
        self.get_json(&format!("{}/proof{query}", build_state_path(key))).await
    }
}
