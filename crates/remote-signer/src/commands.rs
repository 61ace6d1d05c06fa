//! The requests of an operator's commands. Each has a connection of its own, and blocks for a few
//! seconds at most.

use std::io;

use handoff_signer::Seal;
use handoff_types::{Hash, PublicKey};

use crate::Credentials;
use crate::channel::{limit_time, read_message, write_frame};
use crate::client::build_runtime;
use crate::protocol::{
    ConsensusRequest, FailoverRequest, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, NodeStatus, Request,
    Response, SignedVotes, SignerStatus,
};
use crate::session::RESPONSE_TIMEOUT;

fn send_request(
    address: &str,
    credentials: &Credentials,
    request: Request,
) -> io::Result<Response> {
    build_runtime()?.block_on(async {
        let (mut stream, _) = credentials.connect(address).await?;
        write_frame(&mut stream, &(0_u64, request), MAX_REQUEST_BYTES).await?;
        let frame = read_message(&mut stream, MAX_RESPONSE_BYTES);
        match limit_time(RESPONSE_TIMEOUT, "response", frame).await?.1 {
            Some(Response::Refused(cause)) => Err(io::Error::other(cause)),
            Some(response) => Ok(response),
            None => Err(io::Error::other("the response is of a later protocol version")),
        }
    })
}

pub fn fetch_status(address: &str, credentials: &Credentials) -> io::Result<SignerStatus> {
    match send_request(address, credentials, Request::Consensus(ConsensusRequest::Status))? {
        Response::Status(status) => Ok(status),
        _ => Err(io::Error::other("expected a status as the response")),
    }
}

pub fn fetch_signed_votes(address: &str, credentials: &Credentials) -> io::Result<SignedVotes> {
    match send_request(address, credentials, Request::Consensus(ConsensusRequest::SignedVotes))? {
        Response::SignedVotes(votes) => Ok(*votes),
        _ => Err(io::Error::other("expected a safety record as the response")),
    }
}

pub fn fetch_covered_keys(address: &str, credentials: &Credentials) -> io::Result<Vec<PublicKey>> {
    match send_request(address, credentials, Request::Consensus(ConsensusRequest::CoveredKeys))? {
        Response::CoveredKeys(keys) => Ok(keys),
        _ => Err(io::Error::other("expected covered keys as the response")),
    }
}

/// Permanently disables the signer at `address`, and returns its signatures on `report_hash`.
pub fn seal_signer(
    address: &str,
    credentials: &Credentials,
    report_hash: Hash,
) -> io::Result<Vec<Seal>> {
    let request = Request::Consensus(ConsensusRequest::Seal { report_hash });
    match send_request(address, credentials, request)? {
        Response::Seals(seals) => Ok(seals),
        _ => Err(io::Error::other("expected seals as the response")),
    }
}

fn request_nodes(
    address: &str,
    credentials: &Credentials,
    request: FailoverRequest,
) -> io::Result<Vec<NodeStatus>> {
    match send_request(address, credentials, Request::Failover(request))? {
        Response::Nodes(nodes) => Ok(nodes),
        _ => Err(io::Error::other("expected nodes as the response")),
    }
}

/// Lists the running nodes of the signer at `address`.
pub fn list_nodes(address: &str, credentials: &Credentials) -> io::Result<Vec<NodeStatus>> {
    request_nodes(address, credentials, FailoverRequest::ListNodes)
}

/// Makes the signer give the lease to `node_name`, with that node's next heartbeat.
pub fn promote_node(address: &str, credentials: &Credentials, node_name: &str) -> io::Result<()> {
    let request = FailoverRequest::Promote { node_name: node_name.into() };
    request_nodes(address, credentials, request).map(drop)
}
