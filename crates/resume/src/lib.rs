//! Decides when a restarted validator resumes from its safety record. It does no I/O.
//!
//! Every start begins a recovery, which normally ends when the node's nonce commits. If so many
//! validators restart that nothing commits, [`ResumeMachine`] ends it once all of the following hold.
//! Each [`WaitReason`] names one condition, and `docs/protocol/safety.md` has the proof.
//!
//! - The node has seen no commit for its stall timeout, and since then none of a newly certified block.
//! - The record covers its key, and a witness or the operator shows that the record is current.
//! - A quorum has responded to its challenge in the same epoch, has such records, and sees no commits
//!   either. Without a witness, the node waits up to [`QUORUM_RESUME_DELAY`] for 90% of stake.
//! - Any peer may know a later history, so each has had time to connect, to respond and to prove its
//!   report. All peers together get at most [`MAX_PEER_WAIT`].
//! - The node has reached its resume floor, however long that takes.
//! - The responses do not show that the votes for the previous epoch's last block were lost.
//!
//! Only the second condition is needed for safety. The others detect a restored witness or a false
//! confirmation whenever a reachable node has the evidence.

mod input;
mod machine;
mod output;
mod witness;

pub use input::{Freshness, Input, LocalView, RecordState, Response, StakeTotals};
pub use machine::{
    CHALLENGE_INTERVAL, MAX_PEER_WAIT, PEER_RESPONSE_TIMEOUT, QUORUM_RESUME_DELAY, RECONNECT_DELAY,
    ResumeMachine,
};
pub use output::{Output, WaitReason};
pub use witness::{RecordVersion, Witness, WitnessVerdict, compare_witnesses};
