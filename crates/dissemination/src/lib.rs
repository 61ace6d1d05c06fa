//! Getting a block's payload from its leader to every node. Payloads are bytes, and nothing here
//! does I/O.
//!
//! The leader's link cannot carry a copy for each node, so it splits the payload into shards and
//! names a relay for each shard in each locality ([`plan_broadcast`]). Its proposal tells each node
//! the shards' hashes and the order of the relays, so shards need no signature. Each node rebuilds
//! the payload ([`Assembler`]), or fetches the block if the shards do not arrive ([`Fetcher`]).
//! The relays of a large payload's parity shards send those only on request ([`Roles`]).

mod assembler;
mod compression;
mod erasure_decoder;
mod erasure_tables;
mod fetcher;
mod layout;
mod localities;
mod plan;
mod transfer_matcher;

pub use assembler::{Assembler, Event};
pub use compression::{Compressible, compress_payload, decompress_payload};
pub use erasure_tables::initialize_erasure_tables;
pub use fetcher::Fetcher;
pub use layout::MAX_DATA_SHARDS;
pub use localities::Localities;
pub use plan::{
    Assignment, Broadcast, Manifest, RelayDuty, Roles, Shard, assign_relays, plan_broadcast,
};
