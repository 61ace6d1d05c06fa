//! Starting, supervising and stopping a node.
//!
//! Threads: one for each actor, two for health, one each for the network, HTTP, the vote counter, the
//! account index, the replay window, the participation record and the key file or the remote signer,
//! and the caller's, which waits for a signal or a fatal error and applies new keys. Under load, HTTP starts
//! two further pools.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use handoff_chain::Application;
use handoff_engine::{
    ActorId, ActorInput, Actors, BoxedActor, Engine, EngineError, MIN_CPU_BOUND_VALIDATOR_COUNT,
    Options, Setup, open_engine, suspend_voting,
};
use handoff_ledger::Ledger;
use handoff_network::{Network, Settings, bind_listener};
use handoff_signer::Keyring;
use handoff_storage::{AccountIndex, DEFAULT_RUN_LENGTH, Disk, OsDisk, Storage, StorageError};
use handoff_sync::Archives;
use handoff_types::{Epoch, Genesis, Hash, Randomness, Round, TrustedHash};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

use crate::clock::{Clock, GetClockOffset};
use crate::files::{
    Config, FileError, Role, VoteCounterFile, WitnessFiles, read_application_genesis, read_balances,
};
use crate::handle::{Clients, Latest, Node};
use crate::health::{DirectoryMonitor, HealthMonitor};
use crate::host::{Mailboxes, NodeHost};
use crate::indexer::run_indexer;
use crate::key_source::{KeySource, SignerHost};
use crate::key_updates::{KeyUpdater, NodeKeys};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::participation::ParticipationStore;
use crate::resources::ResourceMonitor;
use crate::spiller::{DataDirectory, run_spiller};
use crate::stores::{create_stored_log, open_stores};
use crate::{NodeHandle, http, process};

