//! Mutual authentication after the TLS handshake.
//!
//! The dialer sends a [`Hello`]. The acceptor responds with its own, or with the reason for a
//! refusal. Each of the two messages is the sender's [`Program`], a `u16` length and a Borsh body.
//! The dialer writes before it knows the acceptor's versions, so no version may change the hello.
//! If either asks for it, the ends then [exchange padding](exchange_padding).

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::Signature;
use handoff_signer::Keyring;
use handoff_types::limits::MAX_KEYRING_KEYS;
use handoff_types::{ChainId, Domain, Feature, Hash, Peer, PublicKey, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::framing::MAX_CONTROL_BYTES;
use crate::mesh::Mesh;
use crate::program::Program;
use crate::tcp::configure_stream;
use crate::tls::export_channel_binding;

/// One full TLS record, which is larger than a jumbo frame.
const PADDING_BYTES: usize = 16 << 10;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type Proofs = Vec<(PublicKey, Signature)>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    chain_id: ChainId,
    /// See [`crate::Settings::genesis_hash`].
    genesis_hash: Option<Hash>,
    /// Random for each run of a process.
    instance_id: u128,
    /// Increases with each connection that the sender dials.
    dial_number: u64,
    /// The identity that the dialer is looking for, unless it dials a seed.
    expected_identity: Option<PublicKey>,
    proofs: Proofs,
    /// See [`crate::Settings::lease_number`].
    lease_number: u64,
    /// The sender's last connection to this peer may have timed out, or this one may replace a working
    /// connection on another path.
    is_padding_requested: bool,
}

/// What an identity proof is bound to. The role stops one end from reflecting the other's proofs.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct Binding {
    chain_id: ChainId,
    exported_secret: [u8; 32],
    is_dialer: bool,
}

impl Binding {
    fn encode_message(&self) -> Vec<u8> {
        Domain::Connection.encode(self)
    }

    pub(crate) fn prove_identities(&self, keyring: &Keyring) -> Proofs {
        let binding = encode(self);
        let signatures = keyring.0.iter().map(|keys| keys.sign_handshake(&binding));
        keyring.iter_identities().zip(signatures).collect()
    }

    /// Verifies proofs that the other end made.
    pub(crate) fn verify_identities(&self, proofs: &Proofs) -> io::Result<Peer> {
        if !(1..=MAX_KEYRING_KEYS).contains(&proofs.len()) {
            let count = proofs.len();
            return Err(refuse(format!(
                "expected 1 to {MAX_KEYRING_KEYS} identities, got {count}"
            )));
        }
        let message = Self { is_dialer: !self.is_dialer, ..*self }.encode_message();
        for (identity, signature) in proofs {
            let result = identity.validate().and_then(|()| identity.verify(&message, signature));
            result.map_err(|_| refuse(format!("the proof of identity {identity} is invalid")))?;
        }
        Ok(Peer::new(proofs.iter().map(|(identity, _)| *identity)))
    }
}

/// Of two connections between the same processes, both ends keep the one of higher rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Whether the dialer has reached its peer at that peer's own address. Whoever controls another
    /// address, such as a seed's, can forward it to any node and then throttle the connection.
    pub(crate) is_direct: bool,
    instance_id: u128,
    dial_number: u64,
}

/// An authenticated connection that is not yet in use.
pub(crate) struct Session {
    pub(crate) stream: TlsStream<TcpStream>,
    pub(crate) binding: Binding,
    pub(crate) peer: Peer,
    pub(crate) instance_id: u128,
    pub(crate) program: Program,
    pub(crate) lease_number: u64,
    pub(crate) rank: Rank,
    pub(crate) round_trip: Duration,
    /// The keyring that this end proved.
    pub(crate) keyring: Arc<Keyring>,
}

impl Session {
    async fn exclude_own_keys(mut self, mesh: &Mesh) -> io::Result<Option<Self>> {
        if self.instance_id == mesh.instance_id {
            return Ok(None);
        }
        let mut shared_identities = self.peer.get_identities().to_vec();
        shared_identities.retain(|identity| self.keyring.has_identity(identity));
        if shared_identities.is_empty() {
            return Ok(Some(self));
        }
        mesh.compare_priorities(&mut self.stream, &shared_identities).await.map(|()| None)
    }
}

/// An error that an operator can act on, unlike an unreachable peer.
fn refuse(cause: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, cause)
}

fn export_binding(mesh: &Mesh, stream: &TlsStream<TcpStream>) -> io::Result<Binding> {
    let exported_secret = export_channel_binding(stream)?;
    let is_dialer = matches!(stream, TlsStream::Client(_));
    Ok(Binding { chain_id: mesh.settings.chain_id, exported_secret, is_dialer })
}

