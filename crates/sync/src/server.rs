//! Responding to the requests of peers.
//!
//! Each request reads a bounded amount. The validators that are being served get equal shares of
//! one byte rate, and all peers outside the validator sets count as one of them. Among those, an
//! address that stays within its part may exceed the common burst, so no other address can exclude it.
//! A leader or a standby under load serves a small part of that rate, so peers turn to the others.
//! A request past a limit gets [`Response::Busy`].

use std::time::Duration;

use handoff_chain::{PageFingerprints, Snapshot};
use handoff_storage::{LogPage, SPLIT_PAGE_BYTES, SUBTREE_LENGTH, Storage, StorageError};
use handoff_types::*;

use crate::budget::Budgets;
use crate::message::{LOG_PAGE_BYTES, MAX_RANGE_LENGTH};
use crate::requests::Context;
use crate::retention::Retention;
use crate::synchronizer::LocalState;
use crate::{BlockRange, CatchUpRequest, Message, Offer, Request, Response};

pub const BLOCK_PAGE_BYTES: usize = SPLIT_PAGE_BYTES;
/// About 110 KB, and 0.3 s of verification.
pub const HANDOFF_PAGE_LENGTH: usize = 256;

/// About 1 Gbit/s.
const TIME_PER_BYTE: Duration = Duration::from_nanos(8);
/// About 4 Gbit/s, for a peer on the local network. Its traffic does not use the site's uplink.
const LOCAL_TIME_PER_BYTE: Duration = Duration::from_nanos(2);
/// A private address with a longer round trip is behind a tunnel or a proxy.
const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_millis(1);
/// About 16 MB.
const MAX_BURST: Duration = Duration::from_millis(128);
/// The burst of one address's part of the budget that the peers outside the validator sets share.
const MAX_SOURCE_BURST: Duration = Duration::from_millis(32);
/// How long an address that has exceeded its part stays without precedence after its last request.
const MAX_SOURCE_REFILL_DELAY: Duration = Duration::from_secs(1);
/// The most to which a loaded proposer raises the cost of a response, so no long refusal outlasts its term.
const MAX_PROPOSER_COST: Duration = Duration::from_secs(1);
/// What a request costs besides its response.
const REQUEST_COST_BYTES: usize = 16 << 10;

/// Approximate encoded sizes, to compare the blocks that a peer lacks with a snapshot.
const TRANSACTION_BYTES: u64 = 165;
const EMPTY_BLOCK_BYTES: u64 = 400;
const ACCOUNT_BYTES: u64 = 48;
/// A page of blocks never spans two epochs, so each further epoch costs a round trip. A download
/// receives about this much in one.
const EPOCH_BYTES: u64 = 16 << 20;

pub struct Server {
    pub storage: Storage,
    pub retention: Retention,
    /// Whether this node proposes large blocks, or may have to at any moment.
    pub is_loaded_proposer: bool,
    budgets: Budgets,
    source_budgets: Budgets<Option<PeerSource>>,
}

fn is_far_behind(request: &CatchUpRequest, snapshot: &Snapshot) -> bool {
    let further_epoch_count =
        snapshot.get_view().get_epoch().0.saturating_sub(request.epoch.0).saturating_sub(1);
    let missed_bytes = snapshot.get_log_size().saturating_sub(request.log_size) * TRANSACTION_BYTES
        + snapshot.get_head().height.0.saturating_sub(request.height.0) * EMPTY_BLOCK_BYTES
        + further_epoch_count * EPOCH_BYTES;
    let snapshot_bytes = snapshot.get_application_layout().table_length as u64 * ACCOUNT_BYTES
        + snapshot.get_replay_window_bytes() as u64;
    missed_bytes > snapshot_bytes + BLOCK_PAGE_BYTES as u64
}

/// A peer can shorten its measured round trip by early pongs, so that alone does not make it local.
fn get_time_per_byte(peer: &PublicKey, transport: &dyn Transport) -> Duration {
    let is_local = transport.get_source(peer).is_some_and(PeerSource::is_private)
        && transport.get_round_trip(peer).is_some_and(|time| time < MAX_LOCAL_ROUND_TRIP);
    if is_local { LOCAL_TIME_PER_BYTE } else { TIME_PER_BYTE }
}

/// Damaged blocks count as absent, since this node has executed them and other peers have them.
fn ignore_damage<T>(page: Result<Option<T>, StorageError>) -> Result<Option<T>, StorageError> {
    match page {
        Err(error) if error.is_damage() => {
            tracing::error!(%error, "this node cannot restart until it has pruned a damaged segment");
            Ok(None)
        }
        result => result,
    }
}

