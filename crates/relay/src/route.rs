//! The origin's state for one member that it has no link to: the route in use and its replacement.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_types::{PublicKey, Randomness, VersionRange};

use crate::packet::{Acknowledgement, Probe, create_nonce};

/// The shortest interval between probes, which also applies while one is unacknowledged.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A route fails once no probe was acknowledged for this long, plus [`TIMEOUT_PER_RELAY`] and the
/// time by which the next probe was delayed.
const BASE_TIMEOUT: Duration = Duration::from_millis(1500);
const TIMEOUT_PER_RELAY: Duration = Duration::from_millis(500);
/// After a failure, the router keeps looking for other relays for this long.
const SEARCH_DURATION: Duration = Duration::from_secs(10);
/// The claim of a relay with this many failures is forgotten when a route through it times out.
const STALE_CLAIM_FAILURE_COUNT: u32 = 2;

struct Route {
    relays: Vec<PublicKey>,
    /// The unacknowledged probes and when they were sent, oldest first.
    probes: VecDeque<(Probe, Duration)>,
    next_probe_at: Duration,
    expires_at: Duration,
}

impl Route {
    fn new(relays: Vec<PublicKey>, now: Duration) -> Self {
        let mut route =
            Self { relays, probes: VecDeque::new(), next_probe_at: now, expires_at: now };
        route.extend_expiry(now);
        route
    }

    fn has_shared_budget(&self) -> bool {
        self.relays.len() > 1
    }

    fn extend_expiry(&mut self, now: Duration) {
        self.expires_at = now + BASE_TIMEOUT + TIMEOUT_PER_RELAY * self.relays.len() as u32;
    }

    /// Returns the probe, its round trip, and whether an earlier probe went unacknowledged.
    fn take_probe(
        &mut self,
        nonce: u128,
        shared_interval: Duration,
        now: Duration,
    ) -> Option<(Probe, Duration, bool)> {
        let index = self.probes.iter().position(|(probe, _)| probe.nonce == nonce)?;
        let (probe, sent_at) = self.probes.drain(..=index).next_back()?;
        self.extend_expiry(now);
        if self.has_shared_budget() && shared_interval > PROBE_INTERVAL {
            self.next_probe_at = sent_at + shared_interval;
            self.expires_at += shared_interval - PROBE_INTERVAL;
        }
        Some((probe, now.saturating_sub(sent_at), index > 0))
    }
}

/// A route on which the destination has acknowledged a probe.
struct ActiveRoute {
    route: Route,
    round_trip: Duration,
    /// The messages before this one are acknowledged, or took an earlier route.
    first_unchecked_sequence: u64,
    /// The messages before this one were sent before the last probe.
    sequence_at_last_probe: u64,
    /// The route has lost a packet. It stays in use until another one is verified.
    is_lossy: bool,
}

#[derive(Default)]
pub(crate) struct Destination {
    /// No route is sought before this time, since the link may be about to connect.
    pub search_at: Duration,
    /// The members that claim a link to the destination.
    pub neighbors: BTreeSet<PublicKey>,
    /// For each member, the number of failed routes to the destination that it was a relay of.
    pub failure_counts: BTreeMap<PublicKey, u32>,
    /// The targets of the next probe on the active route.
    pub next_targets: Vec<PublicKey>,
    /// The relays of the route that was verified last, even if it has failed since.
    pub last_relays: Vec<PublicKey>,
    /// The protocol versions in the last acknowledgement.
    pub versions: Option<VersionRange>,
    search_until: Duration,
    active: Option<ActiveRoute>,
    candidate: Option<Route>,
    session: u128,
    next_sequence: u64,
}

impl Destination {
    pub fn new(search_at: Duration, next_sequence: u64) -> Self {
        Self { search_at, next_sequence, ..Self::default() }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.active.as_ref().map(|active| active.round_trip)
    }

    /// Counts the routes whose packets are charged to the budgets of links.
    pub fn count_shared_routes(&self) -> usize {
        let routes = self.active.iter().map(|active| &active.route).chain(&self.candidate);
        routes.filter(|route| route.has_shared_budget()).count()
    }

    /// Whether the router should learn more links for the sake of this destination.
    pub fn needs_discovery(&self, now: Duration) -> bool {
        now >= self.search_at && (self.active.is_none() || now < self.search_until)
    }

    pub fn needs_candidate(&self, now: Duration) -> bool {
        now >= self.search_at
            && self.candidate.is_none()
            && self.active.as_ref().is_none_or(|active| active.is_lossy)
    }