pub(crate) async fn write_message(
    mesh: &Mesh,
    stream: &mut TlsStream<TcpStream>,
    body: Vec<u8>,
) -> io::Result<()> {
    let header = mesh.program.encode_header();
    stream.write_all(&[header, encode(&(body.len() as u16)), body].concat()).await?;
    stream.flush().await
}

/// Fails with a [`crate::NegotiationError`] unless the sender and this node have a version in common.
pub(crate) async fn read_message<T: BorshDeserialize>(
    mesh: &Mesh,
    stream: &mut TlsStream<TcpStream>,
) -> io::Result<(Program, T)> {
    let program = Program::read_header(stream).await?;
    mesh.program.negotiate_version(program)?;
    let length = stream.read_u16_le().await?.into();
    if length > MAX_CONTROL_BYTES {
        return Err(refuse(format!("the hello has {length} bytes, above {MAX_CONTROL_BYTES}")));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok((program, decode(&body).map_err(io::Error::other)?))
}

/// Completes only on a path that carries large packets in both directions. A hello fits a small one.
async fn exchange_padding(stream: &mut TlsStream<TcpStream>) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    // The second exchange confirms that the first has arrived.
    for length in [PADDING_BYTES, 1] {
        let (sent, mut received) = (vec![0; length], vec![0; length]);
        let write = async {
            writer.write_all(&sent).await?;
            writer.flush().await
        };
        tokio::try_join!(write, reader.read_exact(&mut received))?;
    }
    Ok(())
}

impl Hello {
    fn new(
        mesh: &Mesh,
        proofs: Proofs,
        expected_identity: Option<PublicKey>,
        peer_identities: &[PublicKey],
    ) -> Self {
        let (chain_id, instance_id) = (mesh.settings.chain_id, mesh.instance_id);
        let dial_number = mesh.dial_count.fetch_add(1, Ordering::Relaxed);
        let genesis_hash = mesh.settings.genesis_hash;
        Self {
            chain_id,
            genesis_hash,
            instance_id,
            dial_number,
            expected_identity,
            proofs,
            lease_number: mesh.lease_number.load(Ordering::Acquire),
            is_padding_requested: mesh.has_timed_out(peer_identities)
                || peer_identities
                    .iter()
                    .filter_map(|identity| mesh.find_connection(identity))
                    .any(|connection| !connection.rank.is_direct),
        }
    }

    /// `self` is the dialer's. An earlier program ranks every connection as direct, and both ends
    /// must keep the same one.
    fn compute_rank(&self, mesh: &Mesh, peer_program: Program) -> Rank {
        let version = mesh.program.versions.newest.min(peer_program.versions.newest);
        let is_direct =
            self.expected_identity.is_some() || !version.has_feature(Feature::DirectConnections);
        Rank { is_direct, instance_id: self.instance_id, dial_number: self.dial_number }
    }

    fn verify(&self, mesh: &Mesh, binding: &Binding) -> io::Result<Peer> {
        let (expected, actual) = (binding.chain_id, self.chain_id);
        if actual != expected {
            return Err(refuse(format!("expected chain id {expected}, got {actual}")));
        }
        if let Some((own, other)) = mesh.settings.genesis_hash.zip(self.genesis_hash)
            && own != other
        {
            let (dialer, listener) = if binding.is_dialer { (own, other) } else { (other, own) };
            return Err(refuse(format!(
                "the genesis files differ: the dialing node has genesis hash {dialer}, and the \
                 listening node has {listener}"
            )));
        }
        binding.verify_identities(&self.proofs)
    }
}

/// Returns `None` if `socket` leads to this process, or to another with its keys.
pub(crate) async fn dial(
    mesh: &Mesh,
    socket: TcpStream,
    expected_identity: Option<PublicKey>,
) -> io::Result<Option<Session>> {
    configure_stream(&socket, mesh.settings.congestion_control.as_deref())?;
    let server_name = socket.peer_addr()?.ip().into();
    let mut stream = mesh.connector.connect(server_name, socket).await?.into();
    let (binding, keyring) = (export_binding(mesh, &stream)?, mesh.keyring.load_full());
    let hello = Hello::new(
        mesh,
        binding.prove_identities(&keyring),
        expected_identity,
        expected_identity.as_slice(),
    );
    let sent_at = Instant::now();
    write_message(mesh, &mut stream, encode(&hello)).await?;
    let (program, reply) = read_message::<Result<Hello, String>>(mesh, &mut stream).await?;
    let round_trip = sent_at.elapsed();
    let reply = reply.map_err(|cause| refuse(format!("the peer refused: {cause:?}")))?;
    let (peer, instance_id) = (reply.verify(mesh, &binding)?, reply.instance_id);
    if let Some(identity) = expected_identity.filter(|key| !peer.get_identities().contains(key)) {
        return Err(refuse(format!("the peer did not prove identity {identity}")));
    }
    if hello.is_padding_requested || reply.is_padding_requested {
        exchange_padding(&mut stream).await?;
    }
    let (rank, lease_number) = (hello.compute_rank(mesh, program), reply.lease_number);
    let session = Session {
        stream,
        binding,
        peer,
        instance_id,
        program,
        lease_number,
        rank,
        round_trip,
        keyring,
    };
    session.exclude_own_keys(mesh).await
}

