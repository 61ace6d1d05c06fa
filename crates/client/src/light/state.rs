//! Verified reads of the state of an application other than the ledger.

use handoff_types::{Checkpoint, Position, SignedCheckpoint, StateProof};
use handoff_verifier::{TrustedState, read_state_value};

use super::LightClient;
use super::error::{LightClientError, Result};
use super::update::Proof;
use crate::{NodeClient, get_unix_time_ms};

/// The value of a key after exactly the entries below the checkpoint's `log_size`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedValue {
    /// `value` is `None` if the key is proved to be absent.
    pub value: Option<Vec<u8>>,
    pub checkpoint: Checkpoint,
}

/// A proof with what the caller's decoder has read from its page.
struct DecodedProof<T>(StateProof, T);

impl<T> Proof for DecodedProof<T> {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.0.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_state_page(&self.0, get_unix_time_ms()).map(drop)?)
    }
}

impl LightClient {
    /// Returns the verified value of `key` in the application's `StateMap`, at the highest checkpoint
    /// that a provider proves.
    ///
    /// That checkpoint includes the entry at `min_position`. Without it, providers that all lie may
    /// present an old value.
    pub async fn fetch_state_value(
        &mut self,
        key: &str,
        min_position: Option<Position>,
    ) -> Result<VerifiedValue> {
        let decode_page = |proof: &StateProof| Ok(read_state_value(proof)?);
        let (proof, value) = self.fetch_state_page(key, min_position, decode_page).await?;
        Ok(VerifiedValue { value, checkpoint: proof.checkpoint.checkpoint })
    }

    /// Is like [`LightClient::fetch_state_value`] for any kind of table. A provider can send any page
    /// of the table, so `decode_page` must fail unless the page decides the value of `key`.
    pub async fn fetch_state_page<T>(
        &mut self,
        key: &str,
        min_position: Option<Position>,
        decode_page: impl Fn(&StateProof) -> Result<T>,
    ) -> Result<(StateProof, T)> {
        let decode_page = &decode_page;
        let fetch_proof = |provider: NodeClient| async move {
            let proof = provider.get_state_proof(key, min_position).await?.decode()?;
            let proof = StateProof { key: key.into(), ..proof };
            let log_size = proof.checkpoint.checkpoint.log_size;
            if let Some(min_position) = min_position.filter(|position| position.0 >= log_size) {
                return Err(LightClientError::OldCheckpoint { min_position, log_size });
            }
            let decoded = decode_page(&proof)?;
            Ok(DecodedProof(proof, decoded))
        };
        let DecodedProof(proof, decoded) = self.adopt_highest(fetch_proof).await?.1;
        Ok((proof, decoded))
    }
}
