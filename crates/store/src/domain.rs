//! Which stores are lost together, with each other or with the data directory.
//!
//! A device number does not identify a disk: each partition, logical volume, btrfs subvolume and overlay
//! has its own. So a directory is traced through its mount to the disks, the pool or the server below it.
//! A mount that cannot be traced may be on any disk.
//! The formats are those of `proc_pid_mountinfo(5)` and of the kernel's `sysfs-block`.

use std::collections::BTreeSet;
use std::fs::read_to_string;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

/// What a store loses all of its objects with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FailureDomain {
    Memory,
    /// An overlay, a loop device, a FUSE mount or an unknown one, whose files can be on any disk of this
    /// machine.
    AnyDisk,
    /// The names of this machine's pools and disks.
    Disks(BTreeSet<String>),
    /// The names and the addresses of a server.
    Server(BTreeSet<String>),
}

const LOOPBACK_HOST: &str = "localhost";

/// Returns one spelling of a host name or an IP address, and one name for all loopback addresses.
pub fn normalize_host(host: &str) -> String {
    match host.trim_matches(['[', ']']).parse::<IpAddr>().map(|address| address.to_canonical()) {
        Ok(address) if address.is_loopback() || address.is_unspecified() => LOOPBACK_HOST.into(),
        Ok(address) => address.to_string(),
        Err(_) => host.trim_end_matches('.').to_lowercase(),
    }
}

impl FailureDomain {
    pub fn overlaps_domain(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Disks(names), Self::Disks(other_names))
            | (Self::Server(names), Self::Server(other_names)) => !names.is_disjoint(other_names),
            (Self::AnyDisk, Self::Disks(_)) | (Self::Disks(_), Self::AnyDisk) => true,
            _ => self == other,
        }
    }

    /// Returns why a store in this domain is no copy beside a data directory in `data_domain`.
    pub fn find_uncounted_reason(&self, data_domain: &Self) -> Option<&'static str> {
        match (self, data_domain) {
            (Self::Memory, _) => Some("it is in memory"),
            (Self::AnyDisk, _) => {
                Some("its disk is unknown, as that of an overlay, a loop device or a FUSE mount is")
            }
            (Self::Disks(_), Self::AnyDisk) => {
                Some("the disk of data_directory is unknown, and may be its own")
            }
            _ if self.overlaps_domain(data_domain) => {
                Some("it is on the file system or the disk of data_directory")
            }
            _ => None,
        }
    }
}

/// What is mounted where. An unmount changes it also below a container's bind mount, through `root`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MountLocation {
    source: String,
    /// The mounted directory of `source`.
    root: String,
    mount_point: String,
}

impl MountLocation {
    /// Whether `other` is another source that is mounted on a directory of this mount.
    pub fn is_covered_by(&self, other: &Self) -> bool {
        self.source != other.source
            && self.mount_point != other.mount_point
            && Path::new(&other.mount_point).starts_with(&self.mount_point)
    }
}

impl std::fmt::Display for MountLocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}[{}] at {}", self.source, self.root, self.mount_point)
    }
}

pub struct Mount {
    pub location: MountLocation,
    /// `MAJOR:MINOR` of the file system, which all subvolumes of a btrfs share.
    device: String,
    file_system_type: String,
    /// The comma-separated options of the file system.
    options: String,
}

