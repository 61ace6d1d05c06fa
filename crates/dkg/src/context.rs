//! What every role of a participant needs during one call: time, keys and outputs.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use handoff_signer::Keyring;
use handoff_types::{
    Channel, Epoch, ProtocolVersion, PublicKey, Randomness, Transport, Validator, ValidatorIndex,
    ValidatorSet, VersionRange, encode,
};
use tracing::warn;

use crate::gate::{GateLog, GateStep};
use crate::lag::LagEstimator;
use crate::{DkgProfile, Envelope, Event, Message};

/// A response follows up to this many heavy steps of other nodes, such as a dealing and two sums.
const LAGS_PER_TIMEOUT: u32 = 3;

/// The state that the roles share and that outlives every epoch.
pub(crate) struct Local {
    pub keyring: Keyring,
    pub randomness: Randomness,
    pub versions: VersionRange,
    /// The version of the current epoch.
    pub active_version: ProtocolVersion,
    pub is_replica_ready: bool,
    pub profile: DkgProfile,
    pub step_timeout: Duration,
    pub lag_estimator: LagEstimator,
    pub gate_log: GateLog,
    /// Validators that sent something invalid in this epoch. Their messages are dropped.
    pub excluded_identities: BTreeSet<PublicKey>,
    pub events: Vec<Event>,
    /// Messages to this node, which a transport would drop. Empty between calls.
    pub loopback: VecDeque<Message>,
}

pub(crate) struct Context<'a> {
    pub now: Duration,
    pub epoch: Epoch,
    pub local: &'a mut Local,
    pub transport: &'a mut dyn Transport,
}

impl Context<'_> {
    fn get_lag(&self) -> Duration {
        self.local.lag_estimator.get_lag(self.now)
    }

    /// Returns the time by which this node's lag extends every timeout.
    pub fn get_timeout_extension(&self) -> Duration {
        LAGS_PER_TIMEOUT * self.get_lag()
    }

    /// Returns the time without a further response after which the first responses count as complete.
    pub fn get_quiet_period(&self) -> Duration {
        (self.local.step_timeout + self.get_lag()) / 5
    }

    pub fn has_expired(&self, deadline: Duration) -> bool {
        self.now.saturating_sub(self.get_timeout_extension()) >= deadline
    }

    /// Logs a step of the handoff that ends the current epoch.
    pub fn record_step(&mut self, step: GateStep) {
        self.local.gate_log.record_step(self.epoch.next(), step);
    }

    pub fn find_own_index(&self, validators: &ValidatorSet) -> Option<ValidatorIndex> {
        self.local.keyring.find_membership(validators).map(|membership| membership.index)
    }

    /// Ignores `validator` for the rest of the epoch, because it sent an invalid `item_name`.
    pub fn exclude_validator(&mut self, validator: &Validator, item_name: &str) {
        if self.local.excluded_identities.insert(validator.keys.identity_key) {
            warn!(account = %validator.account, "a validator sent an invalid {item_name}");
        }
    }

    pub fn is_excluded(&self, validator: &Validator) -> bool {
        self.local.excluded_identities.contains(&validator.keys.identity_key)
    }

    /// Whether the validator is this node, or a connected peer that can take part in this epoch.
    pub fn is_reachable(&self, validators: &ValidatorSet, index: ValidatorIndex) -> bool {
        self.can_reach(&validators[index].keys.identity_key)
    }

    pub fn can_reach(&self, identity_key: &PublicKey) -> bool {
        self.local.keyring.has_identity(identity_key)
            || (self.transport.is_connected(identity_key)
                && self.transport.may_speak_version(identity_key, self.local.active_version))
    }

    /// Returns the first `count` reachable validators of `order`.
    pub fn select_reachable(
        &self,
        validators: &ValidatorSet,
        order: impl IntoIterator<Item = ValidatorIndex>,
        count: usize,
    ) -> Vec<ValidatorIndex> {
        order
            .into_iter()
            .filter(|index| self.is_reachable(validators, *index))
            .take(count)
            .collect()
    }

    /// Returns the shortest prefix of `order` whose reachable validators hold `stake`, or all of it.
    pub fn select_prefix<'a>(
        &self,
        validators: &ValidatorSet,
        order: &'a [ValidatorIndex],
        stake: u128,
    ) -> &'a [ValidatorIndex] {
        let mut reachable_stake = 0;
        let last = order.iter().position(|index| {
            if self.is_reachable(validators, *index) {
                reachable_stake += validators.sum_stake([*index]);
            }
            reachable_stake >= stake
        });
        last.map_or(order, |last| &order[..=last])
    }

    /// Sends to members of `validators`, which may include this node.
    pub fn send(
        &mut self,
        validators: &ValidatorSet,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        message: Message,
    ) {
        let identities = recipients.into_iter().map(|index| validators[index].keys.identity_key);
        self.send_to_identities(identities, message);
    }

    /// Like [`Self::send`], for recipients from several sets.
    pub fn send_to_identities(
        &mut self,
        identities: impl IntoIterator<Item = PublicKey>,
        message: Message,
    ) {
        let (own, peers): (Vec<_>, Vec<_>) = identities
            .into_iter()
            .partition(|identity_key| self.local.keyring.has_identity(identity_key));
        if !own.is_empty() {
            self.local.loopback.push_back(message.clone());
        }
        self.send_to_peers(&peers, message);
    }

    pub fn send_to_peers(&mut self, peers: &[PublicKey], message: Message) {
        if !peers.is_empty() {
            self.transport.send(peers, Channel::Keys, encode(&Envelope::new(self.epoch, message)));
        }
    }

    /// Sends to every connected peer, observers included.
    pub fn broadcast(&mut self, message: Message) {
        self.send_to_peers(&self.transport.list_peers(), message);
    }
}
