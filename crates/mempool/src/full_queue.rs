//! Which batches a full queue still admits.

use foldhash::HashMap;
use handoff_types::AccountId;

/// A node's queue when it had no capacity for a batch. With it, the node refuses further batches before
/// it verifies them.
#[derive(Clone, Debug, Default)]
pub struct FullQueue {
    /// The queue has capacity while it holds at most this many transactions.
    pub max_pending_count: usize,
    /// A sender with at most this many transactions is light.
    pub max_light_count: usize,
    /// The pending transfers of each sender. It may be empty if no batch can be light.
    pub sender_counts: HashMap<AccountId, usize>,
}

impl FullQueue {
    /// Whether each of a batch's `senders` would stay light if all of its transfers were its own.
    /// So a batch gains nothing from having many senders.
    pub fn is_batch_light<'a>(
        &self,
        mut senders: impl ExactSizeIterator<Item = &'a AccountId>,
    ) -> bool {
        self.max_light_count.checked_sub(senders.len()).is_some_and(|max_count| {
            senders.all(|sender| {
                self.sender_counts.get(sender).is_none_or(|count| *count <= max_count)
            })
        })
    }
}
