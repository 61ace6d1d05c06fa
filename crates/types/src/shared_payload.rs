//! An immutable payload, with the values that several threads would otherwise each derive from it.

use std::io::{self, BufWriter, Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, Hasher, hash_parts};

use crate::{
    ChainId, Domain, Payload, TransactionId, compute_transaction_digests, encode_into,
    get_encoded_size,
};

#[derive(Default)]
struct Content {
    payload: Payload,
    hash: OnceLock<Hash>,
    size: OnceLock<usize>,
    compressed: OnceLock<Vec<u8>>,
    digests: OnceLock<(ChainId, Vec<Hash>)>,
}

/// Clones share the payload. It dereferences to the payload, and has the same encoding.
#[derive(Clone, Default)]
pub struct SharedPayload(Arc<Content>);

impl SharedPayload {
    /// `digests` must be those of the payload's transactions on the chain `chain_id`.
    pub fn with_digests(payload: Payload, chain_id: ChainId, digests: Vec<Hash>) -> Self {
        debug_assert_eq!(digests, compute_transaction_digests(&chain_id, &payload.transactions));
        let digests = OnceLock::from((chain_id, digests));
        Self(Arc::new(Content { payload, digests, ..Content::default() }))
    }

    /// Applies `edit` to a payload of this value's own, and forgets the derived values.
    pub fn edit_payload<T>(&mut self, edit: impl FnOnce(&mut Payload) -> T) -> T {
        let mut payload = Arc::try_unwrap(std::mem::take(&mut self.0))
            .map_or_else(|shared| shared.payload.clone(), |content| content.payload);
        let result = edit(&mut payload);
        *self = payload.into();
        result
    }

    /// Returns [`Payload::compute_hash`].
    pub fn get_hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| {
            // The buffer keeps the encoding in the CPU cache, and the hasher's calls few.
            let mut writer = BufWriter::new(Hasher::default());
            let result = writer
                .write_all(Domain::Payload.get_tag())
                .and_then(|()| self.serialize(&mut writer));
            result.and_then(|()| writer.flush()).expect("a hasher accepts any bytes");
            writer.into_parts().0.finish()
        })
    }

    /// Returns the encoding, from which it also computes the hash.
    pub fn encode_payload(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.get_size());
        encode_into(&self.0.payload, &mut bytes);
        self.0.hash.get_or_init(|| hash_parts(&[Domain::Payload.get_tag(), &bytes]));
        bytes
    }

    /// Keeps the zstd frames in which the payload traveled, so that the journal can store those.
    /// They must decompress to this payload. They are ignored unless they are shorter.
    pub fn attach_compressed(&self, compressed: &[u8]) {
        if compressed.len() < self.get_size() {
            self.0.compressed.get_or_init(|| compressed.to_vec());
        }
    }

    pub fn get_compressed(&self) -> Option<&[u8]> {
        self.0.compressed.get().map(Vec::as_slice)
    }

    /// Returns the length of the encoding.
    pub fn get_size(&self) -> usize {
        *self.0.size.get_or_init(|| get_encoded_size(&self.0.payload))
    }

    /// Returns the length of the encoding, with each transaction at its [`crate::Transaction::compute_weight`].
    pub fn compute_weight(&self) -> usize {
        self.get_size()
            + self.transactions.iter().map(crate::Transaction::compute_excess_work).sum::<usize>()
    }

    /// Returns the digest of each transaction. All calls must name the same chain.
    pub fn get_digests(&self, chain_id: &ChainId) -> &[Hash] {
        let compute = || (*chain_id, compute_transaction_digests(chain_id, &self.transactions));
        let (first_chain_id, digests) = self.0.digests.get_or_init(compute);
        assert_eq!(first_chain_id, chain_id, "a payload belongs to one chain");
        digests
    }

    /// Yields the id of each transaction.
    pub fn iter_ids(&self, chain_id: &ChainId) -> impl ExactSizeIterator<Item = TransactionId> {
        let pairs = self.transactions.iter().zip(self.get_digests(chain_id));
        pairs.map(|(transaction, digest)| transaction.body.build_id(digest))
    }
}

impl From<Payload> for SharedPayload {
    fn from(payload: Payload) -> Self {
        Self(Arc::new(Content { payload, ..Content::default() }))
    }
}

impl std::ops::Deref for SharedPayload {
    type Target = Payload;

    fn deref(&self) -> &Payload {
        &self.0.payload
    }
}

impl std::fmt::Debug for SharedPayload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.payload.fmt(formatter)
    }
}

impl BorshSerialize for SharedPayload {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.payload.serialize(writer)
    }
}

impl BorshDeserialize for SharedPayload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Payload::deserialize_reader(reader).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Nonce, PublicKey, Transaction, TransactionBody, encode};

    #[test]
    fn an_edit_renews_the_derived_values_and_leaves_clones_unchanged() {
        let (chain_id, action) = (ChainId::from_name("test"), Action::Leave {});
        let body = TransactionBody {
            sender: PublicKey([1; 32]),
            nonce: Nonce(1),
            expires_at_ms: 7,
            action,
        };
        let transaction = Transaction { body: body.clone(), signature: Default::default() };
        let original = SharedPayload::default();
        let mut edited = original.clone();
        for expected_count in 0..3 {
            let ids = vec![body.compute_id(&chain_id); expected_count];
            assert_eq!(Vec::from_iter(edited.iter_ids(&chain_id)), ids);
            let copy = SharedPayload::from(Payload::clone(&edited));
            assert_eq!(copy.encode_payload(), encode(&edited));
            assert_eq!([edited.get_hash(), copy.get_hash()], [edited.compute_hash(); 2]);
            assert_eq!(edited.get_size(), encode(&edited).len());
            edited.edit_payload(|payload| payload.transactions.push(transaction.clone()));
        }
        assert_eq!(original.get_hash(), Payload::default().compute_hash());
    }
}
