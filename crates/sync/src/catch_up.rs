//! Bringing the replica to the head of the chain.
//!
//! One request asks a peer for a page of blocks or, if this node is far behind, for the offer of a
//! snapshot. The result goes to the replica, and the next request follows its new head. A peer's
//! claim to be ahead only starts a request.
//!
//! A timeout may be due to this node's own link, which further copies of the page would saturate. So
//! it reduces the page size, and no peer gets a request for a page while its last one may be in transit.
//!
//! After a long page or a snapshot, the [`BlockPipeline`] fetches the remaining blocks. Its requests get
//! no offer, so a node that gains on the chain installs no further snapshot.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Manifest, SnapshotBuilder, SnapshotError, SpillDirectory};
use handoff_storage::History;
use handoff_types::*;

use crate::block_pipeline::{BlockPipeline, PipelineState};
use crate::download::{Download, DownloadResources, LateChunks};
use crate::fork_check::ForkCheck;
use crate::log_check::LogCheck;
use crate::requests::{Context, Requests, SentRequest};
use crate::server::{BLOCK_PAGE_BYTES, HANDOFF_PAGE_LENGTH};
use crate::synchronizer::LocalState;
use crate::trust::{OfferError, TrustChain, describe_expiry};
use crate::{
    CatchUpRequest, InitialStateOffer, Offer, ProgressEvidence, Request, Response, StateProof,
    SyncEvent, SyncStage, SyncStatus,
};

/// How soon to look again for a peer that is not being skipped.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How soon to look again for chunks that other threads have verified.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(2);
/// An estimate of the time to verify one threshold signature.
const TIME_PER_HANDOFF: Duration = Duration::from_micros(1200);
/// A page with this many blocks or transactions suggests that its peer has more.
const LARGE_PAGE_BLOCKS: usize = 8;
const LARGE_PAGE_TRANSACTIONS: usize = 4000;
const MIN_PAGE_BYTES: usize = 64 << 10;

enum State {
    Idle,
    /// A request to `peer` is outstanding.
    Requesting {
        peer: PublicKey,
        trust: Box<TrustChain>,
    },
    Downloading {
        download: Box<Download>,
        trust: Box<TrustChain>,
    },
    /// The pipeline runs. It began with blocks or a ledger of `epoch`.
    Applying {
        epoch: Epoch,
        follows_snapshot: bool,
    },
}

pub struct CatchUp {
    pub resources: DownloadResources,
    pub spill_directory: Option<Arc<dyn SpillDirectory>>,
    state: State,
    is_request_due: bool,
    /// The last peer that claimed to be ahead. Usually the leader, so others are asked first.
    claimant: Option<PublicKey>,
    /// Whom to ask next instead of a sample.
    preferred_peer: Option<PublicKey>,
    /// A timeout sets it to [`MIN_PAGE_BYTES`], and a page that arrives in time doubles it.
    max_page_bytes: usize,
    pub pipeline: BlockPipeline,
    /// It takes the late chunks, until a newer offer continues it.
    stalled_download: Option<Box<Download>>,
    /// The peer with which the last download began.
    offering_peer: Option<PublicKey>,
    /// Why this node needs the operator.
    trust_error: Option<String>,
    /// The generation in which a verified state has had a protocol version that this program lacks.
    outdated_generation: Option<u64>,
    pub fork_check: ForkCheck,
    pub events: Vec<SyncEvent>,
}

impl CatchUp {
    pub fn new(history: History) -> Self {
        Self {
            resources: DownloadResources { history, stores: None, max_thread_count: 0 },
            spill_directory: None,
            state: State::Idle,
            is_request_due: false,
            claimant: None,
            preferred_peer: None,
            max_page_bytes: BLOCK_PAGE_BYTES,
            pipeline: BlockPipeline::new(),
            stalled_download: None,
            offering_peer: None,
            trust_error: None,
            outdated_generation: None,
            fork_check: ForkCheck::default(),
            events: Vec::new(),
        }
    }

    pub fn record_claim(&mut self, claimant: Option<PublicKey>) {
        // The verified offer of a stalled download outlasts the claim that led to it.
        let claimant = claimant.or(self.offering_peer.filter(|_| self.stalled_download.is_some()));
        self.is_request_due |= claimant.is_some() && matches!(self.state, State::Idle);
        self.claimant = claimant;
    }

    /// Whether a verified snapshot or verified blocks are arriving. A mere claim does not count.
    pub fn is_gaining(&self) -> bool {
        match self.state {
            State::Downloading { .. } | State::Applying { follows_snapshot: true, .. } => true,
            State::Applying { .. } => self.pipeline.has_progressed,
            State::Idle | State::Requesting { .. } => false,
        }
    }

