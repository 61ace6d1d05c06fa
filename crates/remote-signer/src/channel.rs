//! The connection between a node and its signer: TLS 1.3, mutual authentication and framing.
//!
//! Both ends hold the same connection key, and sign the TLS channel binding and their role with it.
//! The node sends its [`Program`] and a [`Hello`]. The signer responds with its `Program`, and with its
//! own `Hello` or the reason for a refusal. No version may change the hello.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Signature, SigningKey};
use handoff_network::Program;
use handoff_network::tls::{create_endpoints, export_channel_binding};
use handoff_types::{Domain, Hash, VersionRange, decode, encode_into, get_encoded_size};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use zeroize::Zeroizing;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HELLO_BYTES: usize = 512;

pub(crate) type Stream = TlsStream<TcpStream>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    genesis_hash: Hash,
    proof: Signature,
}

/// What both ends of a connection must have in common.
pub struct Credentials {
    connection_key: SigningKey,
    genesis_hash: Hash,
    program: Program,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

/// Fails with a message that says what did not happen within `timeout`.
pub(crate) async fn limit_time<T>(
    timeout: Duration,
    subject: &str,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let describe = |_| io::Error::other(format!("no {subject} within {timeout:?}"));
    tokio::time::timeout(timeout, future).await.map_err(describe)?
}

/// Fails without writing if the encoding of `body` exceeds `max_bytes`.
pub(crate) async fn write_frame(
    writer: &mut (impl AsyncWrite + Unpin),
    body: &impl BorshSerialize,
    max_bytes: usize,
) -> io::Result<()> {
    let length = check_length(get_encoded_size(body), max_bytes)?;
    let mut bytes = Zeroizing::new(Vec::with_capacity(length + 4));
    encode_into(&(length as u32, body), &mut bytes);
    writer.write_all(&bytes).await?;
    writer.flush().await
}

fn check_length(length: usize, max_bytes: usize) -> io::Result<usize> {
    let describe = || format!("a frame has {length} bytes, expected at most {max_bytes}");
    (length <= max_bytes).then_some(length).ok_or_else(|| io::Error::other(describe()))
}

async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<Zeroizing<Vec<u8>>> {
    let length = reader.read_u32_le().await.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::other("the other end closed the connection"),
        _ => error,
    })?;
    let mut bytes = Zeroizing::new(vec![0; check_length(length as usize, max_bytes)?]);
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

/// Returns the request id, the body and the frame's size in bytes. The body is `None` if only a later
/// protocol version defines it.
pub(crate) async fn read_message<T: BorshDeserialize>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<(u64, Option<T>, usize)> {
    let frame = read_frame(reader, max_bytes).await?;
    let mut body = &frame[..];
    let request_id = u64::deserialize(&mut body)?;
    match decode(body) {
        Err(error) if !error.is_unknown_tag() => Err(io::Error::other(error)),
        result => Ok((request_id, result.ok(), frame.len())),
    }
}

/// The role stops one end from reflecting the other's proof.
fn encode_proof_message(stream: &Stream, is_signer: bool) -> io::Result<Vec<u8>> {
    Ok(Domain::SignerConnection.encode(&(export_channel_binding(stream)?, is_signer)))
}

impl Credentials {
    pub fn new(connection_key: SigningKey, genesis_hash: Hash) -> io::Result<Self> {
        let (connector, acceptor) = create_endpoints()?;
        let program = Program::new(VersionRange::SUPPORTED);
        Ok(Self { connection_key, genesis_hash, program, connector, acceptor })
    }

    /// Makes this end state `versions` instead of this program's.
    pub fn with_versions(self, versions: VersionRange) -> Self {
        Self { program: Program::new(versions), ..self }
    }

    async fn write_hello(
        &self,
        stream: &mut Stream,
        hello: &impl BorshSerialize,
    ) -> io::Result<()> {
        stream.write_all(&self.program.encode_header()).await?;
        write_frame(stream, hello, MAX_HELLO_BYTES).await
    }

    async fn read_hello<T: BorshDeserialize>(
        &self,
        stream: &mut Stream,
    ) -> io::Result<(Program, T)> {
        let program = Program::read_header(stream).await?;
        // Unread bytes would turn the close after a refusal into a reset, which can discard that refusal.
        let frame = read_frame(stream, MAX_HELLO_BYTES).await?;
        self.program.negotiate_version(program)?;
        Ok((program, decode(&frame).map_err(io::Error::other)?))
    }

