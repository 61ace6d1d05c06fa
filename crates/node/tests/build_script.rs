//! An application cannot build a node whose integers wrap around.
#![allow(clippy::unwrap_used)]

use std::process::Command;

#[test]
fn only_a_release_profile_with_overflow_checks_builds() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    std::fs::write(root.join("build.rs"), include_str!("../build.rs")).unwrap();
    std::fs::write(root.join("lib.rs"), "").unwrap();
    for has_checks in [false, true] {
        let manifest = format!(
            "[package]\nname = 'application'\nedition = '2024'\n[lib]\npath = 'lib.rs'\n[workspace]\n\
             [profile.release]\npanic = 'abort'\noverflow-checks = {has_checks}\n"
        );
        std::fs::write(root.join("Cargo.toml"), manifest).unwrap();
        let arguments = ["build", "--release", "--offline", "--target-dir", "target"];
        let output =
            Command::new(env!("CARGO")).args(arguments).current_dir(root).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), has_checks, "{message}");
        assert_eq!(message.contains("needs `overflow-checks = true`"), !has_checks, "{message}");
    }
}
