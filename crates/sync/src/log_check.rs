//! Checking that the log of a snapshot extends this node's log, while the snapshot is downloaded.
//!
//! A log page from the end of the local history proves the checkpoint's frontier at that position.
//! Peers may have pruned that page. The snapshot is then installed without it, and backfill makes the
//! same comparison if the page ever arrives.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_storage::{History, PageError, StorageError};
use handoff_types::{Checkpoint, Hash, Position, PublicKey};

use crate::requests::{Context, Requests, SentRequest};
use crate::{Request, Response};

/// How long a complete download waits for the page.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// Each refusal allows one more outstanding request, up to this number.
const MAX_OUTSTANDING_REQUESTS: usize = 8;

pub struct LogCheck {
    history: History,
    /// The end of the history.
    from: Position,
    /// The checkpoint's log.
    size: u64,
    root: Hash,
    refusals: BTreeSet<PublicKey>,
    deadline: Option<Duration>,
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
            deadline: None,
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
        requests: &mut Requests,
        context: &mut Context,
    ) -> bool {
        let (request, now) = (self.get_request(), context.now.monotonic);
        self.is_finished = self.is_finished
            || (is_downloaded && now >= *self.deadline.get_or_insert(now + PAGE_TIMEOUT))
            || (is_downloaded && self.has_every_peer_refused(context));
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

    fn has_every_peer_refused(&self, context: &Context) -> bool {
        context.transport.list_peers().iter().all(|peer| self.refusals.contains(peer))
    }

    /// Fails with a conflict if the response proves that the logs differ.
    pub fn handle_response(
        &mut self,
        sent: &SentRequest,
        response: Response,
        requests: &mut Requests,
        now: Duration,
    ) -> Result<(), StorageError> {
        match response {
            Response::LogPage(page) => match self.history.compare_page(&page, self.size, self.root)
            {
                Ok(_) if page.frontier.get_size() == self.from.0 => self.is_finished = true,
                Err(PageError::Storage(error)) => return Err(error),
                _ => requests.record_invalid_response(sent, now),
            },
            Response::Busy => requests.defer_peer(sent.peer, now),
            _ => _ = self.refusals.insert(sent.peer),
        }
        Ok(())
    }
}