    /// Returns the check of the present download, if `request` is the one that it sends.
    pub fn find_log_check(&mut self, request: Request) -> Option<&mut LogCheck> {
        let State::Downloading { download, .. } = &mut self.state else { return None };
        Some(&mut download.log_check).filter(|check| check.get_request() == request)
    }

    fn restart_attempt(&mut self) {
        (self.state, self.is_request_due) = (State::Idle, true);
    }

    /// Sends what is due. Returns when to call it again.
    pub fn advance_state(
        &mut self,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Option<Duration> {
        if self.outdated_generation == Some(local.lineage.get_number())
            || local.view.get_active_version() > local.versions.newest
        {
            (self.state, self.is_request_due) = (State::Idle, false);
            return None;
        }
        let now = context.now.monotonic;
        self.pipeline.remove_passed_pages(local);
        self.stalled_download
            .iter_mut()
            .for_each(|download| download.collect_chunks(requests, now));
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Downloading { download, trust } => {
                self.continue_download(download, trust, local, requests, context);
            }
            state => self.state = state,
        }
        let mut pipeline_deadline = None;
        if let State::Applying { epoch, .. } = self.state {
            let progress = (local, self.claimant.is_some());
            match self.pipeline.advance_state(progress, &mut self.events, requests, context) {
                PipelineState::Running(deadline) => pipeline_deadline = deadline,
                PipelineState::Finished { has_more } => {
                    // A page ends with its epoch, so the peer may have blocks of the next one.
                    let has_ended_epoch = local.view.get_epoch() > epoch;
                    self.is_request_due = has_more || has_ended_epoch || self.claimant.is_some();
                    self.state = State::Idle;
                }
                // Another peer may offer a snapshot, or be a faster source.
                PipelineState::Outpaced(slow_peer) => {
                    let is_excluded =
                        |peer: &_| Some(*peer) == slow_peer || !local.is_validator(peer);
                    self.preferred_peer = requests.sample_peer(is_excluded, context);
                    self.max_page_bytes = MIN_PAGE_BYTES;
                    self.restart_attempt();
                }
                PipelineState::Failed => {
                    self.preferred_peer = None;
                    self.restart_attempt();
                }
            }
        }
        if matches!(self.state, State::Idle) {
            self.start_attempt(local, requests, context);
        }
        match self.state {
            State::Idle => self.is_request_due.then_some(now + RETRY_INTERVAL),
            State::Requesting { .. } => None,
            State::Downloading { ref download, .. } if download.is_verifying() => {
                Some(now + VERIFICATION_INTERVAL)
            }
            State::Downloading { .. } => Some(now + RETRY_INTERVAL),
            State::Applying { .. } => pipeline_deadline,
        }
    }

    fn start_attempt(
        &mut self,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let trust = local.build_trust_chain(context.now.wall_ms);
        match (trust.find_expiry(context.now.wall_ms), trust.get_awaited_hash()) {
            (None, _) => self.trust_error = None,
            (Some(error), None) => {
                self.trust_error.get_or_insert_with(|| describe_expiry(&error, None));
                self.is_request_due = false;
            }
            (Some(_), Some(_)) => {}
        }
        if !self.is_request_due {
            return;
        }
        let preferred = self.preferred_peer.take().filter(|peer| requests.is_usable(peer, context));
        let peer = preferred.or_else(|| requests.sample_peer(|_| false, context));
        if let Some(peer) = peer {
            self.send_request(peer, Box::new(trust), local, requests, context);
        }
    }

    fn build_request(&self, trust: &TrustChain, local: &LocalState, now_ms: u64) -> CatchUpRequest {
        CatchUpRequest {
            height: local.head.height,
            log_size: local.snapshot.get_log_size(),
            epoch: trust.get_last_epoch(),
            accepts_blocks: !local.snapshot.is_placeholder()
                && trust.get_last_epoch() == local.view.get_epoch()
                && trust.find_expiry(now_ms).is_none(),
            generation_number: local.lineage.get_number(),
            max_page_bytes: self.max_page_bytes as u32,
            state_hash: trust.get_awaited_hash().and_then(|hash| hash.state_hash),
        }
    }

    fn send_request(
        &mut self,
        peer: PublicKey,
        trust: Box<TrustChain>,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let mut request = self.build_request(&trust, local, context.now.wall_ms);
        if request.accepts_blocks && requests.has_pending_page(&peer) {
            request.max_page_bytes = 0;
        }
        tracing::debug!(%peer, height = %request.height, request.max_page_bytes, "requesting what follows");
        requests.send_request(peer, Request::CatchUp(request), context);
        (self.state, self.is_request_due) = (State::Requesting { peer, trust }, false);
    }

