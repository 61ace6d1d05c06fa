//! The figures of `/proc` and of both versions of cgroups. A missing file gives no figure.

use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::{
    CGROUP_MEMORY, CGROUP_THREADS, MEMORY_MAPS, Resource, SYSTEM_FILES, SYSTEM_MEMORY,
    SYSTEM_THREADS, Usage,
};

/// The files in which a cgroup hierarchy reports one resource.
struct CgroupFiles {
    resource: Resource,
    /// The controller that names the hierarchy in version 1. It is empty in version 2.
    controller: &'static str,
    usage_file: &'static str,
    limit_file: &'static str,
    /// The keys in `memory.stat` of the page cache, which the kernel reclaims before it kills a process.
    reclaimable_keys: &'static [&'static str],
}

const CGROUP_FILES: [CgroupFiles; 4] = [
    CgroupFiles {
        resource: CGROUP_MEMORY,
        controller: "",
        usage_file: "memory.current",
        limit_file: "memory.max",
        reclaimable_keys: &["active_file", "inactive_file", "slab_reclaimable"],
    },
    CgroupFiles {
        resource: CGROUP_MEMORY,
        controller: "memory",
        usage_file: "memory.usage_in_bytes",
        limit_file: "memory.limit_in_bytes",
        reclaimable_keys: &["total_active_file", "total_inactive_file"],
    },
    CgroupFiles {
        resource: CGROUP_THREADS,
        controller: "",
        usage_file: "pids.current",
        limit_file: "pids.max",
        reclaimable_keys: &[],
    },
    CgroupFiles {
        resource: CGROUP_THREADS,
        controller: "pids",
        usage_file: "pids.current",
        limit_file: "pids.max",
        reclaimable_keys: &[],
    },
];
/// Version 1 shows the absence of a memory limit as almost `i64::MAX`.
const MAX_CGROUP_LIMIT: u64 = 1 << 62;

/// Returns the number that follows `key` at the start of a line.
fn find_value(text: &str, key: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == key).then(|| words.next()?.parse().ok())?)
}

pub(super) struct SystemFiles {
    root: PathBuf,
}

impl SystemFiles {
    pub fn new(root: PathBuf) -> Self {
        Self { root }
    }

    /// A process name or a mapped file's path need not be UTF-8.
    fn read_text(&self, path: impl AsRef<Path>) -> String {
        String::from_utf8_lossy(&std::fs::read(self.root.join(path)).unwrap_or_default()).into()
    }

    /// Returns the field with `index`, where spaces and slashes separate the fields.
    fn read_number(&self, path: impl AsRef<Path>, index: usize) -> Option<u64> {
        self.read_text(path).replace('/', " ").split_whitespace().nth(index)?.parse().ok()
    }

    /// Returns `u64::MAX` if no descriptor is left for the count.
    pub fn count_descriptors(&self) -> Option<u64> {
        match std::fs::read_dir(self.root.join("proc/self/fd")) {
            Ok(entries) => Some(entries.count() as u64),
            Err(error) => (Errno::from_io_error(&error) == Some(Errno::MFILE)).then_some(u64::MAX),
        }
    }

    pub fn count_threads(&self) -> Option<u64> {
        find_value(&self.read_text("proc/self/status"), "Threads:")
    }

    pub fn read_status_bytes(&self, key: &str) -> Option<u64> {
        find_value(&self.read_text("proc/self/status"), key)?.checked_mul(1024)
    }

    pub fn measure_system(&self) -> impl Iterator<Item = Usage> {
        let memory = self.read_text("proc/meminfo");
        let [total_bytes, available_bytes] =
            ["MemTotal:", "MemAvailable:"].map(|key| find_value(&memory, key)?.checked_mul(1024));
        let used_bytes =
            total_bytes.zip(available_bytes).and_then(|(total, free)| total.checked_sub(free));
        let [file_count, max_file_count] =
            [0, 2].map(|index| self.read_number("proc/sys/fs/file-nr", index));
        let max_thread_count = ["proc/sys/kernel/threads-max", "proc/sys/kernel/pid_max"]
            .into_iter()
            .filter_map(|path| self.read_number(path, 0))
            .min();
        let map_count = self.read_text("proc/self/maps").lines().count() as u64;
        let usages = [
            Usage::new(SYSTEM_MEMORY, used_bytes, total_bytes),
            Usage::new(SYSTEM_FILES, file_count, max_file_count),
            Usage::new(SYSTEM_THREADS, self.read_number("proc/loadavg", 4), max_thread_count),
            Usage::new(
                MEMORY_MAPS,
                Some(map_count),
                self.read_number("proc/sys/vm/max_map_count", 0),
            ),
            self.measure_cgroups(CGROUP_MEMORY),
            self.measure_cgroups(CGROUP_THREADS),
        ];
        usages.into_iter().flatten()
    }

