//! Carries messages between members that have no direct link, through other members.
//!
//! A [`Router`] does no I/O. Its host reports the members and the direct links, passes it packets,
//! and acts on its [`Output`]s. Inputs that have to wait do so in a [`FairQueue`].
//!
//! 1. **Discovery.** While a member is unreachable, the router asks one reachable member at a time
//!    which of the unlinked members it has a link to. The responses are claims that may be false.
//! 2. **Selection.** The origin picks a path through those claims and names it in each packet.
//! 3. **Verification.** A route counts only while the destination acknowledges probes on it. Each
//!    acknowledgement reports lost messages, so a relay that forwards only probes is replaced too.
//!
//! The origin signs the genesis hash, the path, the channel and the content of each packet. A
//! message also carries a session that the destination's process sampled, and a sequence number, so
//! it is delivered at most once. Relays can read messages, as every peer message is public data.
//!
//! A router that has a link to every member and relays nothing sends nothing and needs no timer.

mod budget;
mod dependence;
mod discovery;
mod packet;
mod queue;
mod replay;
mod route;
mod router;

pub use crate::dependence::does_quorum_depend_on;
pub use crate::packet::{MAX_PACKET_BYTES, MAX_RELAYS};
pub use crate::queue::{Class, FairQueue, Flow, IsPeriodic};
pub use crate::router::{Output, Router};