    pub fn handle_timeout(&mut self, sent: &SentRequest) {
        match (&mut self.state, sent.request) {
            (State::Requesting { peer, .. }, Request::CatchUp(_)) if *peer == sent.peer => {
                self.max_page_bytes = MIN_PAGE_BYTES;
                self.pipeline.handle_timeout(sent);
                self.restart_attempt();
            }
            (_, Request::BlockRange { .. }) => self.pipeline.handle_timeout(sent),
            (State::Downloading { download, .. }, Request::Chunk { .. }) => {
                download.shrink_window()
            }
            _ => {}
        }
    }

    pub fn handle_response(
        &mut self,
        sent: &SentRequest,
        response: Response,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let (peer, Time { monotonic: now, wall_ms }) = (sent.peer, context.now);
        match (&mut self.state, sent.request) {
            (state, Request::BlockRange { .. }) => {
                // A late page replaces the request that repeats it.
                if self.pipeline.handle_response(sent, response, local, requests, now)
                    && matches!(state, State::Idle | State::Requesting { .. })
                {
                    *state =
                        State::Applying { epoch: local.view.get_epoch(), follows_snapshot: false };
                }
                return;
            }
            (state, Request::Chunk { height, id }) => {
                let download = match state {
                    State::Downloading { download, .. } => Some(download),
                    _ => self.stalled_download.as_mut(),
                };
                if let Some(download) = download {
                    download.handle_response(sent, (height, id), response, requests, now);
                }
                return;
            }
            _ => {}
        }
        let is_ahead = Self::is_ahead(&response, local);
        let mut trust = match (std::mem::replace(&mut self.state, State::Idle), sent.request) {
            (State::Requesting { peer: asked, trust }, Request::CatchUp(_))
                if asked == peer && !sent.has_timed_out =>
            {
                trust
            }
            // A late page or offer replaces the request that repeats it.
            (State::Idle | State::Requesting { .. }, Request::CatchUp(request))
                if is_ahead && request.epoch <= local.view.get_epoch() =>
            {
                Box::new(local.build_trust_chain(wall_ms))
            }
            (state, _) => {
                self.state = state;
                return;
            }
        };
        let result = match response {
            Response::Blocks(page) if is_ahead => {
                if !sent.has_timed_out {
                    self.max_page_bytes = BLOCK_PAGE_BYTES.min(2 * self.max_page_bytes);
                }
                return self.apply_page(peer, page, now);
            }
            Response::Busy
                if matches!(
                    sent.request,
                    Request::CatchUp(CatchUpRequest { max_page_bytes: 0, .. })
                ) =>
            {
                return self.restart_attempt();
            }
            // With shorter pages, one peer could hold the attempt for a timeout for each handoff.
            Response::Handoffs(page) if page.len() == HANDOFF_PAGE_LENGTH => {
                requests.charge_verification(sent, TIME_PER_HANDOFF * page.len() as u32, now);
                let result = trust.extend_page(page, wall_ms);
                self.report_evidence(trust.take_evidence(), local);
                result.map(|()| self.send_request(peer, trust, local, requests, context))
            }
            Response::Offer(offer) if offer.handoffs.len() >= HANDOFF_PAGE_LENGTH => {
                Err(OfferError::HandoffCount(offer.handoffs.len()))
            }
            Response::Offer(offer) if is_ahead => {
                // The checkpoint costs as much as a handoff.
                let signature_count = offer.handoffs.len() as u32 + 1;
                requests.charge_verification(sent, TIME_PER_HANDOFF * signature_count, now);
                let result = trust.verify_offer(&offer, wall_ms);
                self.report_evidence(trust.take_evidence(), local);
                result.and_then(|()| {
                    requests.refund_verification(sent);
                    let Offer { checkpoint: signed, manifest, .. } = *offer;
                    let checkpoint = signed.checkpoint.clone();
                    let proof = StateProof::Checkpoint(Box::new(signed));
                    self.start_download(
                        peer,
                        (checkpoint, proof),
                        &manifest,
                        trust,
                        (local, requests),
                        now,
                    )
                })
            }
            Response::InitialStateOffer(offer) if is_ahead => {
                trust.verify_initial_state(&offer).and_then(|()| {
                    let InitialStateOffer { checkpoint, lineage, manifest } = *offer;
                    let proof = StateProof::TrustedHash(lineage);
                    self.start_download(
                        peer,
                        (checkpoint, proof),
                        &manifest,
                        trust,
                        (local, requests),
                        now,
                    )
                })
            }
            response => {
                if !matches!(response, Response::Busy) {
                    self.record_unmatched_hash(local, wall_ms);
                }
                // The claimant is asked once for each claim, so a false one costs two requests.
                requests.defer_peer(peer, now);
                self.preferred_peer = self.claimant.take().filter(|claimant| *claimant != peer);
                self.is_request_due = self.preferred_peer.is_some();
                Ok(())
            }
        };
        if let Err(error) = result {
            tracing::warn!(%peer, %error, "refusing a snapshot");
            self.record_unmatched_hash(local, wall_ms);
            // The validators of an epoch whose trust has expired may all be dishonest.
            if local.build_trust_chain(wall_ms).find_expiry(wall_ms).is_none() {
                self.fork_check.start_check(peer, Threshold::OneThird, local, requests, context);
            }
            requests.record_invalid_response(sent, now);
            self.restart_attempt();
        }
    }

