//! The fuzz targets. Each panics if its input shows a bug. `README.md` lists what each checks.

pub mod application;
pub mod dkg_objects;
pub mod edits;
mod fixtures;
pub mod formats;
pub mod http;
pub mod increments;
pub mod ledger;
pub mod messages;
pub mod peers;
pub mod proofs;
pub mod relay;
pub mod remote_signer;
pub mod shards;
pub mod storage;
pub mod store;
pub mod subtrees;
pub mod text;

// The framing and the TLS settings are private to their crate, so they are compiled here a second time.
#[allow(dead_code)]
#[path = "../../crates/network/src/budget.rs"]
mod budget;
#[allow(dead_code)]
#[path = "../../crates/network/src/framing.rs"]
mod framing;
#[path = "../../crates/network/src/tls.rs"]
mod tls;
// The signer's tests have the chain and the certificates that its target needs.
#[allow(dead_code)]
#[path = "../../crates/remote-signer/tests/signer/fixture.rs"]
mod signer_fixture;

use std::path::Path;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

/// Borsh reserves up to 1 MiB for a byte string before it reads the bytes.
const MAX_FIXED_BYTES: u64 = (1 << 20) + (256 << 10);
const MAX_BYTES_PER_INPUT_BYTE: u64 = 32;

/// Defines a target that first writes the inputs from `$list_seeds` to its corpus.
#[macro_export]
macro_rules! define_target {
    ($check_input:expr, $list_seeds:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds(env!("CARGO_BIN_NAME"), &$list_seeds()),
            |input: &[u8]| $check_input(input)
        );
    };
}

pub fn write_seeds(target_name: &str, seeds: &[Vec<u8>]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target_name);
    std::fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        std::fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Panics if `run` holds memory out of proportion to `input`.
fn limit_allocation<T>(input: &[u8], run: impl FnOnce() -> T) -> T {
    let mut result = None;
    let actual = allocation_counter::measure(|| result = Some(run())).bytes_max;
    let limit = MAX_FIXED_BYTES + MAX_BYTES_PER_INPUT_BYTE * input.len() as u64;
    assert!(actual <= limit, "{} bytes of input allocated {actual}, above {limit}", input.len());
    result.expect("measure calls its argument")
}
