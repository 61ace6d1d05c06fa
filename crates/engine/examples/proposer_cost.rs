//! Measures the time that the payload actor and the verifier of a leader, a standby and a follower
//! spend on a transfer, with 150 origins that send batches of 100 through the gateways of five groups.
//!
//! `cargo run --release -p handoff-engine --example proposer_cost -- RATE ZIPF_EXPONENT BURST_MS FEE`
//!
//! The actors run on one thread in virtual time. The gateways' messages are delivered every `BURST_MS`, so
//! a value such as 300 gives the proposers a backlog in every lane. The three nodes share the process's
//! cache of square roots, which favors the later ones if senders rarely repeat.

use std::collections::{BTreeMap, VecDeque};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_chain::ChainReader;
use handoff_consensus::VoteGroup;
use handoff_crypto::SigningKey;
use handoff_dissemination::Compressible;
use handoff_engine::*;
use handoff_ledger::Ledger;
use handoff_ledger::testing::{START_TIME_MS, TestChain, build_parameters, derive_keys};
use handoff_signer::{Keyring, Signer};
use handoff_storage::MemoryDisk;
use handoff_types::*;

const ACCOUNT_COUNT: usize = 100_000;
const ORIGIN_COUNT: u16 = 150;
const GROUP_COUNT: u16 = 5;
const BATCH_LENGTH: u64 = 100;
const LOAD_MS: u64 = 1500;
const RUN_COUNT: usize = 5;
const GATEWAY_INTERVAL_MS: u64 = 8;
const BLOCK_INTERVAL_MS: u64 = 75;
const UNCOMMITTED_BLOCK_COUNT: usize = 4;

#[derive(Default)]
struct VirtualHost {
    elapsed_ms: u64,
    inputs: VecDeque<Input>,
}

impl Transport for VirtualHost {
    fn send(&mut self, _: &[PublicKey], _: Channel, _: Vec<u8>) {}

    fn get_round_trip(&self, _: &PublicKey) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        Vec::new()
    }
}

impl Host for VirtualHost {
    fn get_time(&self) -> Time {
        let monotonic = Duration::from_millis(self.elapsed_ms);
        Time { monotonic, wall_ms: START_TIME_MS + self.elapsed_ms }
    }

    fn post_input(&mut self, input: Input) {
        self.inputs.push_back(input);
    }

    fn is_storage_backlogged(&self) -> bool {
        false
    }

    fn notify(&mut self, _: Notification) {}
}

struct Node {
    role: &'static str,
    actors: Actors,
    host: VirtualHost,
    poll_at: Option<Duration>,
    /// The time of the payload actor and that of the verifier.
    durations: [Duration; 2],
    built_payload: Option<SharedPayload>,
}

impl Node {
    /// Gives `input` to its actor, or else polls the payload actor, and then delivers all that follows.
    fn run_actors(&mut self, mut input: Option<Input>) -> Result<(), EngineError> {
        loop {
            let is_verifier = matches!(input, Some(Input::Verifier(_)));
            let started_at = Instant::now();
            match input {
                Some(Input::Replica(ReplicaInput::Payload(PayloadEvent::Built(built)))) => {
                    self.built_payload = Some(built.payload);
                }
                Some(Input::Replica(_)) | None => {}
                Some(input) => self.actors.handle_input(input, &mut self.host)?,
            }
            // An actor is polled once its mailbox is empty.
            match (is_verifier, self.host.inputs.front()) {
                (true, Some(Input::Verifier(_))) | (false, Some(Input::Payload(_))) => {}
                (true, _) => {
                    while self.actors.poll_actor(ActorId::Verifier, &mut self.host)?.is_some() {}
                }
                _ => self.poll_at = self.actors.poll_actor(ActorId::Payload, &mut self.host)?,
            }
            self.durations[usize::from(is_verifier)] += started_at.elapsed();
            input = self.host.inputs.pop_front();
            if input.is_none() {
                return Ok(());
            }
        }
    }

    fn apply_event(&mut self, origins: &Origins, event: ReplicaEvent) -> Result<(), EngineError> {
        let own_identity = (self.role != "follower").then_some(PublicKey([1; 32]));
        let mut view = ConsensusView {
            targets: StreamTargets { own_identity, ..Default::default() },
            groups: vec![(origins.validators.clone(), origins.groups.clone())],
            is_leading: self.role == "leader",
            is_loaded: true,
            ..Default::default()
        };
        view.bound.block_interval = Duration::from_millis(25);
        let update = Box::new(ReplicaUpdate { view, events: vec![event] });
        self.run_actors(Some(PayloadInput::Update(update).into()))
    }
}

/// The gateway of each group is one of the chain's validators.
struct Origins {
    validators: Arc<ValidatorSet>,
    groups: Vec<VoteGroup>,
}

