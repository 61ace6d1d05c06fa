//! The preconditions of an upgrade. Checking them changes no file, so the earlier release may be
//! running, and can still start after a refusal.

use std::fs::File;
use std::path::{Path, PathBuf};

use handoff_chain::{Application, Chain};
use handoff_engine::{EngineError, Options, read_chain};
use handoff_signer::Keyring;
use handoff_staking::Staking;
use handoff_storage::{
    FORMAT_VERSION, Storage, count_conversion_bytes, read_available_bytes, read_format_version,
};
use handoff_types::{Epoch, Genesis, Randomness, SafetyRecord};

use crate::NodeError;
use crate::files::{Config, FileError, Role, read_application_genesis, read_balances};
use crate::key_source::read_keyring;
use crate::preflight::check_local_files;

/// The format version of release 0.4.0, whose state does not record changes of owners.
const UNRECORDED_OWNERS_VERSION: u32 = 3;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{name}: {problem}; {remedy}")]
pub struct UnmetPrecondition {
    /// `configuration`, `stored_state`, `keys`, `free_space`, `owner_change` or `recovery`.
    pub name: &'static str,
    pub problem: String,
    pub remedy: String,
}

#[derive(Clone, Debug)]
pub struct UpgradeReport {
    /// `None` if the directory has no readable journal.
    pub stored_format_version: Option<u32>,
    /// The version to which a start converts the directory.
    pub format_version: u32,
    pub unmet_preconditions: Vec<UnmetPrecondition>,
    /// Possible copies of keys that an earlier release left behind. They prevent no start.
    pub temporary_key_files: Vec<PathBuf>,
}

impl UnmetPrecondition {
    fn new(name: &'static str, problem: impl ToString, remedy: impl ToString) -> Self {
        Self { name, problem: problem.to_string(), remedy: remedy.to_string() }
    }
}

fn report_state_error(error: impl ToString) -> UnmetPrecondition {
    let remedy = "repair or replace data_directory as in the runbook, while the other nodes run";
    UnmetPrecondition::new("stored_state", error, remedy)
}

fn measure_free_space(config: &Config) -> u64 {
    let directory = File::open(&config.data_directory).ok();
    directory.as_ref().and_then(read_available_bytes).unwrap_or(u64::MAX)
}

fn check_free_space(config: &Config, available_bytes: u64) -> Result<(), UnmetPrecondition> {
    // Only a pruning node frees space by itself.
    let can_remove_index = config.retained_log_entries.is_some();
    let required_bytes = count_conversion_bytes(&config.data_directory, can_remove_index)
        .map_err(report_state_error)?;
    if available_bytes >= required_bytes {
        return Ok(());
    }
    Err(UnmetPrecondition::new(
        "free_space",
        format!(
            "the conversion needs {required_bytes} free bytes, but the disk has {available_bytes}"
        ),
        "enlarge the disk, or delete files outside data_directory",
    ))
}

/// Returns the keys, unless they are in a remote signer. That still runs the earlier release, whose
/// protocol may differ.
fn check_configuration<A: Application>(
    config: &Config,
    genesis: &Genesis,
) -> Result<Option<Keyring>, NodeError> {
    check_local_files::<A>(config, genesis, true)?;
    config.remote_signer.is_none().then(|| read_keyring(config)).transpose()
}

/// What a start would load.
struct StoredState {
    version: u32,
    chain: Chain,
    record: SafetyRecord,
    /// The epoch up to which an earlier release's recovery plan requested handoffs.
    first_trusted_epoch: Epoch,
}

impl StoredState {
    fn read<A: Application>(
        config: &Config,
        genesis: &Genesis,
        version: u32,
    ) -> Result<Self, EngineError> {
        let (storage, recovered) = Storage::open_read_only(&config.data_directory)?;
        storage.check_conflict()?;
        let load_balances =
            || read_balances(&config.balances_file).map_err(|error| error.to_string());
        Ok(Self {
            version,
            chain: read_chain::<A>(&storage, genesis, &load_balances, &mut Randomness::from_os())?,
            record: recovered.safety.unwrap_or_default(),
            first_trusted_epoch: storage.read_recovery_metadata()?.first_trusted_epoch,
        })
    }

    fn check_keys(
        &self,
        role: Role,
        keyring: &Keyring,
        genesis: &Genesis,
    ) -> Result<(), UnmetPrecondition> {
        let options = Options { is_observer: role == Role::Observer, ..Options::default() };
        (options.check_role(&self.record, keyring, self.chain.get_view(), genesis))
            .map_err(|error| UnmetPrecondition::new("keys", error, "otherwise a start exits"))
    }

    /// This release requests those handoffs only through a generation, which such a plan lacks.
    fn check_recovery(&self) -> Result<(), UnmetPrecondition> {
        let (epoch, expected) = (self.chain.get_view().get_epoch(), self.first_trusted_epoch);
        if self.version == FORMAT_VERSION || epoch >= expected {
            return Ok(());
        }
        Err(UnmetPrecondition::new(
            "recovery",
            format!("an earlier release's recovery has not replaced the key of epoch {epoch} yet"),
            format!(
                "run that release until epoch {expected} has begun, or repeat `handoff recover` with \
                 this one; if other nodes are already upgraded, move data_directory aside"
            ),
        ))
    }