impl Server {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            retention: Retention::default(),
            is_loaded_proposer: false,
            budgets: Budgets::new(MAX_BURST),
            source_budgets: Budgets::new(MAX_SOURCE_BURST),
        }
    }

    pub fn release_resources(&mut self, now: Duration) {
        self.retention.release_pins(now);
        self.storage.journal.pin_blocks(self.retention.get_first_pinned_block());
        self.budgets.remove_full_budgets(now);
        self.source_budgets.remove_full_budgets(now);
    }

    /// Charges the fixed cost of one request. Returns `false` if `peer` is over its limit.
    pub fn admit_request(&mut self, peer: &Peer, local: &LocalState, context: &Context) -> bool {
        let (key, now) = (local.find_budget_key(peer.get_identities()), context.now.monotonic);
        let has_precedence = key.is_none()
            && !self
                .source_budgets
                .is_exhausted(context.transport.get_source(&peer.get_identity()), now);
        let extra_burst = if has_precedence { MAX_BURST } else { Duration::ZERO };
        let is_admitted = !self.budgets.is_exhausted(key, now + extra_burst);
        if is_admitted {
            self.charge_cost(peer, TIME_PER_BYTE * REQUEST_COST_BYTES as u32, local, context);
        }
        is_admitted
    }

    fn charge_cost(&mut self, peer: &Peer, cost: Duration, local: &LocalState, context: &Context) {
        let (key, now) = (local.find_budget_key(peer.get_identities()), context.now.monotonic);
        self.budgets.charge_cost(key, cost, now);
        if key.is_none() {
            // The parts sum to less than the shared budget, so they cannot exhaust the extra burst.
            let part_count = self.source_budgets.count_active_budgets() as u32 + 1;
            let source = context.transport.get_source(&peer.get_identity());
            self.source_budgets.charge_cost(source, cost * part_count, now);
            self.source_budgets.limit_refill_time(source, now + MAX_SOURCE_REFILL_DELAY);
        }
    }

    fn charge_bytes(
        &mut self,
        peer: &Peer,
        byte_count: usize,
        local: &LocalState,
        context: &Context,
    ) {
        // A single peer gets the whole rate. Many leave half of it to the commit path.
        let share_count = 2 * self.budgets.count_active_budgets() as u32 - 1;
        let time_per_byte = get_time_per_byte(&peer.get_identity(), context.transport);
        let mut cost = time_per_byte * byte_count as u32 * share_count;
        if self.is_loaded_proposer {
            let validator_count = context.validators.get_members().len() as u32;
            cost = cost.max(MAX_PROPOSER_COST.min(cost * validator_count));
        }
        self.charge_cost(peer, cost, local, context);
    }

    /// Charges an admitted query for the `entry_count` entries that it read.
    pub fn charge_entries(
        &mut self,
        peer: &Peer,
        entry_count: u64,
        local: &LocalState,
        context: &Context,
    ) {
        self.charge_bytes(peer, (entry_count * TRANSACTION_BYTES) as usize, local, context);
    }

    pub fn respond_to_request(
        &mut self,
        peer: &Peer,
        (id, request): (u64, Request),
        fingerprints: Option<&PageFingerprints>,
        local: &LocalState,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        let is_validator = local.find_budget_key(peer.get_identities()).is_some();
        let is_admitted = self.admit_request(peer, local, context);
        let response = match is_admitted {
            true => {
                let response =
                    self.build_response((request, fingerprints), is_validator, local, now)?;
                response.unwrap_or(Response::Unavailable)
            }
            false => Response::Busy,
        };
        let message = Message::Response { id, response }.to_bytes();
        if is_admitted {
            // The search for a page may read a whole log page and return nothing.
            let read_bytes = match request {
                Request::LogPage { .. } | Request::SubtreeRoots { .. } => LOG_PAGE_BYTES,
                Request::LogRange { from, end, .. } => (end.saturating_sub(from.0))
                    .saturating_mul(TRANSACTION_BYTES)
                    .min(LOG_PAGE_BYTES as u64)
                    as usize,
                _ => 0,
            };
            self.charge_bytes(peer, message.len().max(read_bytes), local, context);
        }
        context.transport.send(&[peer.get_identity()], Channel::Sync, message);
        Ok(())
    }

    fn build_response(
        &mut self,
        (request, fingerprints): (Request, Option<&PageFingerprints>),
        is_validator: bool,
        local: &LocalState,
        now: Duration,
    ) -> Result<Option<Response>, StorageError> {
        let Storage { history, blobs, journal, .. } = &self.storage;
        Ok(match request {
            Request::CatchUp(CatchUpRequest { max_page_bytes: 0, .. }) => Some(Response::Busy),
            Request::CatchUp(request) => {
                let response = self.build_catch_up(&request, is_validator, local)?;
                let height = match &response {
                    Some(Response::Offer(offer)) => Some(offer.checkpoint.checkpoint.height),
                    Some(Response::InitialStateOffer(offer)) => Some(offer.checkpoint.height),
                    _ => None,
                };
                if let Some(height) = height {
                    self.retention.pin_snapshot(height, is_validator, now);
                }
                response
            }
            Request::Chunk { height, id } => {
                let snapshot = self.retention.pin_snapshot(height, is_validator, now);
                let encode_chunk = |snapshot: Snapshot| match fingerprints {
                    Some(fingerprints) => {
                        snapshot.encode_change(id, fingerprints).as_ref().map(encode)
                    }
                    None => snapshot.encode_chunk(id),
                };
                snapshot.and_then(encode_chunk).map(Response::Bytes)
            }
            Request::LogPage { from, is_exact: true, .. } if history.get_entry(from).is_err() => {
                None
            }
            Request::LogPage { from, size, is_exact } => {
                self.build_log_page(from, size, is_exact, &local.snapshot)?
            }
            Request::LogRange { from, end, size } => {
                history.read_range(from.0..end, size, LOG_PAGE_BYTES)?.map(Response::LogPage)
            }
            Request::SubtreeRoots { start, end, subtree_count } => {
                history.read_subtree_page(start..end, subtree_count)?.map(Response::SubtreeRoots)
            }
            Request::BlockRange { generation_number, .. }
                if generation_number > local.lineage.get_number() =>
            {
                None
            }
            Request::BlockRange { from, count, max_bytes, .. } => {
                let limits = (
                    MAX_RANGE_LENGTH.min(count as usize),
                    BLOCK_PAGE_BYTES.min(max_bytes as usize),
                );
                ignore_damage(journal.read_encoded(from, limits))?.map(|(blocks, proof)| {
                    let last_height = journal.get_last_height();
                    Response::BlockRange(Box::new(BlockRange { blocks, proof, last_height }))
                })
            }
            Request::Blob(key) => blobs.get(key)?.map(Response::Bytes),
        })
    }

    fn build_log_page(
        &self,
        from: Position,
        size: u64,
        is_exact: bool,
        snapshot: &Snapshot,
    ) -> Result<Option<Response>, StorageError> {
        let history = &self.storage.history;
        let is_requested = |page: &LogPage| !is_exact || page.frontier.get_size() == from.0;
        let page = history.read_page(from, size, LOG_PAGE_BYTES)?;
        // That page skips the entries whose proof crosses a gap. A log that ends before the gap proves
        // them, if the peer knows its root: that of a handoff, or else that of whole subtrees.
        let skipped = from.0..page.as_ref().map_or(size, |page| page.frontier.get_size());
        let anchor = history.list_present().into_iter().find_map(|present| {
            let start = Some(present.start.max(from.0))
                .filter(|start| skipped.contains(start) && present.contains(start))?;
            let end = present.end.min(size);
            let summaries = snapshot.iter_epoch_summaries(Epoch(1));
            let handoffs = summaries.filter_map(|summary| summary.handoff.as_ref());
            let handoff_log = (handoffs.map(|handoff| &handoff.statement))
                .take_while(|statement| statement.log_size <= end)
                .last()
                .map(|statement| (statement.log_size, Some(statement.epoch)));
            let mut logs = handoff_log.into_iter().chain([(end - end % SUBTREE_LENGTH, None)]);
            logs.find(|(size, _)| start < *size).map(|log| (Position(start), log))
        });
        if let Some((start, (size, epoch))) = anchor
            && let Some(page) = history.read_page(start, size, LOG_PAGE_BYTES)?
            && is_requested(&page)
        {
            return Ok(Some(match epoch {
                Some(epoch) => Response::HandoffLogPage { epoch, page },
                None => Response::SubtreeLogPage { size, page },
            }));
        }
        Ok(page.filter(is_requested).map(Response::LogPage))
    }

    fn read_blocks(
        &self,
        request: &CatchUpRequest,
    ) -> Result<Option<CommittedBlocks>, StorageError> {
        let max_bytes = BLOCK_PAGE_BYTES.min(request.max_page_bytes as usize);
        ignore_damage(self.storage.journal.read_committed(request.height.next(), max_bytes))
    }

    fn build_catch_up(
        &self,
        request: &CatchUpRequest,
        is_validator: bool,
        local: &LocalState,
    ) -> Result<Option<Response>, StorageError> {
        if request.generation_number > local.lineage.get_number() {
            return Ok(None);
        }
        if let Some((state_hash, state)) =
            request.state_hash.zip(self.retention.get_initial_state())
            && let Some(offer) = state.build_offer(state_hash, &local.lineage)
        {
            return Ok(Some(Response::InitialStateOffer(Box::new(offer))));
        }
        // A later epoch at a lower height shows the peer that it is on another history.
        let signed = self.retention.select_offer(is_validator, |checkpoint| {
            checkpoint.height > request.height || checkpoint.epoch > request.epoch
        });
        if request.accepts_blocks
            && signed.is_none_or(|(_, snapshot)| !is_far_behind(request, snapshot))
            && let Some(page) = self.read_blocks(request)?
        {
            return Ok(Some(Response::Blocks(Box::new(page))));
        }
        let Some((checkpoint, snapshot)) = signed else { return Ok(None) };
        let summaries = snapshot.iter_epoch_summaries(request.epoch.next());
        let handoffs: Vec<_> = summaries
            .filter_map(|summary| summary.handoff.clone())
            .take(HANDOFF_PAGE_LENGTH)
            .collect();
        if handoffs.len() == HANDOFF_PAGE_LENGTH {
            return Ok(Some(Response::Handoffs(handoffs)));
        }
        let (checkpoint, manifest) = (checkpoint.clone(), encode(&snapshot.compute_manifest()));
        Ok(Some(Response::Offer(Box::new(Offer { handoffs, checkpoint, manifest }))))
    }
}
