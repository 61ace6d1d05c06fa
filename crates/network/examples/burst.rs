//! Measures how long a burst takes on one link: see `journal/decisions/peer-transport.md`.
//!
//!     burst echo IP:PORT
//!     burst send IP:PORT CONGESTION_CONTROL BYTES IDLE_MS COUNT
//!
//! `send` prints the milliseconds from each burst to its one-byte acknowledgement.

use std::error::Error;
use std::sync::mpsc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use handoff_network::{Event, Network, Settings};
use handoff_signer::Keyring;
use handoff_types::{ChainId, Channel, Randomness, Transport};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let (sender, events) = mpsc::channel();
    let start_network = |listen_address, seeds, congestion_control| {
        let keyring = Keyring::from_seeds(&[Randomness::from_os().sample_bytes()]);
        let defaults = Settings::new(ChainId::from_name("burst"), keyring, listen_address);
        let settings = Settings { seeds, max_observers: 64, congestion_control, ..defaults };
        Network::start(settings, move |event| drop(sender.send(event)))
    };
    match arguments[..] {
        ["echo", address] => {
            let mut network = start_network(address.parse()?, Vec::new(), None)?;
            for event in events {
                if let Event::Message { peer, channel, .. } = event {
                    network.send(&[peer.get_identity()], channel, vec![0]);
                }
            }
        }
        ["send", address, algorithm, size_bytes, idle_ms, count] => {
            let local_address = ([127, 0, 0, 1], 0).into();
            let seeds = vec![address.into()];
            let mut network = start_network(local_address, seeds, Some(algorithm.into()))?;
            while network.get_peer_count() == 0 {
                sleep(Duration::from_millis(10));
            }
            let mut latencies_ms = Vec::new();
            for _ in 0..count.parse()? {
                sleep(Duration::from_millis(idle_ms.parse()?));
                let started_at = Instant::now();
                network.send(
                    &network.list_peers(),
                    Channel::Consensus,
                    vec![0; size_bytes.parse()?],
                );
                let Event::Message { .. } = events.recv()? else { Err("disconnected")? };
                latencies_ms.push(started_at.elapsed().as_millis());
            }
            println!("{latencies_ms:?}");
        }
        _ => Err("expected `echo IP:PORT` or `send IP:PORT ALGORITHM BYTES IDLE_MS COUNT`")?,
    }
    Ok(())
}
