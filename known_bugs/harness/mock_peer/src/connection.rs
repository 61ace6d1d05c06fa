//! The dialing side of a peer connection, on loopback only.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use handoff_crypto::SigningKey;
use handoff_network::tls::{create_endpoints, export_channel_binding};
use handoff_types::{Domain, Genesis, Hash, PublicKey, Randomness, VersionRange, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio_rustls::TlsStream;

/// The nodes dial from 127.0.0.1, so the limits of each source apply to this peer alone.
const SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const HANDSHAKE_TAG: u16 = 8;
pub const CONTROL_STREAM: u8 = 0;
pub const CONSENSUS_STREAM: u8 = 1;
/// The message of such a frame consists of encoded fragments.
pub const RAW_STREAM: u8 = 0xff;
const PING_TAG: u8 = 0;
const PONG_TAG: u8 = 3;

/// A stream index and a message.
pub type Frame = (u8, Vec<u8>);

/// Pings get their pongs in a background task.
pub struct Connection {
    pub sender: mpsc::Sender<Frame>,
    pub receiver: mpsc::UnboundedReceiver<Frame>,
}

pub fn generate_key() -> SigningKey {
    SigningKey::from_seed(&Randomness::from_os().sample_bytes())
}

/// Returns a new key for `-`, and otherwise the key with the hex `seed`.
pub fn parse_key(seed: &str) -> SigningKey {
    match seed {
        "-" => generate_key(),
        _ => SigningKey::from_seed(
            &hex::decode(seed).expect("the seed is hex").try_into().expect("the seed has 32 bytes"),
        ),
    }
}

impl Connection {
    pub async fn open(
        genesis: &Genesis,
        address: SocketAddr,
        key: &SigningKey,
    ) -> io::Result<Self> {
        assert!(address.ip().is_loopback(), "expected a loopback address, found {address}");
        let socket = TcpSocket::new_v4()?;
        socket.bind((SOURCE_ADDRESS, 0).into())?;
        let socket = socket.connect(address).await?;
        socket.set_nodelay(true)?;
        let mut stream: TlsStream<_> =
            create_endpoints()?.0.connect(address.ip().into(), socket).await?.into();
        let chain_id = genesis.spec.get_chain_id();
        let binding_message =
            Domain::Connection.encode(&(chain_id, export_channel_binding(&stream)?, true));
        let proofs = vec![(key.get_public_key(), key.sign(&binding_message))];
        let (instance_id, dial_number, lease_number) =
            (u128::from(Randomness::from_os().sample_u64()), 0_u64, 0_u64);
        let hello = encode(&(
            chain_id,
            None::<Hash>,
            instance_id,
            dial_number,
            None::<PublicKey>,
            proofs,
            lease_number,
            false,
        ));
        let header =
            encode(&(HANDSHAKE_TAG, VersionRange::SUPPORTED, [0_u16, 6, 0], hello.len() as u16));
        stream.write_all(&[header, hello].concat()).await?;
        stream.read_exact(&mut [0; 10]).await?;
        let mut reply = vec![0; stream.read_u16_le().await?.into()];
        stream.read_exact(&mut reply).await?;
        if reply[0] != 1 {
            return Err(io::Error::other(format!(
                "the node refused: {}",
                String::from_utf8_lossy(&reply)
            )));
        }
        let is_padding_requested = reply.last() == Some(&1);
        for length in [16 << 10, 1].into_iter().filter(|_| is_padding_requested) {
            stream.write_all(&vec![0; length]).await?;
            stream.read_exact(&mut vec![0; length]).await?;
        }
        let (reader, mut writer) = tokio::io::split(stream);
        let mut reader = tokio::io::BufReader::new(reader);
        let ((sender, mut outgoing), (incoming, receiver)) =
            (mpsc::channel::<Frame>(4), mpsc::unbounded_channel());
        tokio::spawn(async move {
            while let Some((stream_index, message)) = outgoing.recv().await {
                if stream_index == RAW_STREAM {
                    writer.write_all(&message).await?;
                    continue;
                }
                let mut fragments = message.chunks(16_000).peekable();
                while let Some(fragment) = fragments.next() {
                    let tag = stream_index | if fragments.peek().is_none() { 0x80 } else { 0 };
                    writer
                        .write_all(&[&encode(&(tag, fragment.len() as u16))[..], fragment].concat())
                        .await?;
                }
                writer.flush().await?;
            }
            writer.shutdown().await
        });
        let pong_sender = sender.downgrade();
        tokio::spawn(async move {
            let mut partial_messages: [Vec<u8>; 7] = Default::default();
            while let Some(pong_sender) = pong_sender.upgrade() {
                let tag = reader.read_u8().await?;
                let mut fragment = vec![0; reader.read_u16_le().await?.into()];
                reader.read_exact(&mut fragment).await?;
                let partial = &mut partial_messages[usize::from(tag & 0x7f)];
                partial.extend(fragment);
                match (tag & 0x80 != 0).then(|| (tag & 0x7f, std::mem::take(partial))) {
                    Some((CONTROL_STREAM, message)) if message == [PING_TAG] => {
                        _ = pong_sender.send((CONTROL_STREAM, vec![PONG_TAG])).await
                    }
                    Some(frame) => _ = incoming.send(frame),
                    None => {}
                }
            }
            io::Result::Ok(())
        });
        Ok(Self { sender, receiver })
    }

    /// Returns whether the connection is still open.
    pub async fn send_message(&self, stream_index: u8, message: Vec<u8>) -> bool {
        self.sender.send((stream_index, message)).await.is_ok()
    }
}
