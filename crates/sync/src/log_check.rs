//! Checking that the log of a snapshot extends this node's log, while the snapshot is downloaded.
//!
//! A log page from the end of the local history proves the checkpoint's frontier at that position.
//! Peers may have pruned that page. If they say so, the snapshot is installed without it, and backfill
//! makes the same comparison if the page ever arrives. Timeouts alone never permit the installation.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_storage::{History, PageError, StorageError};
use handoff_types::{Checkpoint, Hash, Peer, Position, PublicKey, Threshold};

use crate::requests::{Context, Requests, SentRequest};
use crate::synchronizer::LocalState;
use crate::{Request, Response};

/// How long a complete download waits for the other peers, if more than 2/3 of the stake has refused.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits otherwise. The validators that this node knows may all have left.
const PAGE_TIMEOUT_WITHOUT_QUORUM: Duration = Duration::from_secs(30);
/// Each refusal allows one more outstanding request, up to this number.
const MAX_OUTSTANDING_REQUESTS: usize = 8;

pub struct LogCheck {
    history: History,
    /// The end of the history.
    from: Position,
    /// The checkpoint's log.
    size: u64,
    root: Hash,
    /// The peers that have responded without a valid page.
    refusals: BTreeSet<PublicKey>,
    downloaded_at: Option<Duration>,
    is_finished: bool,
}

impl LogCheck {
    pub fn new(history: History, checkpoint: &Checkpoint) -> Self {
        let (from, size) = (Position(history.get_stored_size()), checkpoint.log_size);
        Self {
            history,
            from,
            size,
            root: checkpoint.log_root,
            refusals: BTreeSet::new(),
            downloaded_at: None,
            // The executor compares a snapshot whose log ends within the history.
            is_finished: !(1..size).contains(&from.0),
        }
    }

    pub fn get_request(&self) -> Request {
        Request::LogPage { from: self.from, size: self.size, is_exact: true }
    }

    /// Sends the requests that are due. Returns whether the check permits the installation.
    pub fn advance_check(
        &mut self,
        is_downloaded: bool,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> bool {
        let request = self.get_request();
        self.is_finished =
            self.is_finished || (is_downloaded && self.is_page_unavailable(local, context));
        let outstanding = requests.iter_outstanding().filter(|sent| sent.request == request);
        let mut asked_peers: Vec<_> = outstanding.map(|sent| sent.peer).collect();
        while !self.is_finished
            && asked_peers.len() < MAX_OUTSTANDING_REQUESTS.min(self.refusals.len() + 1)
        {
            let is_asked = |peer: &_| asked_peers.contains(peer) || self.refusals.contains(peer);
            let Some(peer) = requests.sample_peer(is_asked, context) else { break };
            requests.send_request(peer, request, context);
            asked_peers.push(peer);
        }
        self.is_finished
    }

    /// Whether the peers that have not refused can all be faulty, so that a wait might never end.
    fn is_page_unavailable(&mut self, local: &LocalState, context: &Context) -> bool {
        let (now, validators) = (context.now.monotonic, context.validators);
        let downloaded_at = *self.downloaded_at.get_or_insert(now);
        if self.refusals.is_empty() {
            return false;
        }
        if context.transport.list_peers().iter().all(|peer| self.refusals.contains(peer)) {
            return true;
        }
        let (mut refusing_stake, mut pending_stake) = (0, 0);
        for member in validators.get_members() {
            let (identity, stake) = (&member.keys.identity_key, u128::from(member.stake.0));
            if self.refusals.contains(identity) || local.keyring.has_identity(identity) {
                refusing_stake += stake;
            } else if context.transport.is_connected(identity) {
                pending_stake += stake;
            }
        }
        let has_quorum = refusing_stake >= validators.get_required_stake(Threshold::TwoThirds);
        let timeout = if has_quorum { PAGE_TIMEOUT } else { PAGE_TIMEOUT_WITHOUT_QUORUM };
        pending_stake < validators.get_required_stake(Threshold::OneThird)
            && now >= downloaded_at + timeout
    }

    /// Fails with a conflict if the response proves that the logs differ.
    pub fn handle_response(
        &mut self,
        (peer, sent): (&Peer, &SentRequest),
        response: Response,
        requests: &mut Requests,
        now: Duration,
    ) -> Result<(), StorageError> {
        match response {
            Response::LogPage(page) => match self.history.compare_page(&page, self.size, self.root)
            {
                Ok(_) if page.frontier.get_size() == self.from.0 => self.is_finished = true,
                Err(PageError::Storage(error)) => return Err(error),
                _ => {
                    requests.record_invalid_response(sent, now);
                    self.refusals.extend(peer.get_identities());
                }
            },
            Response::Busy => requests.defer_peer(sent.peer, now),
            _ => self.refusals.extend(peer.get_identities()),
        }
        Ok(())
    }
}
