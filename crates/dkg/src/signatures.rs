//! Collects one signature per validator on one message, at a cost that follows stake.
//!
//! Only the largest signers that reach the threshold are verified, and small validators count only
//! after a step timeout. Their invalid signatures therefore cost nothing while the others suffice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::ConsensusSignature;
use handoff_types::{
    MultiSignature, SignatureCollector, Signers, Threshold, ValidatorIndex, ValidatorSet,
};

use crate::context::Context;
use crate::schedule::is_small;

pub(crate) struct SignaturePool {
    validators: Arc<ValidatorSet>,
    threshold: Threshold,
    message: Vec<u8>,
    signatures: BTreeMap<ValidatorIndex, ConsensusSignature>,
    /// The stake of the keys of `signatures`.
    stake: u128,
    /// Small validators count from this time on.
    small_signers_at: Duration,
    /// Whether the result has every signature that has arrived, instead of the fewest that suffice.
    pub includes_all_signers: bool,
    result: Option<MultiSignature>,
}

impl SignaturePool {
    pub fn new(
        validators: &Arc<ValidatorSet>,
        threshold: Threshold,
        message: Vec<u8>,
        context: &Context,
    ) -> Self {
        Self {
            validators: validators.clone(),
            threshold,
            message,
            signatures: BTreeMap::new(),
            stake: 0,
            small_signers_at: context.now + context.local.step_timeout,
            includes_all_signers: false,
            result: None,
        }
    }

    /// Keeps the first signature of each signer.
    pub fn add_signature(&mut self, signer: ValidatorIndex, signature: ConsensusSignature) {
        self.signatures.entry(signer).or_insert_with(|| {
            self.stake += self.validators.sum_stake([signer]);
            signature
        });
    }

    /// Removes the signature of `signer`, and the result, which may include it.
    pub fn remove_signature(&mut self, signer: ValidatorIndex) {
        if self.signatures.remove(&signer).is_some() {
            self.stake -= self.validators.sum_stake([signer]);
            self.result = None;
        }
    }

    pub fn get_stake(&self) -> u128 {
        self.stake
    }

    /// The senders of the held signatures, some of which may be unverified.
    pub fn get_signers(&self) -> Signers {
        self.signatures.keys().copied().collect()
    }

    pub fn get_result(&self) -> Option<&MultiSignature> {
        self.result.as_ref()
    }

    /// Whether a signature of `signer` could still complete the result.
    pub fn is_missing(&self, signer: ValidatorIndex) -> bool {
        self.result.is_none() && !self.signatures.contains_key(&signer)
    }

    /// Verifies one sum if the signatures reach the threshold. Returns whether it did.
    pub fn verify_sum(&mut self, context: &mut Context) -> bool {
        let validators = &self.validators;
        let required_stake = validators.get_required_stake(self.threshold);
        if self.result.is_some() || self.stake < required_stake {
            return false;
        }
        self.signatures.retain(|signer, _| !context.is_excluded(&validators[*signer]));
        self.stake = validators.sum_stake(self.signatures.keys().copied());
        let mut collector = SignatureCollector::new(validators.clone(), self.message.clone());
        for signer in validators.order_by_stake() {
            let is_deferred = context.now < self.small_signers_at && is_small(validators, signer);
            let is_complete = collector.get_stake() >= required_stake && !self.includes_all_signers;
            if is_deferred || is_complete {
                break;
            }
            if let Some(signature) = self.signatures.get(&signer) {
                collector.add_signature(signer, *signature);
            }
        }
        if collector.get_stake() < required_stake {
            return false;
        }
        self.result = collector.try_finish(self.threshold);
        for signer in collector.get_invalid_signers() {
            context.exclude_validator(&validators[*signer], "signature");
        }
        true
    }
}
