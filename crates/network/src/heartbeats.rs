//! Failure detection and round-trip measurement, at a cost that does not grow with the set.
//!
//! Any received byte shows that a peer runs. In each tick, a node pings a fixed number of peers: those
//! that have left the most messages unacknowledged, and those that it has not pinged for the longest
//! time. In a large set one node pings a given peer rarely, but some node does so several times a
//! second. As in SWIM, each node that misses a response names that peer to a few others. They then
//! ping it themselves, so a false suspicion costs one ping and disconnects nobody.
//!
//! Whatever peers send, a connection carries at most one ping and one list of suspects from this node
//! in each interval. Time is counted in ticks, so a pause of this process is not taken for silence.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use handoff_types::{PublicKey, Randomness, encode};

use crate::connection::{Connection, Control};
use crate::framing::{MAX_CONTROL_BYTES, Stream};

pub(crate) const TICKS_PER_INTERVAL: u32 = 10;
/// Each of the two orders selects this many peers in a tick.
const PINGS_PER_TICK: usize = 2;
/// A peer is silent, and later disconnected, when nothing has arrived this long after a ping.
const SILENT_TICKS: u32 = TICKS_PER_INTERVAL / 2;
const DISCONNECT_TICKS: u32 = 3 * TICKS_PER_INTERVAL;
const PAUSED_HEARTBEAT_TICKS: u32 = SILENT_TICKS - 1;
/// The first round trip of a connection is often inflated by other handshakes. So a connection is
/// pinged in each interval until it has had this many pings.
const INITIAL_PING_COUNT: u32 = 3;
/// Limits those pings, so that they do not all fall into the launch of a large set.
const INITIAL_PINGS_PER_TICK: usize = 16;
/// The round trip is the lowest sample of this period, or of the last [`INITIAL_PING_COUNT`].
const SAMPLE_LIFETIME: Duration = Duration::from_secs(20);
/// A list of suspects goes to this many random validators.
const REPORT_RECIPIENT_COUNT: usize = 32;
const MAX_SUSPECTS: usize = MAX_CONTROL_BYTES / size_of::<PublicKey>() - 1;

/// What this node knows of one peer's responsiveness.
#[derive(Clone, Copy, Default)]
pub(crate) struct Liveness {
    ticks_since_ping: u32,
    ping_count: u32,
    /// The ticks since the first ping after which no byte has arrived.
    silent_ticks: Option<u32>,
    /// Whether a list of suspects has named the peer since its last byte arrived.
    pub is_suspected: bool,
    /// Whether this node has named the peer since then.
    is_reported: bool,
}

impl Liveness {
    pub(crate) fn record_ping(&mut self) {
        (self.ticks_since_ping, self.ping_count) = (0, self.ping_count.saturating_add(1));
        self.silent_ticks.get_or_insert(0);
    }

    pub(crate) fn record_arrival(&mut self) {
        (self.silent_ticks, self.is_suspected, self.is_reported) = (None, false, false);
    }

    fn record_tick(&mut self) {
        self.ticks_since_ping = self.ticks_since_ping.saturating_add(1);
        self.silent_ticks = self.silent_ticks.map(|ticks| ticks + 1);
    }

    pub(crate) fn is_silent(&self) -> bool {
        self.silent_ticks >= Some(SILENT_TICKS)
    }
}

/// Recent round trips, each with the time of its measurement. There is one for each ping at most.
#[derive(Default)]
pub(crate) struct RoundTrips {
    samples: VecDeque<(Duration, Duration)>,
    /// When the oldest ping without a pong was sent.
    pub pinged_at: Option<Duration>,
}

impl RoundTrips {
    /// Returns the new estimate, unless no ping was outstanding.
    pub(crate) fn record_pong(&mut self, now: Duration) -> Option<Duration> {
        self.samples.push_back((now, now - self.pinged_at.take()?));
        while self.samples.len() > INITIAL_PING_COUNT as usize
            && self.samples[0].0 + SAMPLE_LIFETIME < now
        {
            self.samples.pop_front();
        }
        self.samples.iter().map(|(_, round_trip)| *round_trip).min()
    }
}

/// Selects the peers to ping in one tick. Each comes with its count of unacknowledged messages.
fn select_pinged_indices(peers: &[(Liveness, usize)]) -> Vec<usize> {
    let due =
        (0..peers.len()).filter(|index| peers[*index].0.ticks_since_ping >= TICKS_PER_INTERVAL);
    let (mut selected, mut others): (Vec<_>, Vec<_>) =
        due.partition(|index| peers[*index].0.is_suspected);
    others.sort_by_key(|index| Reverse(peers[*index].0.ticks_since_ping));
    let is_new = |index: &mut usize| peers[*index].0.ping_count < INITIAL_PING_COUNT;
    selected.extend(others.extract_if(.., is_new).take(INITIAL_PINGS_PER_TICK));
    // Each peer that has just fallen silent widens the search, so an isolated node soon knows it.
    let miss_count =
        peers.iter().filter(|(peer, _)| peer.silent_ticks == Some(SILENT_TICKS)).count();
    selected.extend(others.drain(..others.len().min(PINGS_PER_TICK * (1 + miss_count))));
    others.retain(|index| peers[*index].1 > 0);
    others.sort_by_key(|index| Reverse(peers[*index].1));
    selected.extend(others.into_iter().take(PINGS_PER_TICK));
    selected
}

