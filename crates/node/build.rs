//! Refuses a profile without `overflow-checks`, in which an overflow would give a wrong balance.
//!
//! Stable Rust has no `cfg` for that setting. A build script inherits it from the profile, and unwinds
//! whatever the profile's `panic` is.

use std::hint::black_box;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    std::panic::set_hook(Box::new(|_| {}));
    if std::panic::catch_unwind(|| black_box(black_box(u8::MAX) + 1)).is_ok() {
        println!(
            "cargo::error=a node needs `overflow-checks = true` in this profile of the workspace's \
             Cargo.toml, such as [profile.release]"
        );
    }
}
