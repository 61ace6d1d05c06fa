//! Loopback ports that stay reserved while the node that uses them is stopped.
//!
//! Ports come in blocks below the ephemeral range, so no outgoing connection takes one. A listener
//! on a block's first port excludes other allocators, and the kernel closes it with the process.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

/// Ephemeral ports start at 32,768 on Linux and at 49,152 elsewhere.
const PORT_RANGE: Range<u16> = 16_384..32_768;
const BLOCK_SIZE: u16 = 64;

#[derive(Default)]
pub struct PortAllocator {
    block_locks: Vec<TcpListener>,
    free_ports: VecDeque<u16>,
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

/// The probe does not listen. A process that another thread is spawning holds a copy of every socket
/// until its `exec`, and a copy that listens would keep the port in use.
fn is_port_free(port: u16) -> bool {
    let bind_probe = |socket: TcpSocket| {
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    };
    TcpSocket::new_v4().and_then(bind_probe).is_ok()
}

impl PortAllocator {
    /// The address is reserved until it is released or the allocator is dropped.
    pub fn allocate_address(&mut self) -> Result<SocketAddr> {
        loop {
            if let Some(port) = self.free_ports.pop_front() {
                return Ok((Ipv4Addr::LOCALHOST, port).into());
            }
            // A random order makes it unlikely that clients of a stopped network reach a new one.
            let mut first_ports: Vec<_> = PORT_RANGE.step_by(BLOCK_SIZE.into()).collect();
            first_ports.shuffle(&mut rand::rng());
            let (first_port, lock) = first_ports
                .into_iter()
                .find_map(|port| Some((port, bind_port(port)?)))
                .with_context(|| format!("no loopback port in {PORT_RANGE:?} can be bound"))?;
            self.block_locks.push(lock);
            let ports = first_port + 1..first_port + BLOCK_SIZE;
            self.free_ports = ports.filter(|port| is_port_free(*port)).collect();
        }
    }

    pub fn release_address(&mut self, address: SocketAddr) {
        self.free_ports.push_back(address.port());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_allocators_return_distinct_addresses() {
        let mut allocators: [PortAllocator; 2] = Default::default();
        let addresses: std::collections::BTreeSet<_> =
            (0..1600).map(|index| allocators[index % 2].allocate_address().unwrap()).collect();
        assert_eq!(addresses.len(), 1600);
    }

    #[test]
    fn an_address_can_be_bound_while_another_thread_spawns_processes() {
        let spawner = std::thread::spawn(|| {
            (0..200).all(|_| std::process::Command::new("true").status().unwrap().success())
        });
        while !spawner.is_finished() {
            let mut allocator = PortAllocator::default();
            allocator.allocate_address().unwrap();
            for port in allocator.free_ports.iter().rev() {
                assert!(is_port_free(*port), "port {port} is in use");
            }
        }
        assert!(spawner.join().unwrap());
    }
}
