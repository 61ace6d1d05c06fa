//! CPU time, peak memory and disk writes of local processes, from Linux's `/proc`.

use std::collections::BTreeMap;
use std::path::Path;

#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// By thread name without its number. Threads that have exited are only in `cpu_seconds`.
    pub thread_cpu_seconds: BTreeMap<String, f64>,
    pub max_rss_bytes: u64,
    /// The bytes of the file pages that the process has dirtied, or 0 if the kernel does not count them.
    pub written_bytes: u64,
}

/// The name, the state and the CPU seconds in a `stat` file.
fn read_stat(directory: &Path) -> Option<(String, char, f64)> {
    let text = std::fs::read_to_string(directory.join("stat")).ok()?;
    let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
    let ticks: u64 = fields.split(' ').skip(11).take(2).flat_map(str::parse::<u64>).sum();
    let seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((name.to_owned(), fields.chars().next()?, seconds))
}

/// Whether a signal has stopped the process.
pub fn is_process_paused(pid: u32) -> bool {
    read_stat(Path::new(&format!("/proc/{pid}"))).is_some_and(|(_, state, _)| state == 'T')
}

impl Usage {
    /// Returns `None` if the process has exited.
    pub fn read_process(pid: u32) -> Option<Self> {
        let directory = Path::new("/proc").join(pid.to_string());
        let status = std::fs::read_to_string(directory.join("status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().ok()?;
        let mut thread_cpu_seconds = BTreeMap::new();
        let threads = std::fs::read_dir(directory.join("task")).ok()?.flatten();
        for (name, _, seconds) in threads.filter_map(|thread| read_stat(&thread.path())) {
            let name = name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
            *thread_cpu_seconds.entry(name.to_owned()).or_default() += seconds;
        }
        let cpu_seconds = read_stat(&directory)?.2;
        let io = std::fs::read_to_string(directory.join("io")).unwrap_or_default();
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        let (max_rss_bytes, written_bytes) = (peak_kib * 1024, written.unwrap_or(0));
        Some(Self { cpu_seconds, thread_cpu_seconds, max_rss_bytes, written_bytes })
    }

    pub fn add_usage(&mut self, other: &Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.written_bytes += other.written_bytes;
        self.max_rss_bytes = self.max_rss_bytes.max(other.max_rss_bytes);
        for (name, seconds) in &other.thread_cpu_seconds {
            *self.thread_cpu_seconds.entry(name.clone()).or_default() += seconds;
        }
    }

    /// Leaves the CPU time and the writes since `earlier`. Peak memory is unchanged.
    pub fn subtract_usage(&mut self, earlier: &Self) {
        self.cpu_seconds -= earlier.cpu_seconds;
        self.written_bytes = self.written_bytes.saturating_sub(earlier.written_bytes);
        for (name, seconds) in &mut self.thread_cpu_seconds {
            let earlier_seconds = earlier.thread_cpu_seconds.get(name).unwrap_or(&0.0);
            *seconds = (*seconds - earlier_seconds).max(0.0);
        }
    }
}