/// On shared cores, a leader sends all copies of a block within this time, unless the nodes that
/// those copies wake take its core.
const BROADCAST_TIME: Duration = Duration::from_millis(40);
const VOTE_COUNTER_INTERVAL: Duration = Duration::from_secs(1);
/// How long a shutdown waits for the last write of the counter, whose file system may hang. The
/// counter is then as old as after a crash.
const VOTE_COUNTER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Store(#[from] handoff_store::StoreError),
    #[error("cannot listen on {name} {address}: {cause}")]
    Listen { name: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot use the signer at {address}: {cause}")]
    Signer { address: String, cause: io::Error },
    #[error("the {thread} thread failed: {cause}")]
    Thread { thread: String, cause: String },
    #[error("cannot start the node: {0}")]
    System(#[from] io::Error),
}

/// What the operator states about one start.
#[derive(Clone, Copy, Debug, Default)]
pub struct StartOptions {
    /// See [`Options::is_restored`].
    pub is_restored: bool,
    /// See [`Options::trusted_hash`].
    pub trusted_hash: Option<TrustedHash>,
}

pub type WrapActors = Box<dyn FnOnce(Actors, &Keyring) -> Actors>;

/// Extension points for a program that embeds a node. The default changes nothing.
pub struct Hooks {
    /// Called before the actors start.
    pub wrap_actors: WrapActors,
    /// Called for every reading of the system clock, also on the commit path, so it must not block.
    pub get_clock_offset_ms: GetClockOffset,
}

impl Default for Hooks {
    fn default() -> Self {
        Self { wrap_actors: Box::new(|actors, _| actors), get_clock_offset_ms: Box::new(|| 0) }
    }
}

/// Calls [`run_application_node`] with the ledger as the application.
pub fn run_node(config: &Config, options: StartOptions, hooks: Hooks) -> Result<(), NodeError> {
    run_application_node::<Ledger>(config, options, hooks)
}

/// Runs a node until SIGTERM, SIGINT or a fatal error. The caller must then end the process:
/// background threads may still be working, and all of their work is safe to interrupt.
pub fn run_application_node<A: Application>(
    config: &Config,
    options: StartOptions,
    hooks: Hooks,
) -> Result<(), NodeError> {
    let clock = Clock::new(hooks.get_clock_offset_ms);
    process::raise_file_limit();
    // The handlers come first: without them, SIGHUP stops the process, and PID 1 ignores SIGTERM.
    let signal_runtime = build_runtime()?;
    let handle_signal = |kind| signal_runtime.block_on(async { signal(kind) });
    let mut hangup = handle_signal(SignalKind::hangup())?;
    let mut terminate = handle_signal(SignalKind::terminate())?;
    let mut interrupt = handle_signal(SignalKind::interrupt())?;
    let mut stop_signal = pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });
    signal_runtime.spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP: only a restart reloads the configuration");
        }
    });
    let genesis = read_application_genesis::<A>(&config.genesis_file)?;
    // The keys may never become available, and the next start may lack the flag.
    if options.is_restored {
        record_restore(config, &genesis)?;
    }
    let stores = open_stores(config, &genesis)?;
    let keys = {
        let (config, genesis) = (config.clone(), genesis.clone());
        let load = move || build_runtime()?.block_on(KeySource::open(&config, &genesis));
        signal_runtime.block_on(run_loader(&mut stop_signal, load))?
    };
    let Some((key_source, node_keys, signer)) = keys else { return Ok(()) };
    let (counter_path, genesis_hash) = (config.get_vote_counter_file(), genesis.compute_hash());
    let load = move || Ok(VoteCounterFile::read(&counter_path, genesis_hash)?);
    let counter_file = signal_runtime.block_on(run_loader(&mut stop_signal, load))?;
    let Some(counter_file) = counter_file else { return Ok(()) };
    let vote_counter = counter_file.get_counter();
    let signer_progress = signer.as_ref().and_then(|signer| signer.get_status().witnessed_progress);
    let is_cpu_bound = is_cpu_bound_network(config, &genesis);
    if is_cpu_bound {
        process::set_batch_priority(Duration::ZERO);
    }
    let (failures, mut first_failure) = mpsc::unbounded_channel();
    let engine = {
        let (config, genesis, node_keys) = (config.clone(), genesis.clone(), node_keys.clone());
        let stores = stores.clone();
        let load = move || {
            // This thread yields to the nodes that share its cores.
            process::lower_thread_priority();
            load_engine::<A>(
                &config,
                options,
                (vote_counter, signer_progress),
                &genesis,
                &node_keys,
                stores,
            )
        };
        signal_runtime.block_on(run_loader(&mut stop_signal, load))?
    };
    let Some((Engine { actors, storage }, witnesses)) = engine else { return Ok(()) };
    let hasher_thread = HasherThread::spawn(&failures)?;

    let http_runtime = build_runtime()?;
    let api_listener = http_runtime.block_on(async { bind_listener(config.api_address) });
    let api_listener = api_listener.map_err(describe_listen("api_address", config.api_address))?;
    let mailboxes = Mailboxes::default();
    let node = Arc::new(Node {
        network: start_network(config, &genesis, &node_keys, mailboxes.clone())?,
        chain_id: genesis.spec.get_chain_id(),
        genesis_hash: genesis.compute_hash(),
        stored_log: stores
            .map(|stores| create_stored_log(stores, &storage, config, &genesis).into()),
        genesis,
        accounts: AccountIndex::open(&storage, DEFAULT_RUN_LENGTH)?,
        storage,
        run_id: Hash(Randomness::from_os().sample_bytes()),
        witnesses,
        latest: Latest::default(),
        metrics: Metrics::default(),
        participation: ParticipationStore::open(&config.data_directory),
        clients: Clients::new(mailboxes.payload.clone()),
        clock,
        signer,
        standby_identity: node_keys.get_standby_identity(),
    });
    // On a slow disk, the node may be ready before the sync actor's first status.
    let gaps = node.storage.history.list_gaps()?;
    node.latest.sync_status.send_modify(|status| {
        status.missing_entry_count =
            gaps.iter().map(|gap| gap.positions.end - gap.positions.start).sum();
    });
    if let Some(signer) = &node.signer {
        signer.attach_node(SignerHost {
            replica: mailboxes.replica.clone(),
            node: Arc::downgrade(&node),
        });
    }
    let (listen_address, api_address) =
        (node.network.get_local_address(), api_listener.local_addr()?);
    tracing::info!(%listen_address, %api_address, version = env!("CARGO_PKG_VERSION"), "started");

    let Actors {
        replica,
        journal,
        archive,
        snapshots,
        keys,
        sync,
        verifier,
        executor,
        payload,
        hasher,
    } = (hooks.wrap_actors)(actors, &node_keys.active);
    let launcher =
        Launcher { node: &node, mailboxes: &mailboxes, failures: &failures, is_cpu_bound };
    hasher_thread.start_task(launcher.build_task(hasher, &mailboxes.hasher));
    launcher.spawn_actor(keys, &mailboxes.keys)?;
    let replica_thread = launcher.spawn_actor(replica, &mailboxes.replica)?;
    let journal_thread = launcher.spawn_actor(journal, &mailboxes.journal)?;
    launcher.spawn_actor(archive, &mailboxes.archive)?;
    launcher.spawn_actor(snapshots, &mailboxes.snapshots)?;
    launcher.spawn_actor(executor, &mailboxes.executor)?;
    launcher.spawn_actor(payload, &mailboxes.payload)?;
    launcher.spawn_actor(verifier, &mailboxes.verifier)?;
    let sync_thread = launcher.spawn_actor(sync, &mailboxes.sync)?;
    let data_directory = &config.data_directory;
    let key_updater =
        KeyUpdater { node: &node, mailboxes: &mailboxes, data_directory, keys: node_keys };
    key_updater.publish_first_keys();
    let ((counter_stop, stop_receiver), counter_node) = (std::sync::mpsc::channel(), node.clone());
    let (end_sender, counter_end) = std::sync::mpsc::channel::<Infallible>();
    spawn_thread("vote-counter".into(), &failures, move || {
        let _end_sender = end_sender;
        write_vote_counters(counter_file, &counter_node, &stop_receiver)
    })?;
    if config.account_index {
        let index = node.accounts.clone();
        spawn_thread("indexer".into(), &failures, move || run_indexer(&index, is_cpu_bound))?;
    }
    if let Some(stored_log) = node.stored_log.clone() {
        let node = node.clone();
        spawn_thread("stores".into(), &failures, move || {
            stored_log.run_tasks(&*node, &Default::default())
        })?;
    }
    let (spiller_node, data_directory) =
        (node.clone(), DataDirectory(config.data_directory.clone()));
    spawn_thread("spiller".into(), &failures, move || run_spiller(&spiller_node, &data_directory))?;
    let writer_node = node.clone();
    let participation_thread = spawn_thread("participation".into(), &failures, move || {
        process::lower_thread_priority();
        writer_node.participation.run_writer(&writer_node.genesis.spec);
        Ok::<_, Infallible>(())
    })?;
    let directory_monitor = DirectoryMonitor::new(
        node.clone(),
        mailboxes.replica.clone(),
        config.data_directory.clone(),
    )?;
    let monitor = HealthMonitor::new(node.clone(), &directory_monitor);
    spawn_thread("disk-health".into(), &failures, move || directory_monitor.run_checks())?;
    let resource_monitor = ResourceMonitor::new(node.clone(), config);
    spawn_thread("resources".into(), &failures, move || resource_monitor.run_checks())?;
    spawn_thread("health".into(), &failures, move || monitor.run_checks())?;
    let (api_node, cors_origins) = (node.clone(), config.cors_origins.clone());
    spawn_thread("http".into(), &failures, move || {
        http_runtime.block_on(serve_api(
            api_listener,
            api_node,
            http::Settings { cors_origins, is_cpu_bound },
        ))
    })?;

    signal_runtime.block_on(async {
        let reload = key_updater.follow_keys(key_source.subscribe_keyrings(&node)?);
        tokio::select! {
            Some(failure) = first_failure.recv() => {
                node.latest.findings.send_modify(|findings| findings.has_failed = true);
                Err(failure)
            }
            () = &mut stop_signal => Ok(()),
            result = reload => Ok(result?),
        }
    })?;

    // The replica stops first, so that the journal receives all of its records.
    mailboxes.replica.close();
    replica_thread.join().ok();
    mailboxes.journal.close();
    journal_thread.join().ok();
    drop(counter_stop);
    if counter_end.recv_timeout(VOTE_COUNTER_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
        tracing::error!("vote_counter_file was not written within {VOTE_COUNTER_TIMEOUT:?}");
    }
    mailboxes.sync.close();
    sync_thread.join().ok();
    node.storage.journal.sync()?;
    node.participation.stop_writer();
    participation_thread.join().ok();
    tracing::info!("stopped");
    first_failure.try_recv().ok().map_or(Ok(()), Err)
}

