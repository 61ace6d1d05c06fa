//! Whether the logs of two checkpoints are prefixes of one log.

use handoff_types::{Checkpoint, Hash, merkle};

use crate::VerifyError;

fn sort_by_log_size(mut checkpoints: [&Checkpoint; 2]) -> [&Checkpoint; 2] {
    checkpoints.sort_by_key(|checkpoint| checkpoint.log_size);
    checkpoints
}

/// Returns the `old_size` and `new_size` of the proof that [`verify_consistency`] requires, if any.
pub fn get_consistency_sizes(first: &Checkpoint, second: &Checkpoint) -> Option<(u64, u64)> {
    let [old, new] = sort_by_log_size([first, second]);
    (1..new.log_size).contains(&old.log_size).then_some((old.log_size, new.log_size))
}

/// Verifies that the longer log extends the shorter one. It verifies no signature.
///
/// [`VerifyError::ConflictingLog`] means that `proof` is valid and shows the opposite.
pub fn verify_consistency(
    first: &Checkpoint,
    second: &Checkpoint,
    proof: &[Hash],
) -> Result<(), VerifyError> {
    let [old, new] = sort_by_log_size([first, second]);
    let (old_size, new_size) = (old.log_size, new.log_size);
    let prefix_root = match merkle::compute_consistency_roots(old_size, new_size, proof) {
        _ if old_size == 0 => return Ok(()),
        _ if old_size == new_size => new.log_root,
        Some([prefix_root, root]) if root == new.log_root => prefix_root,
        _ => return Err(VerifyError::InvalidConsistencyProof { old_size, new_size }),
    };
    if prefix_root != old.log_root {
        return Err(VerifyError::ConflictingLog { old_size, new_size });
    }
    Ok(())
}
