//! Whether a node and its signer run on different machines, so that no backup restores both records.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Returns the id of the running kernel, or `None` if this process cannot read it.
pub fn read_boot_id() -> Option<String> {
    read_unmounted_file(Path::new("/proc/sys/kernel/random/boot_id"))
}

/// Returns `None` if `path` is on another file system than its directory. LXC and systemd-nspawn
/// mount a random value over the boot id of each container.
fn read_unmounted_file(path: &Path) -> Option<String> {
    let file = File::open(path).ok()?;
    let is_mounted = file.metadata().ok()?.dev() != path.parent()?.metadata().ok()?.dev();
    std::io::read_to_string(file).ok().filter(|_| !is_mounted)
}

/// An unknown boot id may be equal to any other.
pub(crate) fn are_distinct_kernels(left: &Option<String>, right: &Option<String>) -> bool {
    left.is_some() && right.is_some() && left != right
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn two_kernels_are_distinct_only_if_both_ids_are_known() {
        let [first, second] = ["a", "b"].map(|id| Some(id.to_owned()));
        assert!(are_distinct_kernels(&first, &second));
        for (left, right) in [(&first, &first), (&first, &None), (&None, &first), (&None, &None)] {
            assert!(!are_distinct_kernels(left, right), "{left:?} and {right:?}");
        }
    }

    /// A symbolic link changes the device as a mount does, and needs no privilege.
    #[test]
    fn a_file_of_another_file_system_is_no_boot_id() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let [own_file, mounted_file] = ["own", "mounted"].map(|name| directory.path().join(name));
        std::fs::write(&own_file, "a")?;
        std::os::unix::fs::symlink("/proc/self/comm", &mounted_file)?;
        assert!(!std::fs::read(&mounted_file)?.is_empty());
        assert_eq!(read_unmounted_file(&own_file).as_deref(), Some("a"));
        assert_eq!(read_unmounted_file(&mounted_file), None);
        Ok(())
    }
}
