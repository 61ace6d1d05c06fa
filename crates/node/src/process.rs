//! Settings and measurements of the whole process.

use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A thread at this niceness gets about a tenth of a normal thread's share of a busy core.
#[cfg(target_os = "linux")]
const BACKGROUND_NICENESS: i32 = 10;
const FILE_LIMIT: u64 = 1 << 20;
/// The descriptors that no connection may take: for storage, the key file and the runtimes.
const RESERVED_DESCRIPTORS: u64 = 128;
/// About 20 million accounts.
const MIN_LARGE_STATE_BYTES: u64 = 1 << 30;

/// How long a process that ends waits for a write to its standard output or standard error.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `write_output` on another thread, and waits at most 5 s for it. A process that is ending
/// uses it, so that a blocked standard output or standard error cannot keep it running.
pub fn write_final_output(write_output: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = std::sync::mpsc::channel();
    let thread = std::thread::Builder::new().name("output".into()).spawn(move || {
        write_output();
        sender.send(()).ok();
    });
    if thread.is_ok() {
        receiver.recv_timeout(OUTPUT_TIMEOUT).ok();
    }
}

/// Makes a panic on any thread fatal, also in a build from packaged crates, which lacks this
/// workspace's profile. Otherwise a node could go on without one of its network tasks.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // `print_panic` never returns if standard error is blocked.
        let abort_after_timeout = || {
            std::thread::sleep(OUTPUT_TIMEOUT);
            std::process::abort();
        };
        std::thread::Builder::new().spawn::<_, ()>(abort_after_timeout).ok();
        print_panic(panic);
        std::process::abort();
    }));
}

/// Each peer and each client takes a file descriptor, and the usual soft limit is 1,024.
pub(crate) fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit { current: maximum.or(Some(FILE_LIMIT)), maximum };
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Returns the descriptors that each of the two ports may use: half of those that are not reserved.
pub(crate) fn get_socket_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(FILE_LIMIT).min(FILE_LIMIT);
    (limit.saturating_sub(RESERVED_DESCRIPTORS) / 2) as usize
}

/// Only Linux has a niceness for each thread. The result is relative to the main thread, so a thread
/// that inherits it may call this too.
pub(crate) fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::getpriority_process(Some(rustix::process::getpid()))
        .and_then(|base| rustix::process::setpriority_process(None, base + BACKGROUND_NICENESS))
    {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

/// Lets the calling thread run only on a core that no other thread needs. A thread that is merely
/// nice keeps its core until its time slice ends, and makes that core look busy to a waking thread.
pub(crate) fn set_idle_priority() {
    #[cfg(target_os = "linux")]
    set_scheduling_policy(libc::SCHED_IDLE, Duration::ZERO);
}

/// Stops the calling thread, and those that it starts, from preempting another when they wake. From
/// Linux 6.12 on, they also keep their core for `time_slice`, or for the default if that is zero.
pub(crate) fn set_batch_priority(#[allow(unused_variables)] time_slice: Duration) {
    #[cfg(target_os = "linux")]
    set_scheduling_policy(libc::SCHED_BATCH, time_slice);
}

#[cfg(target_os = "linux")]
fn set_scheduling_policy(policy: i32, time_slice: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or_default(),
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, whose `size` is its own.
    #[allow(unsafe_code, reason = "rustix has no wrapper of this system call")]
    let status = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if status != 0 {
        let error = std::io::Error::last_os_error();
        tracing::warn!(%error, policy, "cannot set the scheduling policy of a thread");
    }
}

/// Makes glibc extend a thread's heap by 64 MiB at a time, if `snapshot_directory` holds a large state.
///
/// By default it calls `mprotect` for each page, and the threads that load a snapshot then wait for one
/// lock. A small state keeps the default, with which a heap also shrinks
/// (`journal/measurements/large-states.md`).
pub(crate) fn configure_heap_growth(snapshot_directory: &Path) {
    let entries = snapshot_directory.read_dir().into_iter().flatten().flatten();
    let byte_count: u64 = entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
    if byte_count >= MIN_LARGE_STATE_BYTES {
        // SAFETY: the call takes no pointer, and locks the allocator's state.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[allow(unsafe_code, reason = "no safe crate wraps this function")]
        let _ = unsafe { libc::mallopt(libc::M_TOP_PAD, 64 << 20) };
    }
}

pub(crate) fn get_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

pub(crate) fn get_thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the current and the peak resident size, on Linux.
pub(crate) fn read_resident_bytes() -> Option<(u64, u64)> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let parse_bytes = |name| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
    };
    Some((parse_bytes("VmRSS:")?, parse_bytes("VmHWM:")?))
}
