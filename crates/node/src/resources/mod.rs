//! The limited resources besides the data directory's bytes, whose exhaustion stops a node or loses its witness.

mod linux;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Resource as ProcessLimit, getrlimit};

use crate::NodeHandle;
use crate::files::Config;
use crate::process::get_cpu_seconds;
use linux::SystemFiles;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const WARNING_PERCENT: u128 = 90;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Resource {
    /// The value of the metrics' `resource` label.
    pub name: &'static str,
    description: &'static str,
    remedy: &'static str,
}

macro_rules! define_resources {
    ($($constant:ident: $name:literal, $description:literal, $remedy:literal;)*) => {
        $(const $constant: Resource = Resource { name: $name, description: $description, remedy: $remedy };)*
    };
}

define_resources! {
    DATA_INODES: "data_inodes", "inodes of the data directory's file system", "delete other programs' files, or enlarge it";
    COUNTER_BYTES: "vote_counter_bytes", "bytes of the vote counter's file system", "free space on it";
    COUNTER_INODES: "vote_counter_inodes", "inodes of the vote counter's file system", "delete other programs' files";
    WITNESS_BYTES: "witness_bytes", "bytes of the witness directory's tmpfs", "free space on it, or set witness_directory";
    WITNESS_INODES: "witness_inodes", "inodes of the witness directory's tmpfs", "delete other programs' files, or set witness_directory";
    FILE_DESCRIPTORS: "file_descriptors", "file descriptors of this process", "raise LimitNOFILE";
    SYSTEM_FILES: "system_files", "open files of this machine", "raise fs.file-max";
    SYSTEM_MEMORY: "system_memory_bytes", "bytes of this machine's memory", "add memory, or stop other programs";
    CGROUP_MEMORY: "cgroup_memory_bytes", "bytes of this cgroup's memory limit", "raise MemoryMax or the container's limit";
    ADDRESS_SPACE: "address_space_bytes", "bytes of this process's address space limit", "raise LimitAS";
    DATA_SEGMENT: "data_segment_bytes", "bytes of this process's data limit", "raise LimitDATA";
    MEMORY_MAPS: "memory_maps", "memory mappings of this process", "raise vm.max_map_count";
    THREADS: "threads", "threads of this user's limit", "raise LimitNPROC";
    CGROUP_THREADS: "cgroup_threads", "threads of this cgroup's limit", "raise TasksMax or the container's limit";
    SYSTEM_THREADS: "system_threads", "threads of this machine", "raise kernel.threads-max and kernel.pid_max";
    CPU_SECONDS: "cpu_seconds", "seconds of this process's CPU time limit", "remove LimitCPU";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Usage {
    pub resource: Resource,
    pub used: u64,
    pub limit: u64,
}

impl Usage {
    /// Returns `None` for a resource that has no limit, or that this system does not report.
    fn new(resource: Resource, used: Option<u64>, limit: Option<u64>) -> Option<Self> {
        Some(Self { resource, used: used?, limit: limit.filter(|limit| *limit > 0)? })
    }

    pub(crate) fn describe_shortage(&self) -> Option<String> {
        let Self { resource: Resource { description, remedy, .. }, used, limit } = *self;
        (u128::from(used) * 100 >= u128::from(limit) * WARNING_PERCENT)
            .then(|| format!("{used} of the {limit} {description} are in use: {remedy}"))
    }
}

/// Measures the file system of `path`, or of its nearest ancestor that exists.
fn measure_file_system(path: &Path, bytes: Option<Resource>, inodes: Resource) -> Vec<Usage> {
    let path = std::path::absolute(path).unwrap_or_default();
    let Some(statistics) = path.ancestors().find_map(|path| rustix::fs::statvfs(path).ok()) else {
        return Vec::new();
    };
    let build_usage = |resource, total: u64, available: u64, unit: u64| {
        let used = total.saturating_sub(available).saturating_mul(unit);
        Usage::new(resource, Some(used), Some(total.saturating_mul(unit)))
    };
    let byte_usage = bytes.and_then(|resource| {
        build_usage(resource, statistics.f_blocks, statistics.f_bavail, statistics.f_frsize)
    });
    let inode_usage = build_usage(inodes, statistics.f_files, statistics.f_favail, 1);
    byte_usage.into_iter().chain(inode_usage).collect()
}

fn measure_process(files: &SystemFiles) -> impl Iterator<Item = Usage> {
    let limits = [
        (FILE_DESCRIPTORS, files.count_descriptors(), ProcessLimit::Nofile),
        (ADDRESS_SPACE, files.read_status_bytes("VmSize:"), ProcessLimit::As),
        (DATA_SEGMENT, files.read_status_bytes("VmData:"), ProcessLimit::Data),
        // The limit also covers the user's other processes.
        (THREADS, files.count_threads(), ProcessLimit::Nproc),
        (CPU_SECONDS, Some(get_cpu_seconds() as u64), ProcessLimit::Cpu),
    ];
    limits.into_iter().filter_map(|(resource, used, kind)| {
        let limit = getrlimit(kind).current;
        Usage::new(resource, used.map(|used| used.min(limit.unwrap_or(used))), limit)
    })
}

pub(crate) struct ResourceMonitor {
    node: NodeHandle,
    data_directory: PathBuf,
    vote_counter_file: PathBuf,
}

impl ResourceMonitor {
    pub(crate) fn new(node: NodeHandle, config: &Config) -> Self {
        let (data_directory, vote_counter_file) =
            (config.data_directory.clone(), config.get_vote_counter_file());
        Self { node, data_directory, vote_counter_file }
    }

    /// Never returns. It needs its own thread, since the vote counter's file system may hang.
    pub(crate) fn run_checks(self) -> Result<(), Infallible> {
        let (files, witness_directory) =
            (SystemFiles::new("/".into()), self.node.witnesses.get_directory());
        loop {
            let mut usages = measure_file_system(&self.data_directory, None, DATA_INODES);
            let counter_file = &self.vote_counter_file;
            usages.extend(measure_file_system(counter_file, Some(COUNTER_BYTES), COUNTER_INODES));
            usages.extend(measure_file_system(
                witness_directory,
                Some(WITNESS_BYTES),
                WITNESS_INODES,
            ));
            usages.extend(measure_process(&files).chain(files.measure_system()));
            self.node.latest.resources.send_replace(usages);
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{THREADS, Usage, WITNESS_BYTES, WITNESS_INODES, measure_file_system};

    #[test]
    fn a_warning_begins_at_nine_tenths_of_a_limit() {
        let describe = |used, limit| Usage { resource: THREADS, used, limit }.describe_shortage();
        assert_eq!((describe(89, 100), describe(1 << 60, u64::MAX)), (None, None));
        let expected = "90 of the 100 threads of this user's limit are in use: raise LimitNPROC";
        assert_eq!(describe(90, 100).as_deref(), Some(expected));
    }

    #[test]
    fn a_directory_that_does_not_exist_yet_has_the_file_system_of_its_parent() {
        let directory = tempfile::tempdir().unwrap();
        let [expected_bytes, actual_bytes] = ["", "missing/witnesses"].map(|name| {
            let path = directory.path().join(name);
            measure_file_system(&path, Some(WITNESS_BYTES), WITNESS_INODES)[0].limit
        });
        assert_eq!(actual_bytes, expected_bytes);
    }
}