    /// Returns the usage of the fullest of this process's cgroup and its ancestors. A container may
    /// have its own cgroup mounted as the root, which is the last ancestor.
    fn measure_cgroups(&self, resource: Resource) -> Option<Usage> {
        let (memberships, mut usages) = (self.read_text("proc/self/cgroup"), Vec::new());
        for files in CGROUP_FILES.iter().filter(|files| files.resource == resource) {
            let path = memberships.lines().find_map(|line| {
                let (controller, path) = line.split_once(':')?.1.split_once(":/")?;
                (controller == files.controller).then_some(Path::new(path))
            });
            let mount_point = Path::new("sys/fs/cgroup").join(files.controller);
            let directories = path.into_iter().flat_map(Path::ancestors);
            usages.extend(
                directories.filter_map(|path| self.measure_cgroup(&mount_point.join(path), files)),
            );
        }
        usages
            .into_iter()
            .max_by_key(|usage| (u128::from(usage.used) << 64) / u128::from(usage.limit))
    }

    fn measure_cgroup(&self, directory: &Path, files: &CgroupFiles) -> Option<Usage> {
        let limit = self.read_number(directory.join(files.limit_file), 0);
        let limit = limit.filter(|limit| *limit < MAX_CGROUP_LIMIT)?;
        let mut used = self.read_number(directory.join(files.usage_file), 0)?;
        if !files.reclaimable_keys.is_empty() {
            let statistics = self.read_text(directory.join("memory.stat"));
            let sizes =
                files.reclaimable_keys.iter().filter_map(|key| find_value(&statistics, key));
            used = sizes.fold(used, u64::saturating_sub);
        }
        Usage::new(files.resource, Some(used), Some(limit))
    }
}

#[cfg(test)]
mod tests {
    use super::SystemFiles;

    fn measure_files(files: &[(&str, &str)]) -> Vec<(&'static str, u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let files = SystemFiles::new(root.path().into());
        files.measure_system().map(|usage| (usage.resource.name, usage.used, usage.limit)).collect()
    }

    #[test]
    fn the_limits_of_the_machine_are_read() {
        assert_eq!(measure_files(&[]), []);
        let actual = measure_files(&[
            ("proc/meminfo", "MemTotal:   100 kB\nMemFree:  1 kB\nMemAvailable:   40 kB\n"),
            ("proc/sys/fs/file-nr", "70\t0\t800\n"),
            ("proc/loadavg", "0.20 0.18 0.12 1/80 11206\n"),
            ("proc/sys/kernel/threads-max", "500\n"),
            ("proc/sys/kernel/pid_max", "400\n"),
            ("proc/self/maps", "first\nsecond\n"),
            ("proc/sys/vm/max_map_count", "65530\n"),
        ]);
        let expected = [
            ("system_memory_bytes", 60 << 10, 100 << 10),
            ("system_files", 70, 800),
            ("system_threads", 80, 400),
            ("memory_maps", 2, 65_530),
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn the_fullest_ancestor_of_a_cgroup_counts_without_its_page_cache() {
        let actual = measure_files(&[
            ("proc/self/cgroup", "0::/system.slice/handoff.service\n"),
            ("sys/fs/cgroup/system.slice/handoff.service/memory.max", "500\n"),
            ("sys/fs/cgroup/system.slice/handoff.service/memory.current", "500\n"),
            (
                "sys/fs/cgroup/system.slice/handoff.service/memory.stat",
                "anon 100\nfile 400\ninactive_file 300\nactive_file 100\n",
            ),
            ("sys/fs/cgroup/system.slice/memory.max", "1000\n"),
            ("sys/fs/cgroup/system.slice/memory.current", "950\n"),
            ("sys/fs/cgroup/system.slice/memory.stat", "inactive_file 300\nactive_file 100\n"),
            ("sys/fs/cgroup/system.slice/handoff.service/pids.max", "30\n"),
            ("sys/fs/cgroup/system.slice/handoff.service/pids.current", "28\n"),
            ("sys/fs/cgroup/system.slice/pids.max", "max\n"),
            ("sys/fs/cgroup/system.slice/pids.current", "900\n"),
        ]);
        assert_eq!(actual, [("cgroup_memory_bytes", 550, 1000), ("cgroup_threads", 28, 30)]);
    }

    #[test]
    fn a_container_with_cgroups_of_version_1_has_its_limit_at_the_root() {
        for (limit, expected) in [
            ("1000\n", vec![("cgroup_memory_bytes", 700, 1000)]),
            ("9223372036854771712\n", vec![]),
        ] {
            let actual = measure_files(&[
                ("proc/self/cgroup", "8:pids:/docker/ab\n4:memory:/docker/ab\n0::/\n"),
                ("sys/fs/cgroup/memory/memory.limit_in_bytes", limit),
                ("sys/fs/cgroup/memory/memory.usage_in_bytes", "990\n"),
                ("sys/fs/cgroup/memory/memory.stat", "inactive_file 1\ntotal_inactive_file 290\n"),
            ]);
            assert_eq!(actual, expected);
        }
    }
}
