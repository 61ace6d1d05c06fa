//! Switches for deliberate bugs, which show that the simulator detects them (docs/protocol/testing.md).
//!
//! They exist only with `--cfg planted_bugs`, under which a node does not compile. A Cargo feature
//! would not do, because a workspace build would enable it for every binary.

/// The name of the bug that the environment enables for this process.
#[cfg(planted_bugs)]
pub static ENABLED_BUG: std::sync::LazyLock<Option<String>> =
    std::sync::LazyLock::new(|| std::env::var("HANDOFF_PLANTED_BUG").ok());

/// Whether one of the named bugs is enabled.
#[cfg(planted_bugs)]
#[macro_export]
macro_rules! planted_bug {
    ($($name:literal),+) => {
        matches!($crate::planted_bugs::ENABLED_BUG.as_deref(), Some($($name)|+))
    };
}

/// Expands to `false`. Only the simulator's build with `--cfg planted_bugs` can enable the named bugs.
#[cfg(not(planted_bugs))]
#[macro_export]
macro_rules! planted_bug {
    ($($name:literal),+) => {
        false
    };
}