    fn check_owners(&self) -> Result<(), UnmetPrecondition> {
        let (view, staking) = (self.chain.get_view(), Staking::find_in_snapshot(&self.chain));
        let owners = staking.iter().flat_map(|staking| staking.list_pending_owners(view));
        let owners: Vec<_> = owners.map(|owner| owner.to_string()).collect();
        if self.version != UNRECORDED_OWNERS_VERSION || owners.is_empty() {
            return Ok(());
        }
        Err(UnmetPrecondition::new(
            "owner_change",
            format!(
                "in epoch {}, a change of owner to {} may be pending, and release 0.4.0 does not record \
             whose vote it moves",
                view.get_epoch(),
                owners.join(", ")
            ),
            format!(
                "run release 0.4.0 until epoch {} has begun; if other nodes are already upgraded, pass \
             --allow-pending-owner-change to `handoff node`",
                view.get_effective_epoch()
            ),
        ))
    }
}

/// Lists the files `.tmp??????` beside the key file. A running node's exists for a moment.
fn list_temporary_key_files(key_file: &Path) -> Vec<PathBuf> {
    let directory =
        std::path::absolute(key_file).ok().and_then(|path| path.parent()?.read_dir().ok());
    let entries = directory.into_iter().flatten().flatten();
    let is_temporary = |name: &[u8]| name.strip_prefix(b".tmp").is_some_and(|rest| rest.len() == 6);
    let temporary = entries.filter(|entry| is_temporary(entry.file_name().as_encoded_bytes()));
    temporary.map(|entry| entry.path()).collect()
}

/// Lists every reason for which this build would refuse to start with `config`. It needs the memory
/// and the time of a start. Fails if the genesis file is unusable.
pub fn check_upgrade<A: Application>(config: &Config) -> Result<UpgradeReport, FileError> {
    let genesis = read_application_genesis::<A>(&config.genesis_file)?;
    let version = read_format_version(&config.data_directory);
    let stored_format_version = version.as_ref().ok().copied().flatten();
    let keyring = check_configuration::<A>(config, &genesis).map_err(|error| {
        UnmetPrecondition::new("configuration", error, "correct that file or setting")
    });
    let mut results = vec![keyring.clone().map(drop)];
    match version {
        Err(error) => results.push(Err(report_state_error(error))),
        Ok(None) => results.push(Err(UnmetPrecondition::new(
            "stored_state",
            format!("{} has no journal", config.data_directory.display()),
            "pass the configuration of the node to upgrade; a new node needs no upgrade",
        ))),
        Ok(Some(version)) => {
            results.push(check_free_space(config, measure_free_space(config)));
            match StoredState::read::<A>(config, &genesis, version) {
                Err(error) => results.push(Err(report_state_error(error))),
                Ok(state) => {
                    let keyring = keyring.ok().flatten();
                    results.extend(
                        keyring.map(|keyring| state.check_keys(config.role, &keyring, &genesis)),
                    );
                    results.extend([state.check_owners(), state.check_recovery()]);
                }
            }
        }
    }
    Ok(UpgradeReport {
        stored_format_version,
        format_version: FORMAT_VERSION,
        unmet_preconditions: results.into_iter().filter_map(Result::err).collect(),
        temporary_key_files: list_temporary_key_files(&config.key_file),
    })
}

/// Fails if a start must not convert the data directory. Call it before [`crate::run_node`], which
/// checks the other preconditions itself. A directory that is already converted is not loaded.
pub fn check_conversion<A: Application>(
    config: &Config,
    allows_owner_change: bool,
) -> Result<(), FileError> {
    // The start reports an unreadable journal.
    let Ok(Some(version @ ..FORMAT_VERSION)) = read_format_version(&config.data_directory) else {
        return Ok(());
    };
    let describe =
        |unmet| FileError::new(&config.data_directory, format!("was not converted: {unmet}"));
    check_free_space(config, measure_free_space(config)).map_err(describe)?;
    let genesis = read_application_genesis::<A>(&config.genesis_file)?;
    let state = StoredState::read::<A>(config, &genesis, version)
        .map_err(report_state_error)
        .map_err(describe)?;
    state.check_recovery().map_err(describe)?;
    state
        .check_owners()
        .or_else(|unmet| if allows_owner_change { Ok(()) } else { Err(describe(unmet)) })
}

#[cfg(test)]
mod tests {
    use super::{Config, Path, check_free_space};

    #[test]
    fn only_a_directory_from_before_0_5_0_needs_free_space() {
        let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("../storage/tests");
        let build_config = |name| Config { data_directory: tests.join(name), ..Config::default() };
        let unmet = check_free_space(&build_config("version_2"), 4096).unwrap_err().to_string();
        assert!(
            unmet.starts_with("free_space: the conversion needs 4194304 free bytes"),
            "{unmet}"
        );
        check_free_space(&build_config("version_2"), 4 << 20).unwrap();
        check_free_space(&build_config("version_5"), 0).unwrap();
    }
}
