//! Forwards IPv4 packets between TUN devices with delay, jitter and loss. It needs no `netem`.
//!
//! `benchmarks/wan/namespaces.py` starts it in a network namespace of its own. It reads a [`Topology`]
//! as one line of JSON, creates the device `wanN` for host N, and prints `ready`. Host N has the address
//! `10.0.0.0 + N + 1`. At the end of its input, it prints its [`Statistics`] as JSON and exits.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, stdin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tun_tap::{Iface, Mode};

const MAX_PACKET_BYTES: usize = 1 << 16;
/// A host's link drops a packet that would wait longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The upper bounds of the buckets of [`Statistics::lateness_counts`].
const LATENESS_BOUNDS_MS: [u128; 5] = [1, 5, 20, 100, u128::MAX];

#[derive(Deserialize)]
struct Topology {
    /// The link from each host to each host.
    links: Vec<Vec<Link>>,
    /// The rate at which each host sends.
    megabits_per_second: f64,
    seed: u64,
}

#[derive(Deserialize)]
struct Link {
    delay_ms: f64,
    /// A uniformly random addition to the delay. It never reorders the packets of a link.
    jitter_ms: f64,
    /// Each packet is lost independently.
    loss_fraction: f64,
}

#[derive(Default, Serialize)]
struct Statistics {
    lost_count: AtomicU64,
    /// The packets that exceeded [`MAX_QUEUE_DELAY`].
    overflow_count: AtomicU64,
    /// The delivered packets, by how long after their due time this process wrote them.
    lateness_counts: [AtomicU64; LATENESS_BOUNDS_MS.len()],
}

struct Host {
    device: Iface,
    /// The packets for this host, by due time, source and the source's sequence number.
    queue: Mutex<BTreeMap<(Instant, usize, u64), Vec<u8>>>,
    has_earlier_packet: Condvar,
}

struct Forwarder {
    topology: Topology,
    hosts: Vec<Host>,
    statistics: Statistics,
}

fn parse_destination_index(packet: &[u8]) -> Option<usize> {
    let [10, 0, high, low] = *packet.get(16..20).filter(|_| packet[0] >> 4 == 4)? else {
        return None;
    };
    usize::from(u16::from_be_bytes([high, low])).checked_sub(1)
}

impl Forwarder {
    fn schedule_packets(&self, source_index: usize) -> io::Result<()> {
        let mut random = fastrand::Rng::with_seed(self.topology.seed << 16 | source_index as u64);
        let (mut buffer, mut idle_at) = (vec![0; MAX_PACKET_BYTES], Instant::now());
        let mut last_due_times = vec![idle_at; self.hosts.len()];
        for sequence_number in 0.. {
            let length = self.hosts[source_index].device.recv(&mut buffer)?;
            let (packet, now) = (&buffer[..length], Instant::now());
            let index = parse_destination_index(packet).filter(|index| *index < self.hosts.len());
            let Some(index) = index else { continue };
            if idle_at > now + MAX_QUEUE_DELAY {
                self.statistics.overflow_count.fetch_add(1, Relaxed);
                continue;
            }
            let transmission_us = length as f64 * 8.0 / self.topology.megabits_per_second;
            idle_at = idle_at.max(now) + Duration::from_secs_f64(transmission_us / 1e6);
            let link = &self.topology.links[source_index][index];
            if random.f64() < link.loss_fraction {
                self.statistics.lost_count.fetch_add(1, Relaxed);
                continue;
            }
            let delay_ms = link.delay_ms + link.jitter_ms * random.f64();
            let due_at =
                last_due_times[index].max(idle_at + Duration::from_secs_f64(delay_ms / 1e3));
            last_due_times[index] = due_at;
            let destination = &self.hosts[index];
            let mut queue = destination.queue.lock().expect("no thread panics");
            if queue.first_key_value().is_none_or(|((first_at, ..), _)| due_at < *first_at) {
                destination.has_earlier_packet.notify_one();
            }
            queue.insert((due_at, source_index, sequence_number), packet.to_vec());
        }
        Ok(())
    }

    fn deliver_packets(&self, host: &Host) -> io::Result<()> {
        loop {
            let (mut queue, now) = (host.queue.lock().expect("no thread panics"), Instant::now());
            match queue.first_entry() {
                Some(entry) if entry.key().0 <= now => {
                    let ((due_at, ..), packet) = entry.remove_entry();
                    drop(queue);
                    host.device.send(&packet)?;
                    let lateness_ms = (now - due_at).as_millis();
                    let bucket = LATENESS_BOUNDS_MS.partition_point(|bound| *bound <= lateness_ms);
                    self.statistics.lateness_counts[bucket].fetch_add(1, Relaxed);
                }
                Some(entry) => {
                    let timeout = entry.key().0 - now;
                    drop(host.has_earlier_packet.wait_timeout(queue, timeout));
                }
                None => drop(host.has_earlier_packet.wait(queue)),
            }
        }
    }
}

fn spawn_or_exit(task: impl FnOnce() -> io::Result<()> + Send + 'static) {
    thread::spawn(|| {
        if let Err(error) = task() {
            eprintln!("cannot use a TUN device: {error}");
            std::process::exit(1);
        }
    });
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut lines = stdin().lines();
    let topology: Topology = serde_json::from_str(&lines.next().ok_or("expected a topology")??)?;
    let create_host = |index| {
        let device = Iface::without_packet_info(&format!("wan{index}"), Mode::Tun)?;
        Ok(Host { device, queue: Mutex::default(), has_earlier_packet: Condvar::new() })
    };
    let hosts = (0..topology.links.len()).map(create_host).collect::<io::Result<_>>()?;
    let forwarder: &Forwarder =
        Box::leak(Box::new(Forwarder { topology, hosts, statistics: Statistics::default() }));
    for (index, host) in forwarder.hosts.iter().enumerate() {
        spawn_or_exit(move || forwarder.schedule_packets(index));
        spawn_or_exit(move || forwarder.deliver_packets(host));
    }
    println!("ready");
    lines.for_each(drop);
    println!("{}", serde_json::to_string(&forwarder.statistics)?);
    Ok(())
}