/// Returns at most `max_count` of `items`, selected uniformly.
pub(crate) fn sample_items<T>(
    mut items: Vec<T>,
    max_count: usize,
    randomness: &mut Randomness,
) -> Vec<T> {
    let sample_count = max_count.min(items.len());
    (0..sample_count).map(|_| items.swap_remove(randomness.sample_index(items.len()))).collect()
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    tick_count: u32,
    ticks_until_report: u32,
}

impl FailureDetector {
    pub(crate) fn run_tick(
        &mut self,
        connections: &[Arc<Connection>],
        randomness: &mut Randomness,
    ) {
        self.tick_count = self.tick_count.wrapping_add(1);
        let advance_liveness = |connection: &Arc<Connection>| {
            let mut liveness = connection.liveness.lock();
            match connection.is_paused.load(Relaxed) {
                false => liveness.record_tick(),
                // This node reads no ping meanwhile, so the peer would take it for stopped.
                true if self.tick_count.is_multiple_of(PAUSED_HEARTBEAT_TICKS) => {
                    connection.send_padding()
                }
                true => {}
            }
            if liveness.silent_ticks >= Some(DISCONNECT_TICKS) {
                connection.close("the peer is silent");
            }
            (*liveness, connection.unacknowledged_message_count.load(Relaxed))
        };
        let peers: Vec<_> = connections.iter().map(advance_liveness).collect();
        select_pinged_indices(&peers).into_iter().for_each(|index| connections[index].send_ping());
        self.ticks_until_report = self.ticks_until_report.saturating_sub(1);
        if self.ticks_until_report == 0 && peers.iter().any(|(peer, _)| peer.is_silent()) {
            self.report_suspects(connections, randomness);
        }
    }

    /// Names the silent validators that this node has not named yet.
    fn report_suspects(&mut self, connections: &[Arc<Connection>], randomness: &mut Randomness) {
        let validators = connections.iter().filter(|connection| !connection.is_observer());
        let unreported = validators.clone().filter(|connection| {
            let mut liveness = connection.liveness.lock();
            liveness.is_silent() && !std::mem::replace(&mut liveness.is_reported, true)
        });
        let suspects: Vec<_> = unreported
            .take(MAX_SUSPECTS)
            .map(|connection| connection.get_peer().get_identity())
            .collect();
        if !suspects.is_empty() {
            self.ticks_until_report = TICKS_PER_INTERVAL;
            let message = Bytes::from(encode(&Control::Suspects(suspects)));
            let responsive =
                validators.filter(|connection| !connection.liveness.lock().is_silent());
            for connection in sample_items(responsive.collect(), REPORT_RECIPIENT_COUNT, randomness)
            {
                connection.send(Stream::Control, &message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `tick_count` ticks in which the peers from `first_running_index` respond. Counts the pings.
    fn run_ticks(
        peers: &mut [(Liveness, usize)],
        first_running_index: usize,
        tick_count: u32,
    ) -> usize {
        let run_tick = |_| {
            peers.iter_mut().for_each(|(liveness, _)| liveness.record_tick());
            let indices = select_pinged_indices(peers);
            for &index in &indices {
                peers[index].0.record_ping();
                if index >= first_running_index {
                    peers[index].0.record_arrival();
                }
            }
            indices.len()
        };
        (0..tick_count).map(run_tick).sum()
    }

    fn connect_peers(count: usize) -> Vec<(Liveness, usize)> {
        let mut peers = vec![Default::default(); count];
        let tick_count = TICKS_PER_INTERVAL.max(count.div_ceil(INITIAL_PINGS_PER_TICK) as u32);
        run_ticks(&mut peers, 0, (INITIAL_PING_COUNT + 1) * tick_count);
        peers
    }

    #[test]
    fn the_ping_rate_is_independent_of_the_peer_count_and_reaches_every_peer() {
        for count in [40, 150, 1000] {
            let mut peers = connect_peers(count);
            assert_eq!(run_ticks(&mut peers, 0, 500), 500 * PINGS_PER_TICK);
            assert!(peers.iter().all(|(liveness, _)| liveness.ping_count > INITIAL_PING_COUNT));
        }
    }

    #[test]
    fn the_first_pings_of_a_large_set_are_paced() {
        let mut peers = vec![Default::default(); 1000];
        let ping_counts = (0..200).map(|_| run_ticks(&mut peers, 0, 1));
        assert_eq!(ping_counts.max(), Some(INITIAL_PINGS_PER_TICK + PINGS_PER_TICK));
        assert!(peers.iter().all(|(liveness, _)| liveness.ping_count >= INITIAL_PING_COUNT));
    }

    #[test]
    fn a_suspect_and_a_recipient_of_unacknowledged_messages_are_found_silent_within_an_interval() {
        let mut peers = connect_peers(1000);
        (peers[700].0.is_suspected, peers[800].1) = (true, 3);
        run_ticks(&mut peers, 1000, SILENT_TICKS + 1);
        assert_eq!([700, 800, 900].map(|index| peers[index].0.is_silent()), [true, true, false]);
    }

    #[test]
    fn an_isolated_node_finds_every_peer_silent_within_four_intervals() {
        let mut peers = connect_peers(1000);
        run_ticks(&mut peers, 1000, 4 * TICKS_PER_INTERVAL);
        assert!(peers.iter().all(|(liveness, _)| liveness.is_silent()));
    }
}
