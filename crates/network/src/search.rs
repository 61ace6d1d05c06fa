//! Dialing every other known address while the connected peers cannot bring this node up to date.
//!
//! A dialer stops at the first address of a name that responds, and accepts only its listed identity.
//! That peer may be stopped or on a discarded history, and the validators may have rotated their keys
//! since this node's epoch. So a search accepts any node of this chain, as an observer unless it is
//! listed. Nothing redials such a connection, except the next search.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use crate::dialer::{MAX_ADDRESSES, dial_socket, resolve_address};
use crate::mesh::Mesh;

/// Bounds the descriptors and the resolver threads of a search.
const MAX_CONCURRENT_NAMES: usize = 16;
/// The pause between two searches, in heartbeat intervals.
const SEARCH_INTERVAL_COUNT: u32 = 4;

/// The instance id of the process that a search has reached at each address.
type ReachedInstances = HashMap<SocketAddr, u128>;

/// Searches periodically while `extra_addresses` is `Some`.
pub(crate) async fn run_searches(
    mesh: Arc<Mesh>,
    mut extra_addresses: watch::Receiver<Option<Vec<String>>>,
) {
    let interval: Duration = mesh.settings.heartbeat_interval * SEARCH_INTERVAL_COUNT;
    let mut reached = ReachedInstances::new();
    while let Ok(addresses) =
        extra_addresses.wait_for(Option::is_some).await.map(|addresses| addresses.clone())
    {
        let routes = mesh.routes.load_full();
        reached.retain(|_, instance_id| {
            routes.by_identity.values().any(|connection| connection.instance_id == *instance_id)
        });
        drop(routes);
        let mut names = BTreeSet::from_iter(mesh.list_known_addresses());
        names.extend(addresses.into_iter().flatten());
        let (connected, slots) =
            (Arc::new(reached.clone()), Arc::new(Semaphore::new(MAX_CONCURRENT_NAMES)));
        let searches = JoinSet::from_iter(names.into_iter().map(|name| {
            let (mesh, connected, slots) = (mesh.clone(), connected.clone(), slots.clone());
            async move {
                let _slot = slots.acquire().await;
                search_name(&mesh, &name, &connected).await
            }
        }));
        reached.extend(searches.join_all().await.into_iter().flatten());
        tokio::time::sleep(interval).await;
    }
}

async fn search_name(
    mesh: &Arc<Mesh>,
    name: &str,
    connected: &ReachedInstances,
) -> ReachedInstances {
    let mut reached = ReachedInstances::new();
    let addresses = resolve_address(mesh, name).await.unwrap_or_default();
    if !mesh.is_enabled() || (addresses.len() == 1 && mesh.is_address_in_use(name)) {
        return reached;
    }
    let addresses = addresses.into_iter().take(MAX_ADDRESSES);
    for address in addresses.filter(|address| !connected.contains_key(address)) {
        match Box::pin(dial_socket(mesh, address, None)).await {
            // The other end may already prefer this connection to an earlier one, so it is always added.
            Ok(Some(session)) => {
                reached.insert(address, session.instance_id);
                mesh.add_session(session);
            }
            Ok(None) => {}
            Err(error) => tracing::debug!(name, %address, %error, "cannot reach a peer"),
        }
    }
    reached
}
