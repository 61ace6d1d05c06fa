//! The unit in which a state is hashed, stored and transferred.

use std::any::Any;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_types::{DecodeError, Hash, decode, encode};

use crate::Hashed;
use crate::difference::ChunkItems;

/// Names the same part of the state at every height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ChunkId {
    EpochState,
    ApplicationValue,
    EndedEpochs(u32),
    ApplicationQueue(u32),
    ApplicationTable(u32),
    ReplayWindow { bucket: u64, index: u32 },
}

/// The bounds on a value or on the items of a vector in a snapshot.
pub trait Storable: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static {}

impl<T: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static> Storable for T {}

pub(crate) trait ChunkContent: CloneContent + Any + Send + Sync {
    fn compute_hash(&self, buffer: &mut Vec<u8>) -> Hash;
    fn encode_content(&self) -> Vec<u8>;

    /// Returns `None` unless the content consists of pages of items.
    fn as_items(&self) -> Option<&dyn ChunkItems> {
        None
    }

    fn as_items_mut(&mut self) -> Option<&mut dyn ChunkItems> {
        None
    }
}

pub(crate) trait CloneContent {
    fn clone_content(&self) -> Box<dyn ChunkContent>;
}

impl<T: ChunkContent + Clone> CloneContent for T {
    fn clone_content(&self) -> Box<dyn ChunkContent> {
        Box::new(self.clone())
    }
}

/// Returns the hash of the chunk that holds one value with this encoding.
pub(crate) fn hash_value(bytes: &[u8]) -> Hash {
    hash_parts(&[b"handoff/state-chunk/v1", bytes])
}

impl<T: Storable> ChunkContent for Arc<Hashed<T>> {
    fn compute_hash(&self, _buffer: &mut Vec<u8>) -> Hash {
        self.cache_hash(|value| hash_value(&encode(value)))
    }

    fn encode_content(&self) -> Vec<u8> {
        encode(&***self)
    }
}

/// A value, or a part of a [`crate::MerkleVector`]. It shares its data with the states that contain it.
pub struct Chunk(pub(crate) Box<dyn ChunkContent>);

impl Clone for Chunk {
    fn clone(&self) -> Self {
        Self(self.0.clone_content())
    }
}

impl Chunk {
    pub fn from_value<T: Storable>(value: &Arc<Hashed<T>>) -> Self {
        Self(Box::new(value.clone()))
    }

    pub fn decode_value<T: Storable>(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self::from_value(&Hashed::<T>::new(decode(bytes)?)))
    }

    /// Returns `None` if this chunk is not a value of type `T`.
    pub fn into_value<T: Storable>(self) -> Option<Arc<Hashed<T>>> {
        self.into_content()
    }

    pub(crate) fn into_content<T: ChunkContent>(self) -> Option<T> {
        (self.0 as Box<dyn Any>).downcast().ok().map(|content| *content)
    }
}
