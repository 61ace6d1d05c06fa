//! The receiving side of a connection, on the network thread.

use std::cell::{Cell, RefCell};
use std::io::{self, BufRead, ErrorKind, Read};
use std::sync::atomic::Ordering::Relaxed;

use handoff_types::{decode, encode};
use socket2::SockRef;
use tokio::io::Interest;

use crate::Event;
use crate::connection::{Connection, Control};
use crate::framing::{Assembler, Stream};
use crate::mesh::Mesh;
use crate::relay::RelayInput;

const READ_BUFFER_BYTES: usize = 128 << 10;
/// A read that needs a turn takes at most one TLS record.
const SHARED_READ_BYTES: usize = 16 << 10;
/// After a read with more messages than this, a validator's next read needs a turn too.
const MAX_MESSAGES_WITHOUT_TURN: usize = 128;
/// Each update costs signature checks. A peer that needs more reconnects.
const MAX_IDENTITY_UPDATES: usize = 16;

thread_local! {
    /// Shared by all connections, so an idle one has no read buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
    /// Empty between two reads. It keeps its capacity.
    static MESSAGES: Cell<Vec<(Stream, Vec<u8>)>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Reader<'a> {
    mesh: &'a Mesh,
    connection: &'a Connection,
    assembler: Assembler,
    identity_update_count: usize,
    /// The number of messages that the last read completed.
    message_count: usize,
    /// Whether the present read has had a ping. An honest peer has at most one outstanding.
    has_ping_response: bool,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(mesh: &'a Mesh, connection: &'a Connection) -> Self {
        Self {
            mesh,
            connection,
            assembler: Assembler::default(),
            identity_update_count: 0,
            message_count: 0,
            has_ping_response: false,
        }
    }

    /// Reads until an error or the end of the stream.
    pub(crate) async fn read_messages(mut self) -> io::Result<()> {
        let connection = self.connection;
        // The handshake may have read more than its own messages.
        self.handle_ciphertext(&[])?;
        loop {
            connection.is_paused.store(true, Relaxed);
            let (quota, partial_bytes) =
                (connection.quota.load_full(), self.assembler.get_buffered_bytes());
            self.mesh.budgets.wait_until_readable(&quota, partial_bytes).await;
            connection.is_paused.store(false, Relaxed);
            connection.socket.readable().await?;
            let (turn, max_bytes) =
                if connection.is_observer() || self.message_count > MAX_MESSAGES_WITHOUT_TURN {
                    let turn = self.mesh.read_turns.acquire_turn(connection.source).await;
                    (Some(turn), SHARED_READ_BYTES)
                } else {
                    (None, READ_BUFFER_BYTES)
                };
            match connection.socket.try_io(Interest::READABLE, || self.read_socket(max_bytes)) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if turn.is_none() => {}
                // The turn is held until the other connections have been polled.
                _ => tokio::task::yield_now().await,
            }
        }
    }

    /// Returns `WouldBlock` after a short read too, which saves the call that would report it.
    fn read_socket(&mut self, max_bytes: usize) -> io::Result<()> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let length =
                (&*SockRef::from(&self.connection.socket)).read(&mut buffer[..max_bytes])?;
            self.handle_ciphertext(&buffer[..length])?;
            match length {
                0 => Err(ErrorKind::UnexpectedEof.into()),
                _ if length == max_bytes => Ok(()),
                _ => Err(ErrorKind::WouldBlock.into()),
            }
        })
    }

    fn handle_ciphertext(&mut self, mut ciphertext: &[u8]) -> io::Result<()> {
        // This node's own close of a silent connection also ends the stream.
        if !ciphertext.is_empty() {
            self.connection.liveness.lock().record_arrival();
            self.connection.unacknowledged_message_count.store(0, Relaxed);
        }
        let mut messages = MESSAGES.take();
        let mut wire = self.connection.wire.lock();
        loop {
            wire.tls.process_new_packets().map_err(io::Error::other)?;
            let mut reader = wire.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                self.assembler.consume(plaintext, &mut messages)?;
                let length = plaintext.len();
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                break;
            }
            if wire.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        drop(wire);
        self.connection.partial_message_bytes.store(self.assembler.get_buffered_bytes(), Relaxed);
        let unknown_count = self.assembler.take_unknown_message_count();
        if unknown_count > 0 {
            self.mesh.unknown_frame_count.fetch_add(unknown_count as u64, Relaxed);
        }
        (self.message_count, self.has_ping_response) = (messages.len() + unknown_count, false);
        let result = messages
            .drain(..)
            .try_for_each(|(stream, message)| self.handle_message(stream, message));
        MESSAGES.set(messages);
        result
    }

    fn handle_message(&mut self, stream: Stream, message: Vec<u8>) -> io::Result<()> {
        let Some(channel) = stream.get_channel() else {
            return match decode(&message) {
                Ok(control) => self.handle_control(control),
                Err(error) if error.is_unknown_tag() => {
                    self.mesh.unknown_frame_count.fetch_add(1, Relaxed);
                    Ok(())
                }
                Err(error) => Err(io::Error::other(error)),
            };
        };
        let traffic = &self.mesh.traffic[channel as usize];
        traffic.received_bytes.fetch_add(message.len() as u64, Relaxed);
        let quota = self.connection.quota.load();
        let Some(permit) = self.mesh.budgets.admit_message(&quota, stream, message.len()) else {
            traffic.dropped_messages.fetch_add(1, Relaxed);
            return Ok(());
        };
        // A vector that grew by doubling would hold more than its permit covers.
        let (peer, bytes) = (self.connection.get_peer(), message.into_boxed_slice().into());
        if stream == Stream::Relayed(channel) {
            self.mesh.relay.post_input(RelayInput::Packet { peer, bytes, permit });
        } else {
            (self.mesh.handle_event)(Event::Message { peer, channel, bytes, permit });
        }
        Ok(())
    }

    fn handle_control(&mut self, control: Control) -> io::Result<()> {
        match control {
            Control::Ping if self.has_ping_response => {}
            Control::Ping => {
                self.has_ping_response = true;
                _ = self.connection.send(Stream::Control, &encode(&Control::Pong).into())
            }
            Control::Padding => {}
            Control::Pong => self.connection.handle_pong(),
            Control::Suspects(_) if self.connection.is_observer() => {}
            Control::Suspects(identities) => {
                let suspects =
                    identities.iter().filter_map(|identity| self.mesh.find_connection(identity));
                suspects.for_each(|suspect| suspect.liveness.lock().is_suspected = true);
            }
            Control::MissingValidators(identities) => {
                self.connection.missing_reports.lock().received = identities.map(Into::into)
            }
            Control::Activity(activity) => *self.connection.peer_activity.lock() = Some(activity),
            Control::Identities { proofs, lease_number } => {
                self.identity_update_count += 1;
                if self.identity_update_count > MAX_IDENTITY_UPDATES {
                    return Err(io::Error::other("too many identity updates"));
                }
                self.connection
                    .peer
                    .store(self.connection.binding.verify_identities(&proofs)?.into());
                self.connection.lease_number.store(lease_number, Relaxed);
                self.mesh.update_table(|_| {});
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use handoff_signer::Keyring;
    use handoff_types::ChainId;

    use super::*;
    use crate::dialer::dial_addresses;
    use crate::{Network, Settings};

    #[tokio::test]
    async fn the_end_of_the_stream_does_not_count_as_an_arrival() {
        let [server, client] = [1, 2].map(|seed| {
            let keyring = Keyring::from_seeds(&[[seed; 32]]);
            let defaults =
                Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
            Network::start(Settings { max_observers: 1, ..defaults }, drop).unwrap()
        });
        let address = server.get_local_address().to_string();
        let (session, _) = dial_addresses(&client.mesh, &address, None).await.unwrap().unwrap();
        let connection = Connection::new(session);
        connection.liveness.lock().is_suspected = true;
        Reader::new(&client.mesh, &connection).handle_ciphertext(&[]).unwrap();
        assert!(connection.liveness.lock().is_suspected);
    }
}
