//! The signer's two worker threads.
//!
//! One handles votes, with one sync for all that are queued, and moves the lease between two such
//! batches. So a new holder's record has every vote of the previous one. The other thread handles DKG
//! requests, so that the verification of a transcript delays no vote.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::JoinSet;

use crate::SigningService;
use crate::lease::{ConnectionId, LeaseDecision};
use crate::protocol::{
    ConsensusRequest, DkgRequest, FailoverRequest, LeaseRequest, MAX_NODE_NAME_BYTES, NodeStatus,
    Request, Response,
};
use crate::service::Refusal;

/// Where the response to one request goes. Its permit bounds every queue in this module.
pub(crate) struct Reply {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub received_at: Instant,
    pub sender: mpsc::UnboundedSender<(u64, Response, OwnedSemaphorePermit)>,
    pub permit: OwnedSemaphorePermit,
}

impl Reply {
    pub fn send_response(self, response: Response) {
        // This fails only if the connection has closed.
        self.sender.send((self.request_id, response, self.permit)).ok();
    }
}

enum Job {
    Consensus(ConsensusRequest, Reply),
    Failover(FailoverRequest, Reply),
    Disconnection(ConnectionId),
}

#[derive(Clone)]
pub(crate) struct Workers {
    consensus: mpsc::UnboundedSender<Job>,
    dkg: mpsc::UnboundedSender<(DkgRequest, Reply)>,
}

impl Workers {
    pub fn start(service: Arc<SigningService>, tasks: &mut JoinSet<io::Result<()>>) -> Self {
        let (consensus, mut consensus_jobs) = mpsc::unbounded_channel();
        let (dkg, mut dkg_jobs) = mpsc::unbounded_channel::<(_, Reply)>();
        let dkg_service = service.clone();
        tasks.spawn_blocking(move || {
            let mut jobs = Vec::new();
            while consensus_jobs.blocking_recv_many(&mut jobs, usize::MAX) > 0 {
                service.run_jobs(jobs.drain(..))?;
            }
            Ok(())
        });
        tasks.spawn_blocking(move || {
            while let Some((request, reply)) = dkg_jobs.blocking_recv() {
                let response = match dkg_service.holds_lease(&reply) {
                    true => dkg_service.handle_dkg_request(request)?,
                    false => Refusal::Standby.into(),
                };
                dkg_service.metrics.record_response("dkg", &response);
                reply.send_response(response);
            }
            Ok(())
        });
        Self { consensus, dkg }
    }

    /// A worker stops only with an error that ends the server, so a failure to post is ignored.
    pub fn post_request(&self, request: Request, reply: Reply) {
        match request {
            Request::Consensus(request) => _ = self.consensus.send(Job::Consensus(request, reply)),
            Request::Failover(request) => _ = self.consensus.send(Job::Failover(request, reply)),
            Request::Dkg(request) => _ = self.dkg.send((*request, reply)),
        }
    }

    pub fn post_disconnection(&self, connection: ConnectionId) {
        self.consensus.send(Job::Disconnection(connection)).ok();
    }
}

impl SigningService {
    fn holds_lease(&self, reply: &Reply) -> bool {
        self.leases.lock().is_holder(reply.connection)
    }

    pub(crate) fn list_nodes(&self) -> Vec<NodeStatus> {
        self.leases.lock().list_nodes(self.started_at.elapsed())
    }

    fn run_jobs(&self, jobs: impl Iterator<Item = Job>) -> io::Result<()> {
        let mut batch = Vec::new();
        for job in jobs {
            match job {
                Job::Consensus(request, reply)
                    if request.requires_lease() && !self.holds_lease(&reply) =>
                {
                    self.send_consensus_response(reply, Refusal::Standby.into())
                }
                Job::Consensus(request, reply) => batch.push((request, reply)),
                Job::Failover(request, reply) => {
                    // A holder's renewal moves nothing, so it need not split the batch.
                    if !self.holds_lease(&reply) {
                        self.handle_batch(&mut batch)?;
                    }
                    let response = self.handle_failover_request(request, &reply)?;
                    self.send_consensus_response(reply, response);
                }
                Job::Disconnection(connection) => self.leases.lock().remove_connection(connection),
            }
        }
        self.handle_batch(&mut batch)
    }

    fn handle_batch(&self, batch: &mut Vec<(ConsensusRequest, Reply)>) -> io::Result<()> {
        let (requests, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        if !requests.is_empty() {
            for (reply, response) in
                replies.into_iter().zip(self.handle_consensus_requests(requests)?)
            {
                self.send_consensus_response(reply, response);
            }
        }
        Ok(())
    }

    fn send_consensus_response(&self, reply: Reply, response: Response) {
        self.metrics.record_response("consensus", &response);
        if matches!(response, Response::Signature(_)) {
            self.metrics.vote_seconds.observe(reply.received_at.elapsed().as_secs_f64());
        }
        reply.send_response(response);
    }

    /// Times are those of the arrival, so a slow disk of the signer makes no node seem silent.
    fn handle_failover_request(
        &self,
        request: FailoverRequest,
        reply: &Reply,
    ) -> io::Result<Response> {
        let now = reply.received_at.saturating_duration_since(self.started_at);
        Ok(match request {
            FailoverRequest::Lease(request) => self.handle_lease_request(request, reply, now)?,
            FailoverRequest::ListNodes => Response::Nodes(self.list_nodes()),
            FailoverRequest::Promote { node_name } => {
                let result = self.leases.lock().promote_node(&node_name, now);
                result.map_or_else(
                    |error| Response::Refused(error.to_string()),
                    |()| Response::Nodes(self.list_nodes()),
                )
            }
        })
    }

    fn handle_lease_request(
        &self,
        request: LeaseRequest,
        reply: &Reply,
        now: Duration,
    ) -> io::Result<Response> {
        let (count, max_count) = (request.node_name.len(), MAX_NODE_NAME_BYTES);
        if count > max_count {
            return Ok(Refusal::TooMany { name: "bytes in node_name", count, max_count }.into());
        }
        let (node_name, role) = (request.node_name.clone(), request.role);
        let (was_holder, last_number) = (self.holds_lease(reply), self.get_lease_number());
        let decision =
            self.leases.lock().request_lease(reply.connection, request, last_number, now);
        match decision {
            LeaseDecision::Granted => {}
            LeaseDecision::Denied => return self.record_standby().map(|()| Response::Standby),
            LeaseDecision::Postponed => return Ok(Response::LeasePostponed),
        }
        let lease = self.grant_lease(role, !was_holder)?;
        if lease.number != last_number {
            self.metrics.lease_changes.inc();
            tracing::info!(?node_name, lease_number = lease.number, "gave the lease to a node");
        }
        Ok(Response::Lease(Box::new(lease)))
    }
}
