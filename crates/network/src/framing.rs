//! Prioritized message streams inside one TLS connection.
//!
//! A fragment is `stream | LAST_FLAG`, a little-endian `u16` length and that many bytes. It fits
//! one TLS record, so a message of a higher priority never waits for all of a larger one.
//! A later protocol version may add streams, so the fragments of an unknown one are discarded.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, Bytes};
use handoff_relay::MAX_PACKET_BYTES;
use handoff_types::Channel;
use handoff_types::limits::MAX_MESSAGE_BYTES;

use crate::budget::MESSAGE_OVERHEAD_BYTES;

const HEADER_BYTES: usize = 3;
const MAX_FRAGMENT_BYTES: usize = (16 << 10) - HEADER_BYTES;
const LAST_FLAG: u8 = 0x80;
pub(crate) const MAX_CONTROL_BYTES: usize = 2048;

/// Above the largest proposal. Reading pauses for this channel, so no shared budget can limit it.
const MAX_CONSENSUS_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    /// The connection's own messages.
    Control,
    Direct(Channel),
    /// The router's packets. Their queues are separate, so they never displace this node's messages.
    Relayed(Channel),
}

pub(crate) const STREAM_COUNT: usize = 7;
/// Highest priority first.
pub(crate) const STREAMS: [Stream; STREAM_COUNT] = [
    Stream::Control,
    Stream::Direct(Channel::Consensus),
    Stream::Direct(Channel::Keys),
    Stream::Relayed(Channel::Consensus),
    Stream::Relayed(Channel::Keys),
    Stream::Direct(Channel::Sync),
    Stream::Relayed(Channel::Sync),
];

impl Stream {
    pub(crate) fn get_index(self) -> usize {
        STREAMS.iter().position(|stream| *stream == self).expect("STREAMS has every stream")
    }

    pub(crate) fn get_channel(self) -> Option<Channel> {
        match self {
            Self::Control => None,
            Self::Direct(channel) | Self::Relayed(channel) => Some(channel),
        }
    }

    pub(crate) fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => MAX_CONTROL_BYTES,
            Self::Direct(Channel::Consensus) => MAX_CONSENSUS_BYTES,
            Self::Direct(Channel::Keys | Channel::Sync) => MAX_MESSAGE_BYTES,
            Self::Relayed(_) => MAX_PACKET_BYTES,
        }
    }

    /// The send queue admits a message while it holds less than this.
    fn get_max_queue_bytes(self) -> usize {
        match self.get_channel() {
            None => 64 << 10,
            Some(Channel::Consensus) => 8 << 20,
            Some(Channel::Keys) => 4 << 20,
            Some(Channel::Sync) => 24 << 20,
        }
    }
}

/// The messages that wait for one connection. A broadcast shares its bytes among all queues.
#[derive(Default)]
pub(crate) struct Outbox {
    queues: [VecDeque<Bytes>; STREAM_COUNT],
    queued_bytes: [usize; STREAM_COUNT],
}

impl Outbox {
    /// Returns whether the message was admitted.
    pub(crate) fn push(&mut self, stream: Stream, message: &Bytes) -> bool {
        let index = stream.get_index();
        let is_admitted = self.queued_bytes[index] < stream.get_max_queue_bytes();
        if is_admitted {
            self.queued_bytes[index] += message.len() + MESSAGE_OVERHEAD_BYTES;
            self.queues[index].push_back(message.clone());
        }
        is_admitted
    }

    pub(crate) fn get_queued_bytes(&self, stream: Stream) -> usize {
        self.queued_bytes[stream.get_index()]
    }

    /// Writes the next fragment and returns its size, or 0 if every queue is empty.
    ///
    /// A short write is an error, after which the stream is unusable. TLS accepts nothing if a key
    /// update is due while the peer has left a handshake message incomplete.
    pub(crate) fn write_fragment(&mut self, writer: &mut impl Write) -> io::Result<usize> {
        let mut queues = self.queues.iter_mut().enumerate();
        let Some((index, queue)) = queues.find(|(_, queue)| !queue.is_empty()) else {
            return Ok(0);
        };
        let length = queue[0].len().min(MAX_FRAGMENT_BYTES);
        let is_last = length == queue[0].len();
        let [low, high] = (length as u16).to_le_bytes();
        let header = [index as u8 | if is_last { LAST_FLAG } else { 0 }, low, high];
        let size =
            writer.write_vectored(&[IoSlice::new(&header), IoSlice::new(&queue[0][..length])])?;
        let expected = HEADER_BYTES + length;
        if size != expected {
            return Err(io::Error::other(format!("TLS accepted {size} of {expected} bytes")));
        }
        queue[0].advance(length);
        self.queued_bytes[index] -= length;
        if is_last {
            queue.pop_front();
            self.queued_bytes[index] -= MESSAGE_OVERHEAD_BYTES;
        }
        Ok(size)
    }
}