    fn create_hello(&self, stream: &Stream, is_signer: bool) -> io::Result<Hello> {
        let proof = self.connection_key.sign(&encode_proof_message(stream, is_signer)?);
        Ok(Hello { genesis_hash: self.genesis_hash, proof })
    }

    fn verify_hello(&self, stream: &Stream, hello: &Hello, is_signer: bool) -> io::Result<()> {
        let message = encode_proof_message(stream, is_signer)?;
        if self.connection_key.get_public_key().verify(&message, &hello.proof).is_err() {
            return Err(io::Error::other("the node and the signer have different connection keys"));
        }
        let (expected, actual) = (self.genesis_hash, hello.genesis_hash);
        if actual != expected {
            return Err(io::Error::other(format!(
                "expected genesis hash {expected}, got {actual}"
            )));
        }
        Ok(())
    }

    /// Connects to the signer at `address`, which is `host:port`. Returns the signer's program too.
    pub(crate) async fn connect(&self, address: &str) -> io::Result<(Stream, Program)> {
        self.connect_after_lookup(lookup_host(address)).await
    }

    /// Tries each address with a timeout of its own. The resolver has its own timeouts too, which
    /// exceed the handshake's if a name server is down.
    async fn connect_after_lookup(
        &self,
        lookup: impl Future<Output = io::Result<impl Iterator<Item = SocketAddr>>>,
    ) -> io::Result<(Stream, Program)> {
        let (addresses, mut failures) = (Vec::from_iter(lookup.await?), Vec::new());
        for address in addresses {
            let mut is_reachable = false;
            let connect = async {
                let socket = TcpStream::connect(address).await?;
                is_reachable = true;
                self.authenticate_signer(socket).await
            };
            match limit_time(HANDSHAKE_TIMEOUT, "handshake", connect).await {
                Ok(connection) => return Ok(connection),
                Err(error) => failures.push((is_reachable, error)),
            }
        }
        // An address without a listener must not hide the signer's refusal at another.
        let failure = failures.into_iter().max_by_key(|(is_reachable, _)| *is_reachable);
        Err(failure.map_or_else(|| io::Error::other("the name has no address"), |(_, error)| error))
    }

    async fn authenticate_signer(&self, socket: TcpStream) -> io::Result<(Stream, Program)> {
        socket.set_nodelay(true)?;
        let server_name = socket.peer_addr()?.ip().into();
        let mut stream = self.connector.connect(server_name, socket).await?.into();
        let hello = self.create_hello(&stream, false)?;
        self.write_hello(&mut stream, &hello).await?;
        let (program, reply) = self.read_hello::<Result<Hello, String>>(&mut stream).await?;
        let describe = |cause| io::Error::other(format!("the signer refused: {cause:?}"));
        self.verify_hello(&stream, &reply.map_err(describe)?, true)?;
        Ok((stream, program))
    }

    pub(crate) async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        limit_time(HANDSHAKE_TIMEOUT, "handshake", async {
            socket.set_nodelay(true)?;
            let mut stream = self.acceptor.accept(socket).await?.into();
            let hello = self.read_hello(&mut stream).await;
            let result = hello.and_then(|(_, hello)| self.verify_hello(&stream, &hello, false));
            let reply = match &result {
                Ok(()) => Ok(self.create_hello(&stream, true)?),
                Err(error) => Err(error.to_string()),
            };
            self.write_hello(&mut stream, &reply).await?;
            result.map(|()| stream)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_lookup_may_take_longer_than_the_handshake_timeout() -> io::Result<()> {
        let credentials = Credentials::new(SigningKey::from_seed(&[1; 32]), Hash::default())?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let lookup = async {
            tokio::time::sleep(HANDSHAKE_TIMEOUT + Duration::from_millis(200)).await;
            listener.local_addr().map(std::iter::once)
        };
        let accept = async { credentials.accept(listener.accept().await?.0).await };
        tokio::try_join!(credentials.connect_after_lookup(lookup), accept).map(drop)
    }

    #[tokio::test]
    async fn the_second_address_is_dialed_if_the_first_is_silent() -> io::Result<()> {
        let credentials = Credentials::new(SigningKey::from_seed(&[1; 32]), Hash::default())?;
        let silent_listener = TcpListener::bind("127.0.0.1:0").await?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let lookup =
            async { Ok([silent_listener.local_addr()?, listener.local_addr()?].into_iter()) };
        let accept = async { credentials.accept(listener.accept().await?.0).await };
        tokio::try_join!(credentials.connect_after_lookup(lookup), accept).map(drop)
    }
}