fn list_directory(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Adds the disks below the block device whose directory in sysfs is `device`.
fn collect_disks(device: &Path, disks: &mut BTreeSet<String>) {
    let Ok(mut device) = device.canonicalize() else { return };
    if device.join("partition").exists() {
        device.pop();
    }
    if disks.insert(device.file_name().unwrap_or_default().to_string_lossy().into()) {
        list_directory(&device.join("slaves")).for_each(|lower| collect_disks(&lower, disks));
    }
}

/// Lists the block devices of the btrfs that is mounted from `source`. The unit hides `/dev`.
fn list_btrfs_devices(sysfs: &Path, source: &str) -> Vec<PathBuf> {
    let name = source.rsplit('/').next().unwrap_or_default();
    let is_source = |device: &PathBuf| {
        device.ends_with(name)
            || read_to_string(device.join("dm/name")).is_ok_and(|text| text.trim() == name)
    };
    list_directory(&sysfs.join("fs/btrfs"))
        .map(|file_system| Vec::from_iter(list_directory(&file_system.join("devices"))))
        .find(|devices| devices.iter().any(is_source))
        .unwrap_or_default()
}

impl Mount {
    /// Returns the mount of the absolute path `directory`, or of its nearest ancestor that exists.
    pub fn find(directory: &Path) -> io::Result<Self> {
        Self::find_existing(directory.ancestors().find(|path| path.is_dir()).unwrap_or(directory))
    }

    #[cfg(not(target_os = "linux"))]
    fn find_existing(directory: &Path) -> io::Result<Self> {
        let device = std::os::unix::fs::MetadataExt::dev(&directory.metadata()?).to_string();
        let location = MountLocation { source: device.clone(), ..MountLocation::default() };
        Ok(Self { location, device, file_system_type: String::new(), options: String::new() })
    }

    #[cfg(target_os = "linux")]
    fn find_existing(directory: &Path) -> io::Result<Self> {
        use std::os::fd::AsRawFd;

        use rustix::fs::{Mode, OFlags};

        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let file = rustix::fs::open(directory, flags, Mode::empty())?;
        let file_info = read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
        let mount_id = file_info.lines().find_map(|line| line.strip_prefix("mnt_id:"));
        // The path of any mount may be invalid UTF-8.
        let table = std::fs::read("/proc/self/mountinfo")?;
        let mount =
            mount_id.and_then(|id| Self::parse(&String::from_utf8_lossy(&table), id.trim()));
        mount.ok_or_else(|| {
            let path = directory.display();
            io::Error::other(format!("/proc/self/mountinfo lacks the mount of {path}"))
        })
    }

    #[cfg(any(test, target_os = "linux"))]
    fn parse(table: &str, mount_id: &str) -> Option<Self> {
        let line = table.lines().find(|line| line.split(' ').next() == Some(mount_id))?;
        let (mount_fields, file_system_fields) = line.split_once(" - ")?;
        let mut fields = mount_fields.split(' ').skip(2).map(String::from);
        let (device, root, mount_point) = (fields.next()?, fields.next()?, fields.next()?);
        let mut fields = file_system_fields.split(' ').map(String::from);
        let (file_system_type, source) = (fields.next()?, fields.next()?);
        let location = MountLocation { source, root, mount_point };
        Some(Self { location, device, file_system_type, options: fields.next()? })
    }

    pub fn find_domain(&self) -> FailureDomain {
        self.find_domain_in(Path::new("/sys"))
    }

    fn find_option(&self, name: &str) -> Option<&str> {
        self.options.split(',').find_map(|option| option.strip_prefix(name)?.strip_prefix('='))
    }

    /// The source is `HOST:/EXPORT` or `//HOST/SHARE`. This machine's own export can be on any disk.
    fn find_server_domain(&self) -> FailureDomain {
        let host = self.location.source.trim_start_matches('/').split('/').next();
        let hosts = [host.map(|host| host.trim_end_matches(':')), self.find_option("addr")];
        let names = BTreeSet::from_iter(hosts.into_iter().flatten().map(normalize_host));
        let own_names = [Some(LOOPBACK_HOST), self.find_option("clientaddr")];
        match own_names.into_iter().flatten().any(|name| names.contains(&normalize_host(name))) {
            true => FailureDomain::AnyDisk,
            false => FailureDomain::Server(names),
        }
    }

    fn find_domain_in(&self, sysfs: &Path) -> FailureDomain {
        let (source, mut names) = (&self.location.source, BTreeSet::new());
        let mut devices = vec![sysfs.join("dev/block").join(&self.device)];
        match &*self.file_system_type {
            "tmpfs" | "ramfs" | "devtmpfs" | "rootfs" => return FailureDomain::Memory,
            "nfs" | "nfs4" | "cifs" | "smb3" => return self.find_server_domain(),
            "zfs" => names.extend(source.split('/').next().map(|pool| format!("pool {pool}"))),
            "virtiofs" | "9p" => _ = names.insert("the host of this virtual machine".into()),
            "btrfs" => devices = list_btrfs_devices(sysfs, source),
            _ => {}
        }
        devices.iter().for_each(|device| collect_disks(device, &mut names));
        let has_driver = |drivers: &[&str]| {
            names.iter().any(|name| drivers.iter().any(|driver| name.starts_with(driver)))
        };
        if has_driver(&["ram", "zram"]) {
            FailureDomain::Memory
        } else if names.is_empty() || has_driver(&["loop", "nbd", "ublk"]) {
            // A file or a process serves those devices.
            FailureDomain::AnyDisk
        } else {
            FailureDomain::Disks(names)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use handoff_types::Randomness;
    use tempfile::TempDir;

    use super::*;

    const TABLE: &str = "\
1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
2 1 8:2 / /partition rw - xfs /dev/sda2 rw
3 1 253:0 / /volume rw - ext4 /dev/mapper/group-volume rw
4 1 0:40 /var /var rw - btrfs /dev/mapper/encrypted rw,subvol=/var
5 1 0:40 /srv /srv rw - btrfs /dev/mapper/encrypted rw,subvol=/srv
6 1 8:33 / /mirror\\040disk rw - ext4 /dev/sdc1 rw
7 1 0:41 / /first rw - zfs tank/first rw
8 1 0:42 / /second rw - zfs tank/second rw
9 1 0:43 / /other rw - zfs other rw
10 1 0:44 / /export rw - nfs4 files.example:/first rw
11 1 0:45 / /share rw - cifs //Files.example/second rw
12 1 0:46 / /remote rw - nfs4 other.example:/first rw
13 1 0:47 / /overlay rw - overlay overlay rw,upperdir=/upper
14 1 0:48 / /ramfs rw - ramfs none rw
15 1 252:0 / /zram rw - ext4 /dev/zram0 rw";

    /// The volume dm-0 is on sda3. The btrfs is on dm-1, which is on sdb1, and on sdc2.
    fn create_sysfs() -> io::Result<TempDir> {
        let sysfs = tempfile::tempdir()?;
        let get_path = |path: &str| sysfs.path().join(path);
        for partition in ["sda/sda1", "sda/sda2", "sda/sda3", "sdb/sdb1", "sdc/sdc1", "sdc/sdc2"] {
            std::fs::create_dir_all(get_path(partition).join("partition"))?;
        }
        for directory in [
            "loop0",
            "dm-2/slaves",
            "dm-0/slaves",
            "dm-1/slaves",
            "dm-1/dm",
            "zram0",
            "dev/block",
            "fs/btrfs/id/devices",
        ] {
            std::fs::create_dir_all(get_path(directory))?;
        }
        std::fs::write(get_path("dm-1/dm/name"), "encrypted\n")?;
        for (link, target) in [
            ("dev/block/7:0", "loop0"),
            ("dev/block/253:2", "dm-2"),
            ("dm-2/slaves/loop0", "loop0"),
            ("dev/block/8:1", "sda/sda1"),
            ("dev/block/8:2", "sda/sda2"),
            ("dev/block/8:33", "sdc/sdc1"),
            ("dev/block/252:0", "zram0"),
            ("dev/block/253:0", "dm-0"),
            ("dm-0/slaves/sda3", "sda/sda3"),
            ("dm-1/slaves/sdb1", "sdb/sdb1"),
            ("fs/btrfs/id/devices/dm-1", "dm-1"),
            ("fs/btrfs/id/devices/sdc2", "sdc/sdc2"),
        ] {
            symlink(get_path(target), get_path(link))?;
        }
        Ok(sysfs)
    }

    #[test]
    fn only_mounts_without_a_common_disk_pool_or_server_are_independent() {
        let sysfs = create_sysfs().unwrap();
        let find_domain =
            |id: u32| Mount::parse(TABLE, &id.to_string()).unwrap().find_domain_in(sysfs.path());
        let groups: [&[u32]; 6] = [&[1, 2, 3], &[4, 5, 6], &[7, 8], &[9], &[10, 11], &[12]];
        for data_id in 1..=12 {
            let data_group = groups.iter().find(|group| group.contains(&data_id)).unwrap();
            for store_id in 1..=15 {
                assert_eq!(
                    find_domain(store_id).find_uncounted_reason(&find_domain(data_id)).is_some(),
                    store_id > 12 || data_group.contains(&store_id),
                    "data_id {data_id}, store_id {store_id}"
                );
            }
        }
        let is_counted = |id| find_domain(id).find_uncounted_reason(&find_domain(13)).is_none();
        assert_eq!([1, 7, 10].map(is_counted), [false, false, true]);
    }

    #[test]
    fn stacked_file_systems_and_directories_of_the_host_are_not_independent() {
        let table = "1 0 0:1 / /a rw - virtiofs a rw\n2 0 0:2 / /b rw - 9p b rw\n3 0 0:3 / /c rw - ecryptfs /d rw";
        let sysfs = create_sysfs().unwrap();
        let [virtiofs, plan9, ecryptfs] =
            ["1", "2", "3"].map(|id| Mount::parse(table, id).unwrap().find_domain_in(sysfs.path()));
        assert!(virtiofs.overlaps_domain(&plan9));
        assert_eq!(ecryptfs, FailureDomain::AnyDisk);
    }

    fn find_line_domain(line: &str) -> FailureDomain {
        let mount = Mount::parse(&format!("1 0 {line}"), "1").unwrap();
        mount.find_domain_in(create_sysfs().unwrap().path())
    }

    #[test]
    fn a_mount_that_cannot_be_traced_to_a_disk_or_another_machine_is_no_copy() {
        for line in [
            "7:0 / /loop rw - ext4 /dev/loop0 rw",
            "253:2 / /volume rw - ext4 /dev/mapper/on-loop rw",
            "8:99 / /hidden rw - ext4 /dev/sdg3 rw",
            "0:50 / /btrfs rw - btrfs /dev/root rw",
            "0:51 / /bindfs rw - fuse /var/source rw",
            "0:52 / /ceph rw - ceph 192.0.2.1:/ rw",
            "0:53 / /loopback rw - cifs //files.example/share rw,addr=127.0.1.1",
            "0:54 / /own rw - nfs4 files.example:/ rw,clientaddr=192.0.2.1,addr=192.0.2.1",
        ] {
            assert_eq!(find_line_domain(line), FailureDomain::AnyDisk, "{line}");
        }
    }

    #[test]
    fn two_names_of_one_address_are_one_file_server() {
        let [first, second, other] = [("a", 1), ("b", 1), ("c", 2)].map(|(host, number)| {
            let options = format!("rw,clientaddr=192.0.2.9,addr=192.0.2.{number}");
            find_line_domain(&format!("0:50 / /export rw - nfs4 {host}.example:/ {options}"))
        });
        assert!(first.overlaps_domain(&second) && !first.overlaps_domain(&other));
    }

    #[test]
    fn a_mount_covers_only_another_source_above_its_mount_point() {
        let [root, partition, volume] =
            ["1", "2", "3"].map(|id| Mount::parse(TABLE, id).unwrap().location);
        let bind_mount = MountLocation { mount_point: "/store".into(), ..root.clone() };
        let renamed = MountLocation { source: "/dev/sdb2".into(), ..partition.clone() };
        assert!(root.is_covered_by(&partition));
        assert!(!partition.is_covered_by(&root) && !volume.is_covered_by(&partition));
        assert!(!root.is_covered_by(&bind_mount) && !renamed.is_covered_by(&partition));
    }

    #[test]
    fn no_altered_mount_table_causes_a_panic() {
        let (sysfs, mut randomness) = (create_sysfs().unwrap(), Randomness::from_seed(1));
        for _ in 0..2000 {
            let mut table = TABLE.as_bytes().to_vec();
            for _ in 0..40 {
                table[randomness.sample_index(TABLE.len())] =
                    b" \n-/:\xff"[randomness.sample_index(6)];
            }
            let id = (1 + randomness.sample_index(15)).to_string();
            if let Some(mount) = Mount::parse(&String::from_utf8_lossy(&table), &id) {
                assert!(!mount.device.contains(' '), "{}", mount.device);
                mount.find_domain_in(sysfs.path());
            }
        }
    }
}
