//! The limit is read once per process, so each value is tested in a child process.

use std::process::Command;

use handoff_ed25519::{Backend, SimdLimit};

const TEST_NAME: &str = "the_environment_limits_the_backends";
const CHILD_VARIABLE: &str = "HANDOFF_TEST_CHILD";

#[test]
fn the_environment_limits_the_backends() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let backends: Vec<_> =
            Backend::ALL.into_iter().filter(|backend| backend.is_allowed()).collect();
        let limit = SimdLimit::read_environment().map_err(|error| error.to_string());
        println!("{backends:?} {limit:?}");
        return;
    }
    for (value, expected) in [
        ("avx512", "[Ifma, Avx2, Portable] Ok(Avx512)"),
        ("avx2", "[Avx2, Portable] Ok(Avx2)"),
        ("off", "[Portable] Ok(Off)"),
        ("none", r#"[Portable] Err("HANDOFF_SIMD is \"none\", expected"#),
    ] {
        let output = Command::new(std::env::current_exe().unwrap())
            .args([TEST_NAME, "--nocapture"])
            .envs([(CHILD_VARIABLE, "1"), ("HANDOFF_SIMD", value)])
            .output()
            .unwrap();
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert!(stdout.contains(expected), "HANDOFF_SIMD={value} printed {stdout}");
    }
}
