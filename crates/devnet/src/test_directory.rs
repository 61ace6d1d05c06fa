//! The temporary directory of a test that starts nodes.
//!
//! A failed test shows the last 200 lines of each log in it. Such a test takes its addresses from a
//! `PortAllocator`, which it keeps while they are in use, and a mock server binds port 0. It waits
//! for conditions with timeouts far above the expected time, and sleeps only for the duration of a
//! fault.

use std::io;
use std::path::Path;

use tempfile::TempDir;

const PRINTED_LINE_COUNT: usize = 200;

/// Prints the end of each `*.log` file in it before it is deleted. The test runner shows that output
/// only if the test fails.
pub struct TestDirectory(TempDir);

impl TestDirectory {
    pub fn create() -> io::Result<Self> {
        tempfile::tempdir().map(Self)
    }

    /// Has the name of [`TempDir::path`].
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for TestDirectory {
    fn drop(&mut self) {
        print!("{}", format_logs(self.path()));
    }
}

/// Omits what cannot be read, since a node that still runs may delete its files.
fn format_logs(directory: &Path) -> String {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by_key(|entry| entry.path());
    let mut output = String::new();
    for entry in entries {
        let path = entry.path();
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            output += &format_logs(&path);
        } else if path.extension().is_some_and(|extension| extension == "log")
            && let Ok(text) = std::fs::read_to_string(&path)
        {
            let skipped_count = text.lines().count().saturating_sub(PRINTED_LINE_COUNT);
            output += &format!("==> {} <==\n", path.display());
            output.extend(text.lines().skip(skipped_count).flat_map(|line| [line, "\n"]));
        }
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_output_has_the_last_lines_of_nested_logs_and_no_other_file() {
        let directory = TestDirectory::create().unwrap();
        let log_path = directory.path().join("node/node.log");
        std::fs::create_dir(directory.path().join("node")).unwrap();
        let last_lines = "late\n".repeat(PRINTED_LINE_COUNT);
        std::fs::write(&log_path, format!("early\n{last_lines}")).unwrap();
        std::fs::write(directory.path().join("owner.key"), "secret").unwrap();
        let expected = format!("==> {} <==\n{last_lines}", log_path.display());
        assert_eq!(format_logs(directory.path()), expected);
    }
}