/// Writes the counter periodically, and once more when the sender of `stop` is dropped.
///
/// A failed write is not fatal: the key file may be on a read-only mount, and the safety record does
/// not depend on the counter. The loss of a written file is.
fn write_vote_counters(
    mut file: VoteCounterFile,
    node: &Node,
    stop: &Receiver<Infallible>,
) -> Result<(), FileError> {
    let (mut is_running, mut has_failed) = (true, false);
    while is_running {
        is_running = stop.recv_timeout(VOTE_COUNTER_INTERVAL) == Err(RecvTimeoutError::Timeout);
        let counter = *node.latest.vote_counter.borrow();
        let error = file.raise_counter(counter).err();
        if let Some(error) = error.as_ref().filter(|_| !has_failed) {
            tracing::error!(
                %error,
                "cannot write the vote counter, so a restored data directory would go undetected; \
                 set vote_counter_file to a writable path"
            );
        }
        has_failed = error.is_some();
        file.check_identity()?;
    }
    Ok(())
}

pub(crate) fn describe_listen(
    name: &'static str,
    address: SocketAddr,
) -> impl Fn(io::Error) -> NodeError {
    move |cause| NodeError::Listen { name, address, cause }
}

fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().thread_name("http-blocking").enable_all().build()
}

fn record_restore(config: &Config, genesis: &Genesis) -> Result<(), StorageError> {
    let (storage, recovered) = Storage::open(Arc::new(OsDisk::open(&config.data_directory)?))?;
    storage.bind_genesis(genesis.compute_hash())?;
    storage.check_conflict()?;
    suspend_voting(&storage, &mut recovered.safety.unwrap_or_default())
}

