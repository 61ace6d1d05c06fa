//! A peer that repeats one message at a fixed rate, and discards everything that arrives.

use std::net::SocketAddr;
use std::time::Duration;

use handoff_engine::Message;
use handoff_types::{Genesis, encode};
use tokio::time::{MissedTickBehavior, interval};

use crate::connection::{CONSENSUS_STREAM, Connection, RAW_STREAM, parse_key};

const WRITE_BYTES: usize = 64 << 10;

/// The arguments are `STREAM_INDEX MESSAGE_FILE BYTES_PER_SECOND IS_SUBSCRIBED (ADDRESS=SEED)...`. The rate is that of one connection.
pub async fn repeat_message(genesis: &Genesis, arguments: &[String]) {
    let stream_index: u8 = arguments[0].parse().expect("STREAM_INDEX is an integer");
    let message = std::fs::read(&arguments[1]).expect("MESSAGE_FILE is readable");
    let (bytes_per_second, is_subscribed) =
        (arguments[2].parse::<f64>().expect("BYTES_PER_SECOND is a number"), arguments[3] == "1");
    let (mut fragments, mut bytes) = (message.chunks(16_000).peekable(), Vec::new());
    while let Some(fragment) = fragments.next() {
        bytes.extend(encode(&(
            stream_index | if fragments.peek().is_none() { 0x80 } else { 0 },
            fragment.len() as u16,
        )));
        bytes.extend(fragment);
    }
    let mut bytes = bytes.repeat(WRITE_BYTES.div_ceil(bytes.len()));
    if is_subscribed {
        bytes.extend(encode(&(0x80 | CONSENSUS_STREAM, 1_u16, Message::Subscribe)));
    }
    for target in &arguments[4..] {
        let (address, seed) = target.split_once('=').expect("the target is ADDRESS=SEED");
        let address: SocketAddr = address.parse().expect("ADDRESS is IP:port");
        let Connection { sender, mut receiver } =
            Connection::open(genesis, address, &parse_key(seed))
                .await
                .expect("the node accepts the peer");
        tokio::spawn(async move { while receiver.recv().await.is_some() {} });
        let (bytes, mut writes) = (
            bytes.clone(),
            interval(Duration::from_secs_f64(bytes.len() as f64 / bytes_per_second)),
        );
        writes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        tokio::spawn(async move {
            while sender.send((RAW_STREAM, bytes.clone())).await.is_ok() {
                writes.tick().await;
            }
            println!("closed");
        });
    }
    println!("connected");
    std::future::pending().await
}
