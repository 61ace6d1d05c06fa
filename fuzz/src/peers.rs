//! An unlisted peer's connection to a network in this process: an edited hello, and then any plaintext.

use std::io;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use handoff_network::{Activity, Network, Program, Settings};
use handoff_signer::Keyring;
use handoff_types::{ChainId, Hash, PublicKey, VersionRange, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsConnector, TlsStream};

use crate::RUNTIME;
use crate::edits::parse_edits;
use crate::framing::{Outbox, Stream};

const CHAIN_ID: ChainId = ChainId([1; 32]);
/// The network keeps a connection with valid input open, so the target closes it after this long.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(5);

static CONNECTION_COUNT: AtomicU16 = AtomicU16::new(0);
static UNLISTED_PEER: LazyLock<Keyring> = LazyLock::new(|| Keyring::from_seeds(&[[2; 32]]));
static CONNECTOR: LazyLock<TlsConnector> =
    LazyLock::new(|| crate::tls::create_endpoints().unwrap().0);
static NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let settings =
        Settings::new(CHAIN_ID, Keyring::from_seeds(&[[1; 32]]), ([127, 0, 0, 1], 0).into());
    Network::start(Settings { max_observers: 16, ..settings }, drop).unwrap()
});

async fn connect_stream() -> io::Result<TlsStream<TcpStream>> {
    let address = NETWORK.get_local_address();
    // The network limits the handshakes of each source, so they come from many loopback addresses.
    let [high, low] = CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, high, low, 1], 0).into())?;
    let socket = socket.connect(address).await?;
    // A reset leaves no socket in TIME_WAIT, so a long run does not use up the ports.
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    CONNECTOR.connect(address.ip().into(), socket).await.map(Into::into)
}

fn encode_hello(stream: &TlsStream<TcpStream>) -> Vec<u8> {
    let secret = crate::tls::export_channel_binding(stream);
    let signature = UNLISTED_PEER.0[0].sign_handshake(&encode(&(CHAIN_ID, secret.unwrap(), true)));
    let proofs: Vec<_> = UNLISTED_PEER.iter_identities().zip([signature]).collect();
    let body =
        encode(&(CHAIN_ID, None::<Hash>, 0_u128, 0_u64, None::<PublicKey>, proofs, 0_u64, false));
    let header = Program::new(VersionRange::SUPPORTED).encode_header();
    [header, encode(&(body.len() as u16)), body].concat()
}

/// The first byte is the length of the edits to the hello. The plaintext follows them.
pub fn run_connection(input: &[u8]) {
    let Some((&length, input)) = input.split_first() else { return };
    let Some((edits, plaintext)) = input.split_at_checked(length.into()) else { return };
    let exchange_messages = async {
        let mut stream = connect_stream().await?;
        let hello = parse_edits(edits)
            .iter()
            .fold(encode_hello(&stream), |bytes, edit| edit.apply_to(&bytes));
        stream.write_all(&hello).await?;
        let (_program, _length) =
            (Program::read_header(&mut stream).await?, stream.read_u16_le().await?);
        let is_accepted = stream.read_u8().await? == 1;
        assert!(is_accepted || !edits.is_empty(), "the network refused a valid hello");
        stream.write_all(plaintext).await?;
        tokio::time::timeout(CLOSE_TIMEOUT, stream.read_to_end(&mut Vec::new())).await?
    };
    RUNTIME.block_on(exchange_messages).ok();
}

pub fn list_connections() -> Vec<Vec<u8>> {
    let proofs: Vec<_> =
        UNLISTED_PEER.iter_identities().zip([UNLISTED_PEER.0[0].sign_handshake(&[])]).collect();
    let control_messages = [
        encode(&0_u8),
        encode(&3_u8),
        encode(&(4_u8, Vec::from_iter(UNLISTED_PEER.iter_identities()))),
        encode(&(1_u8, proofs, 0_u64)),
        encode(&(2_u8, Activity::Waiting)),
    ];
    let mut seeds = vec![vec![6, 70, 0, 0, 0, 0, 0]];
    for message in control_messages {
        let (mut outbox, mut input) = (Outbox::default(), vec![0]);
        outbox.push(Stream::Control, &message.into());
        outbox.write_fragment(&mut input).unwrap();
        seeds.push(input);
    }
    seeds.extend(crate::formats::list_frames().iter().map(|input| [&[0], &input[1..]].concat()));
    seeds
}