fn load_engine<A: Application>(
    config: &Config,
    StartOptions { is_restored, trusted_hash }: StartOptions,
    (vote_counter, signer_progress): ((Epoch, Round), Option<(Epoch, Round)>),
    genesis: &Genesis,
    keys: &NodeKeys,
    stores: Option<Arc<handoff_store::Stores>>,
) -> Result<(Engine, Arc<WitnessFiles>), NodeError> {
    tracing::info!(data_directory = %config.data_directory.display(), "loading the state");
    process::configure_heap_growth(&config.data_directory.join("snapshots"));
    let balances_error = Cell::new(None);
    let load_balances = || {
        read_balances(&config.balances_file).map_err(|error| {
            let message = error.to_string();
            balances_error.set(Some(error));
            message
        })
    };
    let own_cores = std::thread::available_parallelism().ok().filter(|_| !config.shared_cores);
    let own_core_count = own_cores.map_or(1, usize::from);
    let disk: Arc<dyn Disk> = Arc::new(OsDisk::open(&config.data_directory)?);
    if let Some(warning) = crate::prune_full_disk::<A>(&disk, config, genesis, &keys.active)? {
        tracing::warn!("{warning}");
    }
    let witnesses = Arc::new(WitnessFiles::open(config, genesis.compute_hash())?);
    let result = open_engine::<A>(Setup {
        disk,
        genesis,
        load_balances: &load_balances,
        keyring: keys.active.clone(),
        options: Options {
            versions: handoff_types::VersionRange::SUPPORTED,
            is_restored,
            vote_counter,
            witness_store: Some(witnesses.clone()),
            signer_progress,
            max_unwitnessed_downtime_ms: config.max_unwitnessed_downtime_ms,
            is_observer: config.role == Role::Observer,
            is_standby: keys.is_standby(),
            trusted_hash,
            has_shared_cores: config.shared_cores,
            // The other actors need about half of the cores at the highest load.
            verifier_thread_count: own_core_count.div_ceil(2),
            dkg_profile: handoff_dkg::DkgProfile::for_host(config.shared_cores),
            max_pending_transactions: config.limits.max_pending_transactions,
            retained_log_entries: config.retained_log_entries,
            archives: select_archives(config),
            stores: stores.map(|stores| stores as _),
            spill_directory: Some(Arc::new(DataDirectory(config.data_directory.clone()))),
            snapshot_interval: config.limits.snapshot_interval,
            avoids_opening_balances: crate::files::is_absent_or_large(&config.balances_file),
        },
        randomness: Randomness::from_os(),
    });
    let engine =
        result.map_err(|error| balances_error.take().map_or(error.into(), NodeError::File));
    Ok((engine?, witnesses))
}