/// Rebuilds messages from fragments. It allocates only for bytes that have arrived.
#[derive(Default)]
pub(crate) struct Assembler {
    header: Vec<u8>,
    remaining_bytes: usize,
    partial_messages: [Vec<u8>; STREAM_COUNT],
    unknown_message_count: usize,
}

impl Assembler {
    /// Returns the number of messages of unknown streams since the last call.
    pub(crate) fn take_unknown_message_count(&mut self) -> usize {
        std::mem::take(&mut self.unknown_message_count)
    }

    pub(crate) fn get_buffered_bytes(&self) -> usize {
        self.partial_messages.iter().map(Vec::len).sum()
    }

    /// Appends each message that `input` completes to `messages`.
    pub(crate) fn consume(
        &mut self,
        mut input: &[u8],
        messages: &mut Vec<(Stream, Vec<u8>)>,
    ) -> io::Result<()> {
        while !input.is_empty() {
            let header_part = input.len().min(HEADER_BYTES - self.header.len());
            self.header.extend_from_slice(&input[..header_part]);
            input.advance(header_part);
            let [tag, low, high] = self.header[..] else { break };
            if header_part > 0 {
                self.remaining_bytes = u16::from_le_bytes([low, high]).into();
            }
            let index = usize::from(tag & !LAST_FLAG);
            let mut target = STREAMS.get(index).zip(self.partial_messages.get_mut(index));
            let body_part = input.len().min(self.remaining_bytes);
            if let Some((stream, message)) = &mut target {
                let max_bytes = stream.get_max_message_bytes();
                if message.len() + self.remaining_bytes > max_bytes {
                    return Err(io::Error::other(format!("a message exceeds {max_bytes} bytes")));
                }
                message.extend_from_slice(&input[..body_part]);
            }
            input.advance(body_part);
            self.remaining_bytes -= body_part;
            if self.remaining_bytes == 0 {
                self.header.clear();
                match target {
                    _ if tag & LAST_FLAG == 0 => {}
                    Some((stream, message)) => messages.push((*stream, std::mem::take(message))),
                    None => self.unknown_message_count += 1,
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consensus_overtakes_a_large_message_at_any_read_size() {
        let large: Vec<_> = (0..50_000_u32).map(|index| index as u8).collect();
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        outbox.push(Stream::Direct(Channel::Sync), &large.clone().into());
        outbox.write_fragment(&mut wire).unwrap();
        outbox.push(Stream::Direct(Channel::Keys), &Bytes::new());
        outbox.push(Stream::Direct(Channel::Consensus), &Bytes::from_static(b"vote"));
        while outbox.write_fragment(&mut wire).unwrap() > 0 {}
        assert_eq!(outbox.queued_bytes, [0; STREAM_COUNT]);
        let expected = [
            (Stream::Direct(Channel::Consensus), b"vote".to_vec()),
            (Stream::Direct(Channel::Keys), Vec::new()),
            (Stream::Direct(Channel::Sync), large),
        ];
        for read_size in [1, 2, 3, 7, 16_384, wire.len()] {
            let (mut assembler, mut messages) = (Assembler::default(), Vec::new());
            wire.chunks(read_size).for_each(|part| assembler.consume(part, &mut messages).unwrap());
            assert!(messages == expected, "read_size {read_size}");
        }
    }

    #[test]
    fn full_queue_refuses_only_its_own_stream() {
        let (mut outbox, message) = (Outbox::default(), Bytes::from(vec![0; 1 << 20]));
        let admitted_count =
            (0..40).filter(|_| outbox.push(Stream::Direct(Channel::Sync), &message)).count();
        assert_eq!(admitted_count, 24);
        assert!(outbox.push(Stream::Direct(Channel::Consensus), &message));
    }

    #[test]
    fn unknown_stream_is_counted_and_not_buffered() {
        let (mut assembler, mut messages) = (Assembler::default(), Vec::new());
        let unknown_tag = STREAM_COUNT as u8;
        assembler.consume(&[unknown_tag, 2, 0, 7, 7], &mut messages).unwrap();
        assert_eq!(assembler.get_buffered_bytes(), 0);
        let input = [unknown_tag | LAST_FLAG, 1, 0, 7, LAST_FLAG, 1, 0, 9];
        assembler.consume(&input, &mut messages).unwrap();
        assert_eq!(messages, [(Stream::Control, vec![9])]);
        assert_eq!(assembler.take_unknown_message_count(), 1);
    }

    #[test]
    fn oversized_message_is_an_error() {
        let fragment = [&[1, 0xff, 0xff][..], &[0; 0xffff]].concat();
        let mut assembler = Assembler::default();
        assert!((0..400).any(|_| assembler.consume(&fragment, &mut Vec::new()).is_err()));
        assert!(assembler.get_buffered_bytes() <= MAX_CONSENSUS_BYTES);
    }
}