    /// Reports that a peer has nothing that the trusted hash authenticates, if this node needs that.
    fn record_unmatched_hash(&mut self, local: &LocalState, now_ms: u64) {
        let trust = local.build_trust_chain(now_ms);
        if let Some(expiry) = trust.find_expiry(now_ms) {
            self.trust_error = Some(describe_expiry(&expiry, trust.get_awaited_hash()));
        }
    }

    fn report_evidence(&mut self, evidence: Vec<ProgressEvidence>, local: &LocalState) {
        if !local.has_distrusted_key() {
            self.events.extend(evidence.into_iter().map(Box::new).map(SyncEvent::Evidence));
        }
    }

    fn is_ahead(response: &Response, local: &LocalState) -> bool {
        let height = match response {
            Response::Blocks(page) => page.blocks.last().map(|block| block.header.height),
            Response::Offer(offer)
                if offer.checkpoint.checkpoint.epoch > local.view.get_epoch() =>
            {
                return true;
            }
            Response::Offer(offer) => Some(offer.checkpoint.checkpoint.height),
            Response::InitialStateOffer(offer) => Some(offer.checkpoint.height),
            _ => None,
        };
        height > Some(local.head.height)
    }

    fn apply_page(&mut self, peer: PublicKey, page: Box<CommittedBlocks>, now: Duration) {
        let Some(last_block) = page.blocks.last() else { return };
        let transaction_count: usize =
            page.blocks.iter().map(|block| block.payload.transactions.len()).sum();
        // Only a peer that sends large pages keeps the connection's congestion window in use.
        let is_large = transaction_count >= LARGE_PAGE_TRANSACTIONS;
        self.preferred_peer = is_large.then_some(peer);
        let has_more = is_large
            || page.blocks.len() >= LARGE_PAGE_BLOCKS
            || !page.proof.descendants.is_empty();
        self.state = State::Applying { epoch: last_block.header.epoch, follows_snapshot: false };
        self.stalled_download = None;
        self.events.push(self.pipeline.follow_page((peer, page), has_more, now));
    }

    fn start_download(
        &mut self,
        peer: PublicKey,
        checkpoint: (Checkpoint, StateProof),
        manifest: &[u8],
        trust: Box<TrustChain>,
        (local, requests): (&LocalState, &Requests),
        now: Duration,
    ) -> Result<(), OfferError> {
        // The manifest is verified, and a connected peer has no version beyond the next one.
        let Ok(manifest) = Manifest::from_bytes(manifest) else {
            return self.end_at_version(local.versions.newest.next(), local);
        };
        let (mut builder, late_chunks) = match self.stalled_download.take() {
            Some(download) => download.replace_manifest(manifest, requests),
            None => (
                SnapshotBuilder::new(manifest, &local.snapshot)
                    .with_spilling(self.spill_directory.clone()),
                LateChunks::default(),
            ),
        };
        builder.reuse_snapshot(&local.snapshot);
        self.offering_peer = Some(peer);
        let Checkpoint { epoch, height, .. } = checkpoint.0;
        tracing::info!(%epoch, %height, chunk_count = builder.get_missing_count(), "fetching a snapshot");
        let download = Box::new(Download::new(
            checkpoint,
            (builder, late_chunks),
            self.resources.clone(),
            peer,
            now,
        ));
        (self.state, self.trust_error) = (State::Downloading { download, trust }, None);
        Ok(())
    }

    /// Ends catch-up because a verified state has the unknown `version`. Fails instead if the key of
    /// this node's epoch may have signed a discarded history.
    fn end_at_version(
        &mut self,
        version: ProtocolVersion,
        local: &LocalState,
    ) -> Result<(), OfferError> {
        if local.has_distrusted_key() {
            return Err(OfferError::UnknownVersion(version));
        }
        self.outdated_generation = Some(local.lineage.get_number());
        self.events.push(SyncEvent::UnknownVersion(version));
        Ok(())
    }