pub(crate) fn select_archives(config: &Config) -> Archives {
    match &config.archives {
        Some(addresses) => Archives::Listed(addresses.clone()),
        None => Archives::SeedsOrValidators(config.seeds.clone()),
    }
}

/// Whether so many nodes share this machine that background work delays their rounds.
/// `journal/measurements/handoff-on-shared-cores.md` has the gain of each setting that depends on it.
fn is_cpu_bound_network(config: &Config, genesis: &Genesis) -> bool {
    config.shared_cores && genesis.spec.validators.len() >= MIN_CPU_BOUND_VALIDATOR_COUNT
}

pub(crate) fn build_network_settings(
    config: &Config,
    genesis: &Genesis,
    keyring: &Keyring,
) -> Settings {
    let archives =
        config.archives.iter().flatten().filter(|address| !config.seeds.contains(address));
    Settings {
        genesis_hash: Some(genesis.compute_hash()),
        seeds: config.seeds.iter().chain(archives).cloned().collect(),
        max_observers: config.limits.max_observers,
        congestion_control: Some(config.congestion_control.clone()).filter(|name| !name.is_empty()),
        lower_thread_priority: process::lower_thread_priority,
        is_periodic_message: handoff_engine::Message::is_periodic_encoding,
        max_descriptors: process::get_socket_limit(),
        ..Settings::new(genesis.spec.get_chain_id(), keyring.clone(), config.listen_address)
    }
}

fn start_network(
    config: &Config,
    genesis: &Genesis,
    keys: &NodeKeys,
    mailboxes: Mailboxes,
) -> Result<Network, NodeError> {
    let settings = build_network_settings(config, genesis, &keys.active);
    let settings = Settings { lease_number: keys.get_lease_number(), ..settings };
    let network = Network::start(settings, move |event| mailboxes.deliver_event(event));
    network.map_err(describe_listen("listen_address", config.listen_address))
}

type Task = Box<dyn FnOnce() -> Result<(), EngineError> + Send>;

/// Starts actors on threads.
struct Launcher<'a> {
    node: &'a NodeHandle,
    mailboxes: &'a Mailboxes,
    failures: &'a mpsc::UnboundedSender<NodeError>,
    /// See [`is_cpu_bound_network`].
    is_cpu_bound: bool,
}