/// Returns `None` if the dialer is this process, or another with its keys.
pub(crate) async fn accept(mesh: &Mesh, socket: TcpStream) -> io::Result<Option<Session>> {
    configure_stream(&socket, mesh.settings.congestion_control.as_deref())?;
    let source = socket.peer_addr()?.ip().into();
    let accepted_at = Instant::now();
    let mut stream = mesh.acceptor.accept(socket).await?.into();
    let round_trip = accepted_at.elapsed();
    let (binding, keyring) = (export_binding(mesh, &stream)?, mesh.keyring.load_full());
    let admission = read_message::<Hello>(mesh, &mut stream).await.and_then(|(program, hello)| {
        let peer = hello.verify(mesh, &binding)?;
        if let Some(identity) = hello.expected_identity.filter(|key| !keyring.has_identity(key)) {
            return Err(refuse(format!("the key file lacks identity {identity}")));
        }
        let is_own = peer.get_identities().iter().any(|identity| keyring.has_identity(identity));
        if !is_own && !mesh.is_enabled() {
            return Err(refuse("another process runs this node's keys".into()));
        }
        if !is_own && !mesh.is_admissible(&peer, source) {
            return Err(refuse(format!(
                "max_observers ({}) reached",
                mesh.get_limits().max_observers
            )));
        }
        if !is_own && hello.expected_identity.is_some() && mesh.is_listed(&peer) {
            mesh.reachability.lock().dialed_at = Some(Instant::now());
        }
        Ok((peer, program, hello))
    });
    let reply = match &admission {
        Ok((peer, ..)) => {
            Ok(Hello::new(mesh, binding.prove_identities(&keyring), None, peer.get_identities()))
        }
        Err(error) => Err(error.to_string()),
    };
    write_message(mesh, &mut stream, encode(&reply)).await?;
    let (peer, program, hello) = admission?;
    let Hello { instance_id, lease_number, is_padding_requested, .. } = hello;
    if is_padding_requested || reply.is_ok_and(|reply| reply.is_padding_requested) {
        exchange_padding(&mut stream).await?;
    }
    let rank = hello.compute_rank(mesh, program);
    let session = Session {
        stream,
        binding,
        peer,
        instance_id,
        program,
        lease_number,
        rank,
        round_trip,
        keyring,
    };
    session.exclude_own_keys(mesh).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hello_and_the_binding_keep_their_encodings() {
        let chain_id = ChainId([1; 32]);
        let hello = Hello {
            chain_id,
            genesis_hash: Some(Hash([2; 32])),
            instance_id: 3,
            dial_number: 4,
            expected_identity: Some(PublicKey([5; 32])),
            proofs: vec![(PublicKey([6; 32]), Signature([7; 64]))],
            lease_number: 8,
            is_padding_requested: true,
        };
        let proofs = vec![([6_u8; 32], [7_u8; 64])];
        let expected =
            ([1_u8; 32], Some([2_u8; 32]), 3_u128, 4_u64, Some([5_u8; 32]), proofs, 8_u64, true);
        assert_eq!(encode(&hello), encode(&expected));
        let binding = Binding { chain_id, exported_secret: [2; 32], is_dialer: true };
        let expected = [&b"handoff/connection/v1"[..], &[1; 32], &[2; 32], &[1]];
        assert_eq!(binding.encode_message(), expected.concat());
    }

    #[test]
    fn proofs_are_valid_only_for_their_connection_chain_and_role() {
        let dialer =
            Binding { chain_id: ChainId([1; 32]), exported_secret: [2; 32], is_dialer: true };
        let acceptor = Binding { is_dialer: false, ..dialer };
        let mut proofs = dialer.prove_identities(&Keyring::from_seeds(&[[3; 32], [4; 32]]));
        assert_eq!(acceptor.verify_identities(&proofs).unwrap().get_identities().len(), 2);
        let other_connection = Binding { exported_secret: [5; 32], ..acceptor };
        let other_chain = Binding { chain_id: ChainId([5; 32]), ..acceptor };
        for binding in [dialer, other_connection, other_chain] {
            assert!(binding.verify_identities(&proofs).is_err());
        }
        proofs[1].1 = proofs[0].1;
        assert!(acceptor.verify_identities(&proofs).is_err());
        assert!(acceptor.verify_identities(&Vec::new()).is_err());
    }
}