    fn continue_download(
        &mut self,
        mut download: Box<Download>,
        trust: Box<TrustChain>,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let height = download.get_height();
        let has_expired = matches!(download.proof, StateProof::Checkpoint(_))
            && trust.find_expiry(context.now.wall_ms).is_some();
        if local.head.height >= height || has_expired {
            return;
        }
        download.collect_chunks(requests, context.now.monotonic);
        if let Some(version) = download.protocol_version
            && version > local.versions.newest
        {
            if let Err(error) = self.end_at_version(version, local) {
                tracing::warn!(%height, %error, "refusing a snapshot");
                let now = context.now.monotonic;
                self.offering_peer.iter().for_each(|peer| requests.record_failure(*peer, now));
            }
            return;
        }
        let is_downloaded = download.builder.get_missing_count() == 0;
        // Only the complete state shows whether a distrusted key has signed a discarded history, whose
        // log would differ from this node's. The executor and backfill compare the logs of any other.
        let is_log_checked = local.has_distrusted_key()
            || download.log_check.advance_check(is_downloaded, local, requests, context);
        if is_downloaded && is_log_checked {
            let (epoch, peers) = (download.checkpoint.epoch, download.list_serving_peers());
            let (byte_count, stored_chunk_count) =
                (download.received_bytes, download.store_source.read_ids.len());
            tracing::info!(%height, byte_count, stored_chunk_count, "fetched a snapshot");
            match self.finish_download(*download, local) {
                Ok(()) => {
                    self.pipeline.follow_snapshot(height, peers, context.now.monotonic);
                    self.state = State::Applying { epoch, follows_snapshot: true };
                }
                Err(error) => {
                    tracing::error!(%height, %error, "refusing an authenticated snapshot");
                    let now = context.now.monotonic;
                    self.offering_peer.iter().for_each(|peer| requests.record_failure(*peer, now));
                }
            }
        } else if is_downloaded || download.request_chunks(requests, context) {
            self.state = State::Downloading { download, trust };
        } else {
            let (byte_count, missing_count) =
                (download.received_bytes, download.builder.get_missing_count());
            tracing::info!(%height, byte_count, missing_count, "no peer serves the snapshot any longer");
            self.stalled_download = Some(download);
            // Any number of peers without stake could repeat the outdated offer.
            self.preferred_peer = requests.sample_peer(|peer| !local.is_validator(peer), context);
            self.restart_attempt();
        }
    }

    fn finish_download(
        &mut self,
        download: Download,
        local: &LocalState,
    ) -> Result<(), OfferError> {
        let ledger = download.builder.build_chain()?;
        if ledger.compute_checkpoint() != download.checkpoint {
            return Err(SnapshotError::Layout.into());
        }
        let view = ledger.get_view();
        let lineage = match &download.proof {
            StateProof::Checkpoint(_) => &view.lineage,
            StateProof::TrustedHash(lineage) => {
                // No handoffs link this state to this node's epoch, so its own summaries must.
                let summary = ledger.get_epoch_summary(local.view.get_epoch());
                if summary.is_none_or(|summary| summary.group_key != local.view.summary.group_key) {
                    return Err(OfferError::Unlinked);
                }
                lineage
            }
        };
        let (expected, actual) = (local.lineage.get_number(), lineage.get_number());
        if actual < expected
            && local.lineage.discards_head(lineage, view.get_epoch(), ledger.get_head().round)
        {
            return Err(OfferError::Generation { expected, actual });
        }
        self.events.push(SyncEvent::Chain(Box::new(ledger), download.proof));
        Ok(())
    }

    /// Sets the fields that describe catch-up.
    pub fn fill_status(&self, status: &mut SyncStatus) {
        status.stage = match &self.state {
            _ if self.trust_error.is_some() => SyncStage::TrustExpired,
            State::Idle if !self.is_request_due => SyncStage::Idle,
            State::Requesting { trust, .. } if trust.get_last_epoch() > status.verified_epoch => {
                SyncStage::VerifyingHandoffs
            }
            State::Downloading { download, .. } => {
                status.verified_epoch = download.checkpoint.epoch;
                status.target_height = Some(download.get_height());
                status.chunk_count = download.builder.get_manifest().get_chunk_count();
                status.missing_chunk_count = download.builder.get_missing_count();
                SyncStage::FetchingSnapshot
            }
            _ => SyncStage::FetchingBlocks,
        };
        status.error = self.trust_error.clone();
    }
}
