//! Verified reads of an application's state.

use handoff_types::{Checkpoint, Position, SignedCheckpoint, StateProof};
use handoff_verifier::{TrustedState, read_state_value};

use super::LightClient;
use super::error::{LightClientError, Result};
use super::selection::Selection;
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

fn check_position(proof: &impl Proof, min_position: Option<Position>) -> Result<()> {
    let log_size = proof.get_checkpoint().checkpoint.log_size;
    match min_position.filter(|position| position.0 >= log_size) {
        Some(min_position) => Err(LightClientError::OldCheckpoint { min_position, log_size }),
        None => Ok(()),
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
        let fetch_proof = |provider: NodeClient, min_position| async move {
            let proof = provider.get_state_proof(key, min_position).await?.decode()?;
            let proof = StateProof { key: key.into(), ..proof };
            let decoded = decode_page(&proof)?;
            Ok(DecodedProof(proof, decoded))
        };
        let DecodedProof(proof, decoded) =
            self.adopt_state_proof(min_position, fetch_proof).await?;
        Ok((proof, decoded))
    }

    /// Adopts a proof of the state that includes the entry at `min_position`.
    ///
    /// One provider can replay an old proof while the others refuse. So if the trusted log or a
    /// provider's checkpoint is longer than the best proof's, the call is repeated once from that size.
    pub(super) async fn adopt_state_proof<T: Proof, F: Future<Output = Result<T>>>(
        &mut self,
        min_position: Option<Position>,
        fetch_proof: impl Fn(NodeClient, Option<Position>) -> F,
    ) -> Result<T> {
        let fetch_proof = &fetch_proof;
        let fetch_from = |min_position| {
            move |provider| async move {
                let proof = fetch_proof(provider, min_position).await?;
                check_position(&proof, min_position).map(|()| proof)
            }
        };
        let (trusted_size, mut last_position) = (self.get_trusted_log_size(), None);
        let check_selection = |selection: &Selection<T>| {
            last_position = selection.max_log_size.max(trusted_size).checked_sub(1).map(Position);
            check_position(&selection.proof, last_position)
        };
        let mut result = self.adopt_highest_if(fetch_from(min_position), check_selection).await;
        if result.is_err() && last_position.is_some() {
            result = self.adopt_highest(fetch_from(last_position)).await;
        }
        Ok(result?.1)
    }
}