impl Launcher<'_> {
    fn build_task<T: ActorInput>(
        &self,
        mut actor: BoxedActor<T>,
        mailbox: &Arc<Mailbox<T>>,
    ) -> Task {
        let (host, mailbox) =
            (NodeHost::new(self.node, self.mailboxes, T::ACTOR_ID), mailbox.clone());
        let is_cpu_bound = self.is_cpu_bound;
        Box::new(move || {
            match T::ACTOR_ID {
                ActorId::Keys | ActorId::Hasher | ActorId::Snapshots if is_cpu_bound => {
                    process::set_idle_priority()
                }
                ActorId::Replica if is_cpu_bound => process::set_batch_priority(BROADCAST_TIME),
                _ => {}
            }
            if T::ACTOR_ID.is_background() {
                process::lower_thread_priority();
            }
            host.run_actor(&mailbox, &mut *actor)
        })
    }

    fn spawn_actor<T: ActorInput>(
        &self,
        actor: BoxedActor<T>,
        mailbox: &Arc<Mailbox<T>>,
    ) -> io::Result<JoinHandle<()>> {
        let name = format!("{:?}", T::ACTOR_ID).to_lowercase();
        spawn_thread(name, self.failures, self.build_task(actor, mailbox))
    }
}

/// Runs `load` on a thread that then ends, because an unprivileged thread cannot raise its priority
/// again. Returns `None` if `stop_signal` comes first.
async fn run_loader<T: Send + 'static>(
    stop_signal: impl Future<Output = ()>,
    load: impl FnOnce() -> Result<T, NodeError> + Send + 'static,
) -> Result<Option<T>, NodeError> {
    let (end_sender, end_receiver) = oneshot::channel::<Infallible>();
    let thread = std::thread::Builder::new().name("loader".into()).spawn(|| {
        let _end_sender = end_sender;
        load()
    })?;
    let describe_panic =
        |_| NodeError::Thread { thread: "loader".into(), cause: "it panicked".into() };
    tokio::select! {
        () = stop_signal => Ok(None),
        _ = end_receiver => thread.join().map_err(describe_panic)?.map(Some),
    }
}

/// The hasher's thread before it has its task. It must be the first thread that starts after the
/// loader has ended, so that it inherits the loader's arena.
///
/// glibc reuses freed memory only for threads of the arena that allocated it. In another arena, each
/// page that it copies for a checkpoint would leave a permanent hole, up to a second copy of the state
/// (`journal/measurements/large-data.md`).
struct HasherThread {
    task_sender: oneshot::Sender<Task>,
}

impl HasherThread {
    fn spawn(failures: &mpsc::UnboundedSender<NodeError>) -> io::Result<Self> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        spawn_thread("hasher".into(), failures, move || {
            // This allocation selects the arena before the caller starts another thread.
            let (task_sender, task_receiver) = oneshot::channel::<Task>();
            reply_sender.send(task_sender).ok();
            task_receiver.blocking_recv().map_or(Ok(()), |task| task())
        })?;
        Ok(Self { task_sender: reply_receiver.blocking_recv().map_err(io::Error::other)? })
    }

    fn start_task(self, task: Task) {
        self.task_sender.send(task).ok();
    }
}

/// Reports an error or a panic of `run` to `failures`.
fn spawn_thread<E: std::fmt::Display>(
    name: String,
    failures: &mpsc::UnboundedSender<NodeError>,
    run: impl FnOnce() -> Result<(), E> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let failures = failures.clone();
    std::thread::Builder::new().name(name.clone()).spawn(move || {
        let cause = match std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)) {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it panicked".into(),
        };
        failures.send(NodeError::Thread { thread: name, cause }).ok();
    })
}

async fn serve_api(
    listener: tokio::net::TcpListener,
    node: NodeHandle,
    settings: http::Settings,
) -> io::Result<()> {
    node.latest.snapshot.subscribe().wait_for(Option::is_some).await.ok();
    node.latest.replica_status.subscribe().wait_for(Option::is_some).await.ok();
    node.latest.diagnosis.subscribe().wait_for(|diagnosis| diagnosis.total_stake.0 > 0).await.ok();
    http::serve(listener, node, settings).await
}