    pub fn set_candidate(&mut self, relays: Vec<PublicKey>, now: Duration) {
        self.candidate = Some(Route::new(relays, now));
    }

    /// Returns the relays, the session and the sequence number of the next message.
    pub fn allocate_sequence(&mut self) -> Option<(Vec<PublicKey>, u128, u64)> {
        let relays = self.active.as_ref()?.route.relays.clone();
        let sequence = self.next_sequence;
        self.next_sequence = sequence.saturating_add(1);
        Some((relays, self.session, sequence))
    }

    fn record_failure(&mut self, relays: &[PublicKey], now: Duration) {
        self.search_until = now + SEARCH_DURATION;
        for relay in relays {
            let count = self.failure_counts.entry(*relay).or_default();
            *count = count.saturating_add(1);
        }
    }

    /// Removes the routes that have timed out or whose first link is down.
    pub fn remove_failed_routes(&mut self, linked: &BTreeSet<PublicKey>, now: Duration) {
        let has_failed =
            |route: &Route| now >= route.expires_at || !linked.contains(&route.relays[0]);
        let active = self.active.take_if(|active| has_failed(&active.route));
        let candidate = self.candidate.take_if(|route| has_failed(route));
        for Route { relays, .. } in active.map(|active| active.route).into_iter().chain(candidate) {
            self.record_failure(&relays, now);
            let last_relay = &relays[relays.len() - 1];
            if self.failure_counts[last_relay] >= STALE_CLAIM_FAILURE_COUNT {
                self.neighbors.remove(last_relay);
            }
        }
    }

    /// Returns the probes that are due, each with its relays. Their nonces count from `packet_counter`.
    pub fn create_probes(
        &mut self,
        packet_counter: u64,
        randomness: &mut Randomness,
        now: Duration,
    ) -> Vec<(Vec<PublicKey>, Probe)> {
        let mut probes = Vec::new();
        let mut add_probe = |route: &mut Route, sequences, targets| {
            let nonce = create_nonce(packet_counter + probes.len() as u64, randomness);
            let probe = Probe { nonce, sequences, targets };
            route.next_probe_at = now + PROBE_INTERVAL;
            route.probes.push_back((probe.clone(), now));
            probes.push((route.relays.clone(), probe));
        };
        if let Some(active) =
            self.active.as_mut().filter(|active| now >= active.route.next_probe_at)
        {
            // A probe may overtake messages of a lower priority, so it checks only older ones.
            let end = std::mem::replace(&mut active.sequence_at_last_probe, self.next_sequence);
            let targets = std::mem::take(&mut self.next_targets);
            add_probe(&mut active.route, active.first_unchecked_sequence..end, targets);
        }
        if let Some(route) = self.candidate.as_mut().filter(|route| now >= route.next_probe_at) {
            add_probe(route, 0..0, Vec::new());
        }
        probes
    }

    /// Returns the probe that `reply` acknowledges, if it is outstanding. A route with several relays
    /// gets its next probe after `shared_interval`.
    pub fn handle_acknowledgement(
        &mut self,
        reply: &Acknowledgement,
        shared_interval: Duration,
        now: Duration,
    ) -> Option<Probe> {
        let candidate_probe = self
            .candidate
            .as_mut()
            .and_then(|route| route.take_probe(reply.nonce, shared_interval, now));
        if let Some((probe, round_trip, _)) = candidate_probe {
            self.adopt_session(reply);
            self.active = self.candidate.take().map(|route| ActiveRoute {
                route,
                round_trip,
                first_unchecked_sequence: self.next_sequence,
                sequence_at_last_probe: self.next_sequence,
                is_lossy: false,
            });
            self.last_relays = self.active.as_ref()?.route.relays.clone();
            return Some(probe);
        }
        let active = self.active.as_mut()?;
        let (probe, round_trip, has_lost_probe) =
            active.route.take_probe(reply.nonce, shared_interval, now)?;
        active.round_trip = active.round_trip.min(round_trip);
        active.first_unchecked_sequence = active.first_unchecked_sequence.max(probe.sequences.end);
        if (has_lost_probe || reply.has_missing_messages) && !active.is_lossy {
            active.is_lossy = true;
            let relays = active.route.relays.clone();
            self.record_failure(&relays, now);
        }
        self.adopt_session(reply);
        Some(probe)
    }

    /// Sequence numbers never decrease, so none is used twice if sessions alternate.
    fn adopt_session(&mut self, reply: &Acknowledgement) {
        self.session = reply.session;
        self.next_sequence = self.next_sequence.max(reply.next_sequence);
    }
}
