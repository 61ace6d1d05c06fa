//! Keeping the memory of a node that is far behind small, and telling the synchronizer what it holds.

use handoff_consensus::PayloadCodec;
use handoff_dissemination::{compress_payload, decompress_payload};
use handoff_types::{SharedPayload, decode};

use super::Replica;
use crate::payload::ReplicaEvent;

struct Codec;

impl PayloadCodec for Codec {
    fn compress_payload(&self, payload: &SharedPayload) -> Vec<u8> {
        payload
            .get_compressed()
            .map_or_else(|| compress_payload(&payload.encode_payload()), Vec::from)
    }

    fn decompress_payload(&self, bytes: &[u8]) -> Option<SharedPayload> {
        let payload: SharedPayload = decode(&decompress_payload(bytes).ok()?).ok()?;
        payload.attach_compressed(bytes);
        Some(payload)
    }
}

impl Replica {
    /// The payload actor would keep each block decoded, so it follows only those that are.
    pub(super) fn compress_backlog(&mut self) {
        let mut has_changed = false;
        for live in self.epochs.iter_mut() {
            has_changed |= live.consensus.convert_payloads(&Codec);
        }
        if has_changed {
            self.payloads.events.retain(|event| {
                !matches!(event, ReplicaEvent::Proposed(_) | ReplicaEvent::BranchSelected(_))
            });
            self.follow_branch();
        }
    }
}
