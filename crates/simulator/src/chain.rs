//! Keys and genesis files. Both are functions of their arguments, so runs share them.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_crypto::{SigningKey, hash_parts};
use handoff_signer::OnlineKeys;
use handoff_types::*;
use parking_lot::Mutex;

use crate::Config;

/// The wall clock at the start of every run.
pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
/// Accounts beyond those of the genesis validators, which joiners use.
pub const SPARE_ACCOUNT_COUNT: usize = 24;
const OPENING_BALANCE: Amount = Amount(1 << 40);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainConfig {
    /// One for each genesis validator.
    pub stakes: Vec<u64>,
    pub epoch_duration_ms: u64,
    pub leader_term_rounds: u64,
    pub block_interval_ms: u64,
    /// By default, each configuration has a name of its own.
    pub name: Option<String>,
}

pub struct Chain {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    /// Owner `i` runs genesis validator `i`.
    pub owners: Vec<SigningKey>,
    pub balances: Vec<(AccountId, Amount)>,
}

/// Derives the online keys that `owner` uses after `rotation_count` rotations.
pub fn derive_keys(owner: usize, rotation_count: usize) -> Arc<OnlineKeys> {
    static KEYS: Mutex<BTreeMap<(usize, usize), Arc<OnlineKeys>>> = Mutex::new(BTreeMap::new());
    let seed = hash_parts(&[format!("online keys {owner} {rotation_count}").as_bytes()]);
    let derive = || Arc::new(OnlineKeys::from_seed(&seed.0));
    KEYS.lock().entry((owner, rotation_count)).or_insert_with(derive).clone()
}

pub fn format_address(owner: usize) -> String {
    format!("node{owner}.invalid:1")
}

impl Chain {
    pub fn get_shared(config: &Config) -> Arc<Self> {
        type Key = (ChainConfig, bool, Amount, ProtocolVersion, u32);
        static CHAINS: Mutex<BTreeMap<Key, Arc<Chain>>> = Mutex::new(BTreeMap::new());
        let Config { has_stake_limits, transaction_fee, protocol_version, .. } = *config;
        let (chain, epoch_count) = (config.chain.clone(), config.max_inactive_epochs);
        let key = (chain, has_stake_limits, transaction_fee, protocol_version, epoch_count);
        let cached = CHAINS.lock().get(&key).cloned();
        cached.unwrap_or_else(|| {
            let chain = Arc::new(Self::run_ceremony(config));
            CHAINS.lock().insert(key, chain.clone());
            chain
        })
    }

    fn run_ceremony(config: &Config) -> Self {
        let Config {
            chain: ref config,
            has_stake_limits,
            transaction_fee,
            protocol_version,
            max_inactive_epochs,
            ..
        } = *config;
        let randomness = &mut Randomness::from_seed(0);
        let config_hash = hash_parts(&[format!("{config:?}").as_bytes()]);
        let chain_name = config.name.clone().unwrap_or(format!("simulation-{config_hash}"));
        let chain_id = ChainId::from_name(&chain_name);
        let owners: Vec<_> = (0..config.stakes.len() + SPARE_ACCOUNT_COUNT)
            .map(|owner| SigningKey::from_seed(&hash_parts(&[&owner.to_le_bytes()]).0))
            .collect();
        let balances: Vec<_> =
            owners.iter().map(|owner| (owner.get_public_key(), OPENING_BALANCE)).collect();
        let keys: Vec<_> = (0..config.stakes.len()).map(|owner| derive_keys(owner, 0)).collect();
        let register = |(owner, stake): (usize, &u64)| Registration {
            account: balances[owner].0,
            stake: Stake(*stake),
            keys: keys[owner].prove_keys(&chain_id, &balances[owner].0, randomness),
            address: format_address(owner),
        };
        let spec = GenesisSpec {
            format_version: GENESIS_FORMAT_VERSION,
            // The genesis files of releases up to 0.5.0 name no version.
            protocol_version: Some(protocol_version)
                .filter(|version| *version > ProtocolVersion::V5),
            application: None,
            chain_name,
            created_at_ms: GENESIS_TIME_MS,
            parameters: Parameters {
                epoch_duration_ms: config.epoch_duration_ms,
                leader_term_rounds: config.leader_term_rounds,
                block_interval_ms: config.block_interval_ms,
                max_expiry_ms: 60 * 60 * 1000,
                max_validators: limits::MAX_VALIDATORS as u16,
                has_stake_limits,
                transaction_fee,
                max_inactive_epochs,
                ..Parameters::default()
            },
            validators: config.stakes.iter().enumerate().map(register).collect(),
            balances_hash: hash_balances(&balances),
        };
        let genesis = handoff_dkg::ceremony::run_local(&spec, &keys, randomness);
        Self { genesis: genesis.expect("the specification is valid"), chain_id, owners, balances }
    }

    pub fn get_account(&self, owner: usize) -> AccountId {
        self.balances[owner].0
    }
}