impl Origins {
    fn new(chain: &TestChain) -> Result<Self, Box<dyn Error>> {
        let gateways = chain.ledger.get_view().get_validators().get_members();
        let others = (gateways.len() as u64..ORIGIN_COUNT.into()).map(|seed| {
            let keys = derive_keys(seed).get_public_keys().clone();
            Validator { account: keys.identity_key, keys, ..gateways[0].clone() }
        });
        let validators = ValidatorSet::new(gateways.iter().cloned().chain(others).collect())?;
        let build_group = |index: u16| {
            let gateway = &gateways[usize::from(index) % gateways.len()].keys.identity_key;
            let members = (index..ORIGIN_COUNT).step_by(GROUP_COUNT.into()).collect();
            VoteGroup { members, aggregators: Vec::from_iter(validators.find_identity(gateway)) }
        };
        let groups = (0..GROUP_COUNT).map(build_group).collect();
        Ok(Self { validators: Arc::new(validators), groups })
    }

    fn get_identity(&self, index: ValidatorIndex) -> PublicKey {
        self.validators[index].keys.identity_key
    }
}

/// The millisecond of its sending, its sender and its encoding.
type GatewayMessage = (u64, PublicKey, Vec<u8>);

fn build_messages(
    (chain, origins): (&TestChain, &Origins),
    keys: &[SigningKey],
    (rate, exponent): (u64, f64),
) -> VecDeque<GatewayMessage> {
    let mut randomness = Randomness::from_seed(1);
    let cumulative_weights = Vec::from_iter((1..=keys.len()).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-exponent);
        Some(*sum)
    }));
    let mut messages = BTreeMap::<_, Vec<_>>::new();
    for index in 0..rate * LOAD_MS / 1000 / BATCH_LENGTH {
        let time_ms = index * BATCH_LENGTH * 1000 / rate;
        let origin = (randomness.sample_u64() % u64::from(ORIGIN_COUNT)) as u16;
        let sign_transfer = |offset| {
            let [sender, recipient] = [(); 2].map(|()| {
                let share = randomness.sample_u64() as f64 / u64::MAX as f64;
                let weight = share * cumulative_weights[keys.len() - 1];
                &keys[cumulative_weights.partition_point(|sum| *sum < weight)]
            });
            let (recipient, reference) = (recipient.get_public_key(), String::new());
            let body = TransactionBody {
                sender: sender.get_public_key(),
                nonce: Nonce(index * BATCH_LENGTH + offset),
                expires_at_ms: START_TIME_MS + time_ms + 30_000,
                action: Action::Transfer { recipient, amount: Amount(1), reference },
            };
            body.sign(&chain.genesis, sender)
        };
        let segment = Segment::from(Vec::from_iter((0..BATCH_LENGTH).map(sign_transfer)));
        let group = origin % GROUP_COUNT;
        let sent_at_ms = time_ms.next_multiple_of(GATEWAY_INTERVAL_MS) + u64::from(group);
        let streams = messages.entry((sent_at_ms, group)).or_default();
        streams.push((origins.get_identity(origin), segment));
    }
    let encode_message = |((sent_at_ms, group), streams): ((u64, u16), _)| {
        let gateway = origins.get_identity(origins.groups[usize::from(group)].aggregators[0]);
        (sent_at_ms, gateway, encode(&Message::RelayedStreams(Compressible(streams))))
    };
    messages.into_iter().map(encode_message).collect()
}

fn start_node(role: &'static str, chain: &TestChain) -> Result<Node, EngineError> {
    let Engine { actors, .. } = open_engine::<Ledger>(Setup {
        disk: Arc::new(MemoryDisk::default()),
        genesis: &chain.genesis,
        load_balances: &|| Ok((&chain.balances).into()),
        keyring: Keyring(Vec::new()),
        options: Options { verifier_thread_count: 1, ..Options::default() },
        randomness: Randomness::from_seed(1),
    })?;
    let (host, durations) = Default::default();
    Ok(Node { role, actors, host, poll_at: None, durations, built_payload: None })
}

/// Returns a chain with the transaction fee `fee`, and an account for each of `keys`.
fn build_chain(keys: &[SigningKey], fee: Amount) -> TestChain {
    let TestChain { genesis: Genesis { mut spec, .. }, mut balances, .. } =
        TestChain::new(4, Parameters { transaction_fee: fee, ..build_parameters() });
    balances.extend(keys.iter().map(|key| (key.get_public_key(), Amount(1 << 40))));
    spec.balances_hash = hash_balances(&balances);
    let mut chain = TestChain::from_spec(spec, balances);
    chain.term = Term::FIRST;
    chain.commit_block(Vec::new(), None);
    chain
}

