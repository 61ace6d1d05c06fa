//! Creating the files of a remote signer, and running it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use handoff_network::bind_listener;
use handoff_remote_signer::{
    Credentials, RecordFile, SigningService, encode_first_record, serve_nodes,
};
use handoff_signer::Keyring;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::NodeError;
use crate::files::{
    Config, ConnectionKeyFile, FileError, KEY_FILE_POLL_INTERVAL, KeyFileWatcher, Seed,
    create_signer_record, get_signer_marker_directory, read_genesis, retain_markers,
};
use crate::http::serve_signer_metrics;
use crate::runtime::describe_listen;

/// Creates the signer's record, and its connection key unless that exists. Fails if the record exists.
///
/// The new record covers nothing that the keys have signed before. The node's own record does.
pub fn initialize_signer(config: &Config) -> Result<(), FileError> {
    let signer = config.get_signer_config();
    let genesis = read_genesis(&config.genesis_file)?;
    let record = encode_first_record(&genesis);
    let record = record.map_err(|error| FileError::new(&config.genesis_file, error))?;
    if !signer.connection_key_file.exists() {
        ConnectionKeyFile { seed: Seed::generate() }.create(&signer.connection_key_file)?;
    }
    create_signer_record(&signer.record_file, &record)?;
    let directory = get_signer_marker_directory(config);
    let result = retain_markers(&directory, &Keyring(Vec::new()));
    result.map(drop).map_err(|error| FileError::new(&directory, error))
}

fn load_seeds(service: &SigningService, seeds: &[Seed], marker_directory: &Path) {
    let keyring = seeds.iter().map(Seed::derive_online_keys).collect();
    let generated_keys = retain_markers(marker_directory, &keyring).inspect_err(|error| {
        let directory = marker_directory.display();
        tracing::error!(%error, %directory, "cannot use the markers, so an added key waits for a nonce");
    });
    service.set_marked_seeds(seeds, &generated_keys.unwrap_or_default());
}

/// An unusable file leaves the previous keys in use.
fn reload_keys(
    mut watcher: KeyFileWatcher,
    service: &SigningService,
    marker_directory: &Path,
) -> ! {
    let mut logged_error = None;
    loop {
        std::thread::sleep(KEY_FILE_POLL_INTERVAL);
        let Some(result) = watcher.reload_keys() else { continue };
        let error = result
            .map(|file| load_seeds(service, &file.seeds, marker_directory))
            .err()
            .map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != logged_error) {
            tracing::error!(error, "the key file is unusable, so the previous keys stay in use");
            service.set_key_file_error(error.clone());
        }
        logged_error = error;
    }
}

/// Runs a signer until SIGTERM, SIGINT or a fatal error. The caller must then end the process.
pub fn run_signer(config: &Config) -> Result<(), NodeError> {
    let (signer, genesis) = (config.get_signer_config(), read_genesis(&config.genesis_file)?);
    let record = RecordFile::open(&signer.record_file, genesis.compute_hash());
    let record = record.map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            FileError::new(&signer.record_file, "is missing; `handoff signer init` creates it")
        }
        _ => FileError::new(&signer.record_file, error),
    })?;
    let (keys, mut watcher) = KeyFileWatcher::open(config)?;
    let source = watcher.get_passphrase_source();
    let key = ConnectionKeyFile::unlock(&signer.connection_key_file, source)?.derive_signing_key();
    let credentials = Credentials::new(key, genesis.compute_hash())?;
    let service = Arc::new(SigningService::new(&genesis.spec, record, &keys.seeds));
    let marker_directory = get_signer_marker_directory(config);
    load_seeds(&service, &keys.seeds, &marker_directory);
    drop(keys);
    let reloaded_service = service.clone();
    let reloader = std::thread::Builder::new().name("key-file".into());
    reloader.spawn(move || reload_keys(watcher, &reloaded_service, &marker_directory))?;

    if let Some(address) = signer.metrics_address {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { bind_listener(address) });
        let listener = listener.map_err(describe_listen("signer.metrics_address", address))?;
        let serve = serve_signer_metrics(listener, service.clone());
        std::thread::Builder::new()
            .name("metrics".into())
            .spawn(move || runtime.block_on(serve))?;
    }

    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let (name, address) = ("signer.listen_address", signer.listen_address);
        let listener =
            bind_listener(address).map_err(|cause| NodeError::Listen { name, address, cause })?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let _ignored_hangups = signal(SignalKind::hangup())?;
        tracing::info!(%address, version = env!("CARGO_PKG_VERSION"), "started the signer");
        tokio::select! {
            error = serve_nodes(listener, credentials, service) => {
                let cause = format!("cannot write {}: {error}", signer.record_file.display());
                Err(NodeError::Thread { thread: "signing".into(), cause })
            }
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    });
    runtime.shutdown_background();
    result
}