/// Gives `block` to each node. All but the leader decode and verify it.
fn deliver_block(
    nodes: &mut [Node],
    origins: &Origins,
    block: &Block,
) -> Result<(), Box<dyn Error>> {
    for node in nodes {
        let mut block = Box::new(block.clone());
        if node.role != "leader" {
            block.payload = decode(&block.payload.encode_payload())?;
            let (block, version) = (block.clone(), ProtocolVersion::V6);
            let job = VerificationJob::Payload { block, state: None, version };
            node.run_actors(Some(VerifierInput::Verify(job).into()))?;
        }
        node.apply_event(origins, ReplicaEvent::Proposed(block))?;
    }
    Ok(())
}

fn measure_roles(
    (mut chain, origins): (TestChain, &Origins),
    mut messages: VecDeque<GatewayMessage>,
    (rate, burst_ms): (u64, u64),
) -> Result<(), Box<dyn Error>> {
    let nodes = ["leader", "standby", "follower"].map(|role| start_node(role, &chain));
    let mut nodes = nodes.into_iter().collect::<Result<Vec<_>, _>>()?;
    let max_bytes = (rate * BLOCK_INTERVAL_MS / 1000) as usize * MIN_TRANSFER_BYTES * 7 / 5;
    let max_bytes = max_bytes.min(limits::MAX_PAYLOAD_BYTES - (16 << 10));
    let (mut blocks, mut committed_count) = (VecDeque::<Block>::new(), 0);
    for time_ms in 0..LOAD_MS + 1000 {
        for node in &mut nodes {
            node.host.elapsed_ms = time_ms;
            if time_ms == 0 {
                let chain = Box::new(ChainReader::clone(&chain.ledger));
                node.apply_event(origins, ReplicaEvent::Executed { outcomes: Vec::new(), chain })?;
            } else if node.poll_at.is_some_and(|poll_at| poll_at <= node.host.get_time().monotonic)
            {
                node.run_actors(None)?;
            }
        }
        while let Some((_, gateway, bytes)) = messages
            .pop_front_if(|(sent_at_ms, ..)| sent_at_ms.next_multiple_of(burst_ms) <= time_ms)
        {
            for node in &mut nodes[..2] {
                let (peer, bytes) = (Peer::new([gateway]), bytes.clone().into());
                node.host.post_input(PayloadInput::Message { peer, bytes }.into());
            }
        }
        for node in &mut nodes {
            if let Some(input) = node.host.inputs.pop_front() {
                node.run_actors(Some(input))?;
            }
        }
        if time_ms % BLOCK_INTERVAL_MS != BLOCK_INTERVAL_MS - 1 {
            continue;
        }
        nodes[0].apply_event(origins, ReplicaEvent::PayloadRequested { max_bytes })?;
        let payload = nodes[0].built_payload.take().ok_or("the leader has built no payload")?;
        let header = Header { round: Round(time_ms), ..Header::default() };
        let mut block = Block { header, payload };
        block.header.payload_hash = block.payload.get_hash();
        deliver_block(&mut nodes, origins, &block)?;
        blocks.push_back(block);
        if blocks.len() > UNCOMMITTED_BLOCK_COUNT
            && let Some(block) = blocks.pop_front()
        {
            chain.time_ms = START_TIME_MS + time_ms;
            let executed = Arc::new(chain.commit_block(block.payload.transactions.clone(), None));
            chain.history.clear();
            committed_count += executed.entries.len() as u64;
            for node in &mut nodes {
                let (block, executed) = (block.clone(), executed.clone());
                let epoch_state = chain.ledger.get_view().clone();
                let outcomes = vec![BlockOutcome { block, executed, epoch_state }];
                let chain = Box::new(ChainReader::clone(&chain.ledger));
                node.apply_event(origins, ReplicaEvent::Executed { outcomes, chain })?;
            }
        }
    }
    assert_eq!(committed_count, rate * LOAD_MS / 1000, "every transfer must commit");
    for Node { role, durations, .. } in nodes {
        let [payload_ns, verifier_ns] =
            durations.map(|duration| duration.as_nanos() as u64 / committed_count);
        print!("{role}: payload {payload_ns} ns, verifier {verifier_ns} ns. ");
    }
    println!();
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [rate, exponent, burst_ms, fee] = &arguments[..] else {
        return Err("expected RATE ZIPF_EXPONENT BURST_MS FEE".into());
    };
    let (rate, burst_ms): (u64, u64) = (rate.parse()?, burst_ms.parse()?);
    let mut randomness = Randomness::from_seed(2);
    let keys = (0..ACCOUNT_COUNT).map(|_| SigningKey::from_seed(&randomness.sample_bytes()));
    let keys = Vec::from_iter(keys);
    let fee = Amount(fee.parse()?);
    let chain = build_chain(&keys, fee);
    let origins = Origins::new(&chain)?;
    let messages = build_messages((&chain, &origins), &keys, (rate, exponent.parse()?));
    (0..RUN_COUNT).try_for_each(|_| {
        measure_roles((build_chain(&keys, fee), &origins), messages.clone(), (rate, burst_ms))
    })
}
