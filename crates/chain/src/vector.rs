//! A persistent vector that is also a Merkle tree.
//!
//! Cloning is O(1). A write copies the path to its page if a clone shares it, and clears the
//! cached hashes on that path. Whoever hashes a clone fills the caches for all other clones.
//!
//! A chunk is a subtree of height [`CHUNK_HEIGHT`]: the unit of serialization and verification.
//! Every page and every chunk but the last is full.

use std::any::Any;
use std::io;
use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use borsh::BorshDeserialize;
use handoff_crypto::hash_parts;
use handoff_types::{DecodeError, Hash, encode, encode_into};

use crate::buffered_vector::PersistentVector;
use crate::chunk::{Chunk, ChunkContent, Storable};
use crate::difference::{ChunkItems, check_offset};

pub(crate) const FAN_OUT: usize = 8;
pub(crate) const CHUNK_HEIGHT: u32 = 3;
pub(crate) const PAGE_TAG: u8 = 2;
pub(crate) const BRANCH_TAG: u8 = 3;
/// The paths to this many items fit the L2 cache.
const PREFETCH_LENGTH: usize = 256;

/// `items` are the concatenated encodings of the page's items.
pub(crate) fn hash_page(items: &[u8]) -> Hash {
    hash_parts(&[&[PAGE_TAG], items])
}

/// Hashes at most [`FAN_OUT`] children.
pub(crate) fn hash_branch(children: impl Iterator<Item = Hash>) -> Hash {
    let hashes: ArrayVec<_, FAN_OUT> = children.map(|hash| hash.0).collect();
    hash_parts(&[&[BRANCH_TAG], hashes.as_flattened()])
}

/// A value and the cache of its hash.
#[derive(Clone)]
pub struct Hashed<T> {
    value: T,
    hash: OnceLock<Hash>,
}

impl<T: Clone> Hashed<T> {
    pub fn new(value: T) -> Arc<Self> {
        Arc::new(Self { value, hash: OnceLock::new() })
    }

    pub(crate) fn get_hash_cache(&self) -> &OnceLock<Hash> {
        &self.hash
    }

    pub(crate) fn read_header(this: &Arc<Self>) -> usize {
        Arc::strong_count(this) + usize::from(this.hash.get().is_some())
    }

    /// Copies the value if it is shared.
    pub fn make_mut(this: &mut Arc<Self>) -> &mut T {
        let this = Arc::make_mut(this);
        this.hash.take();
        &mut this.value
    }

    /// Never waits for another thread, which may have a lower priority, to compute the hash.
    pub(crate) fn cache_hash(&self, compute_hash: impl FnOnce(&T) -> Hash) -> Hash {
        self.hash.get().copied().unwrap_or_else(|| {
            let hash = compute_hash(&self.value);
            *self.hash.get_or_init(|| hash)
        })
    }
}

impl<T> std::ops::Deref for Hashed<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.value
    }
}

/// A subtree whose pages hold up to `N` items.
#[derive(Clone)]
enum Node<T, const N: usize> {
    Page(Arc<Hashed<ArrayVec<T, N>>>),
    Branch(Arc<Hashed<ArrayVec<Node<T, N>, FAN_OUT>>>),
}

impl<T: Storable, const N: usize> Node<T, N> {
    fn new(height: u32) -> Self {
        match height {
            0 => Self::Page(Hashed::new(ArrayVec::new())),
            _ => Self::Branch(Hashed::new(ArrayVec::new())),
        }
    }

    fn get_children(&self) -> &[Self] {
        match self {
            Self::Page(_) => &[],
            Self::Branch(children) => children,
        }
    }

    fn get_items(&self) -> &[T] {
        match self {
            Self::Page(items) => items,
            Self::Branch(_) => &[],
        }
    }

    /// Reads the reference count and the hash cache, only to load them into the CPU cache.
    fn read_header(&self) -> usize {
        match self {
            Self::Page(page) => Hashed::read_header(page),
            Self::Branch(branch) => Hashed::read_header(branch),
        }
    }

    fn visit_items(&self, visit: &mut impl FnMut(&T)) {
        match self {
            Self::Page(items) => items.iter().for_each(visit),
            Self::Branch(children) => children.iter().for_each(|child| child.visit_items(visit)),
        }
    }

    fn count_items(&self, height: u32) -> usize {
        match self {
            Self::Page(items) => items.len(),
            Self::Branch(children) => children.split_last().map_or(0, |(last, full)| {
                full.len() * get_capacity::<N>(height - 1) + last.count_items(height - 1)
            }),
        }
    }

    /// Passes each item that `earlier` lacks or encodes differently to `visit`, with its index.
    /// `start` is the index of this subtree's first item.
    fn visit_changed_items(
        &self,
        earlier: Option<&Self>,
        (start, height): (usize, u32),
        visit: &mut impl FnMut(usize, &T),
    ) {
        match (self, earlier) {
            (Self::Page(page), Some(Self::Page(other))) if Arc::ptr_eq(page, other) => {}
            (Self::Branch(branch), Some(Self::Branch(other))) if Arc::ptr_eq(branch, other) => {}
            (Self::Page(items), _) => {
                for (offset, item) in items.iter().enumerate() {
                    let earlier_item = earlier.and_then(|page| page.get_items().get(offset));
                    if earlier_item.map(encode) != Some(encode(item)) {
                        visit(start + offset, item);
                    }
                }
            }
            (Self::Branch(children), _) => {
                for (child_index, child) in children.iter().enumerate() {
                    let earlier = earlier.and_then(|branch| branch.get_children().get(child_index));
                    let start = start + child_index * get_capacity::<N>(height - 1);
                    child.visit_changed_items(earlier, (start, height - 1), visit);
                }
            }
        }
    }

    /// Returns the subtree of `target_height` that holds item `index` of this subtree of `height`.
    /// The call unshares the path, and extends it if `index` is the item count.
    fn make_descendant_mut(&mut self, height: u32, index: usize, target_height: u32) -> &mut Self {
        (target_height + 1..height + 1).rev().fold(self, |node, height| {
            let Node::Branch(branch) = node else { unreachable!("pages have height 0") };
            let (children, child_index) =
                (Hashed::make_mut(branch), get_child_index::<N>(index, height));
            if child_index == children.len() {
                children.push(Node::new(height - 1));
            }
            &mut children[child_index]
        })
    }

    fn make_items_mut(&mut self) -> &mut ArrayVec<T, N> {
        match self {
            Self::Page(page) => Hashed::make_mut(page),
            Self::Branch(_) => unreachable!("branches have a positive height"),
        }
    }

    fn decode_chunk(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let chunk = Self::decode_subtree(&mut bytes, CHUNK_HEIGHT);
        let chunk = chunk.map_err(|error| DecodeError(error.to_string()))?;
        match bytes.len() {
            0 => Ok(chunk),
            excess => Err(DecodeError(format!("{excess} bytes follow a full chunk"))),
        }
    }

    fn decode_subtree(bytes: &mut &[u8], height: u32) -> io::Result<Self> {
        let mut node = Self::new(height);
        match &mut node {
            Self::Page(page) => {
                let items = Hashed::make_mut(page);
                while !bytes.is_empty() && !items.is_full() {
                    items.push(T::deserialize(bytes)?);
                }
            }
            Self::Branch(branch) => {
                let children = Hashed::make_mut(branch);
                while !bytes.is_empty() && !children.is_full() {
                    children.push(Self::decode_subtree(bytes, height - 1)?);
                }
            }
        }
        Ok(node)
    }
}

impl<T: Storable, const N: usize> ChunkContent for Node<T, N> {
    fn compute_hash(&self, buffer: &mut Vec<u8>) -> Hash {
        match self {
            Self::Page(page) => page.cache_hash(|items| {
                buffer.clear();
                items.iter().for_each(|item| encode_into(item, buffer));
                hash_page(buffer)
            }),
            Self::Branch(branch) => branch.cache_hash(|children| {
                hash_branch(children.iter().map(|child| child.compute_hash(buffer)))
            }),
        }
    }

    /// Concatenates the encodings of the items.
    fn encode_content(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.count_items(CHUNK_HEIGHT) * size_of::<T>());
        self.visit_items(&mut |item| encode_into(item, &mut bytes));
        bytes
    }

    fn as_items(&self) -> Option<&dyn ChunkItems> {
        Some(self)
    }

    fn as_items_mut(&mut self) -> Option<&mut dyn ChunkItems> {
        Some(self)
    }
}

/// A record of a difference is an item's offset as a `u16`, and its encoding.
impl<T: Storable, const N: usize> ChunkItems for Node<T, N> {
    fn get_item_count(&self) -> usize {
        self.count_items(CHUNK_HEIGHT)
    }

    fn list_page_hashes(&self) -> Vec<Hash> {
        match self {
            Self::Page(_) => vec![self.compute_hash(&mut Vec::new())],
            Self::Branch(children) => children.iter().flat_map(Self::list_page_hashes).collect(),
        }
    }

    fn encode_pages(&self, earlier_count: usize, is_changed: &dyn Fn(usize) -> bool) -> Vec<u8> {
        let (mut bytes, mut offset) = (Vec::new(), 0);
        self.visit_items(&mut |item| {
            if offset >= earlier_count || is_changed(offset / N) {
                encode_into(&(offset as u16, item), &mut bytes);
            }
            offset += 1;
        });
        bytes
    }

    fn encode_difference(&self, earlier: &dyn Any) -> Option<Vec<u8>> {
        const { assert!(get_capacity::<N>(CHUNK_HEIGHT) <= 1 << u16::BITS) };
        let (earlier, mut bytes) = (earlier.downcast_ref::<Self>()?, Vec::new());
        self.visit_changed_items(Some(earlier), (0, CHUNK_HEIGHT), &mut |offset, item| {
            encode_into(&(offset as u16, item), &mut bytes)
        });
        (earlier.count_items(CHUNK_HEIGHT) <= self.count_items(CHUNK_HEIGHT)).then_some(bytes)
    }

    fn apply_difference(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (offset, item) = <(u16, T)>::deserialize(&mut bytes)?;
            let (offset, length) = (usize::from(offset), self.count_items(CHUNK_HEIGHT));
            check_offset(offset, get_capacity::<N>(CHUNK_HEIGHT).min(length + 1))?;
            let items = self.make_descendant_mut(CHUNK_HEIGHT, offset, 0).make_items_mut();
            match items.get_mut(offset % N) {
                Some(existing) => *existing = item,
                None => items.push(item),
            }
        }
        Ok(())
    }

    fn share_data(&mut self, earlier: &dyn Any) {
        let Some(earlier) = earlier.downcast_ref::<Self>() else { return };
        let buffer = &mut Vec::new();
        if self.compute_hash(buffer) == earlier.compute_hash(buffer) {
            *self = earlier.clone();
        } else if let Self::Branch(branch) = self {
            let children = Hashed::make_mut(branch).iter_mut().zip(earlier.get_children());
            children.for_each(|(child, earlier)| child.share_data(earlier));
        }
    }
}

/// How many items a subtree of `height` holds.
const fn get_capacity<const N: usize>(height: u32) -> usize {
    N << (height * FAN_OUT.ilog2())
}

/// Which child of a branch of `height` holds item `index`.
const fn get_child_index<const N: usize>(index: usize, height: u32) -> usize {
    ((index / N) >> ((height - 1) * FAN_OUT.ilog2())) % FAN_OUT
}

#[derive(Clone)]
pub struct MerkleVector<T, const N: usize> {
    root: Node<T, N>,
    height: u32,
    length: usize,
}

impl<T: Storable, const N: usize> Default for MerkleVector<T, N> {
    fn default() -> Self {
        Self { root: Node::new(CHUNK_HEIGHT), height: CHUNK_HEIGHT, length: 0 }
    }
}

impl<T: Storable, const N: usize> MerkleVector<T, N> {
    const CHUNK_LENGTH: usize = get_capacity::<N>(CHUNK_HEIGHT);

    pub fn get_length(&self) -> usize {
        self.length
    }

    /// The subtree of `height` that holds item `index`.
    fn find_node(&self, index: usize, height: u32) -> Option<&Node<T, N>> {
        let mut heights = (height + 1..self.height + 1).rev();
        heights.try_fold((index < self.length).then_some(&self.root)?, |node, height| {
            node.get_children().get(get_child_index::<N>(index, height))
        })
    }

    /// Like `find_node`, but unshares the path, and extends it if `index` is the length.
    fn make_node_mut(&mut self, index: usize, height: u32) -> &mut Node<T, N> {
        if index == get_capacity::<N>(self.height) {
            self.root = Node::Branch(Hashed::new(ArrayVec::from_iter([self.root.clone()])));
            self.height += 1;
        }
        self.root.make_descendant_mut(self.height, index, height)
    }

    fn make_page_mut(&mut self, index: usize) -> &mut ArrayVec<T, N> {
        self.make_node_mut(index, 0).make_items_mut()
    }

    /// The items from `index` to the end of its page.
    fn get_page_suffix(&self, index: usize) -> &[T] {
        match self.find_node(index, 0) {
            Some(Node::Page(items)) => &items[index % N..],
            _ => &[],
        }
    }

    /// Returns the page of each of `indices` that has one. It descends one level at a time, so that
    /// the cache misses overlap, and passes each branch to `visit`.
    fn list_pages(
        &self,
        indices: &[usize],
        mut visit: impl FnMut(&Node<T, N>),
    ) -> Vec<&Node<T, N>> {
        let mut nodes = vec![&self.root; indices.len()];
        for height in (1..self.height + 1).rev() {
            for (node, index) in nodes.iter_mut().zip(indices) {
                visit(node);
                *node =
                    node.get_children().get(get_child_index::<N>(*index, height)).unwrap_or(node);
            }
        }
        nodes
    }

    /// Loads what a write to each of `indices` will copy into the CPU cache.
    fn prefetch_paths(&self, indices: &[usize]) {
        let mut checksum = 0;
        let pages = self.list_pages(indices, |branch| checksum ^= branch.read_header());
        std::hint::black_box(pages.iter().fold(checksum, |sum, page| sum ^ page.read_header()));
    }

    pub fn get_item(&self, index: usize) -> Option<&T> {
        self.get_page_suffix(index).first()
    }

    /// `index` must be below the length.
    pub fn get_item_mut(&mut self, index: usize) -> &mut T {
        &mut self.make_page_mut(index)[index % N]
    }

    pub fn push_item(&mut self, item: T) {
        self.make_page_mut(self.length).push(item);
        self.length += 1;
    }

    /// Like `push_item` for each of `items`, with one walk from the root for each page.
    pub fn extend_items(&mut self, mut items: &[T]) {
        while !items.is_empty() {
            let (added, rest) = items.split_at(items.len().min(N - self.length % N));
            self.make_page_mut(self.length).extend(added.iter().cloned());
            (self.length, items) = (self.length + added.len(), rest);
        }
    }

    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = &T> {
        (start / N..self.length.div_ceil(N))
            .flat_map(move |page_index| self.get_page_suffix(start.max(page_index * N)))
    }

    /// Returns the encoded page of item `index`, and the children's hashes of each branch from that
    /// page up to its chunk.
    pub fn prove_item(&self, index: usize) -> Option<(Vec<u8>, Vec<Vec<Hash>>)> {
        let (mut page, mut buffer) = (Vec::new(), Vec::new());
        self.find_node(index, 0)?.visit_items(&mut |item| encode_into(item, &mut page));
        let branches = (1..=CHUNK_HEIGHT).map(|height| {
            let children = self.find_node(index, height)?.get_children().iter();
            Some(children.map(|child| child.compute_hash(&mut buffer)).collect())
        });
        Some((page, branches.collect::<Option<_>>()?))
    }

    pub fn get_chunk_count(&self) -> u32 {
        Self::count_chunks(self.length)
    }

    /// Counts the chunks of a vector of `length` items.
    pub fn count_chunks(length: usize) -> u32 {
        length.div_ceil(Self::CHUNK_LENGTH) as u32
    }

    pub fn get_chunk(&self, chunk_index: u32) -> Option<Chunk> {
        let index = (chunk_index as usize).checked_mul(Self::CHUNK_LENGTH)?;
        Some(Chunk(Box::new(self.find_node(index, CHUNK_HEIGHT)?.clone())))
    }

    pub fn decode_chunk(bytes: &[u8]) -> Result<Chunk, DecodeError> {
        Ok(Chunk(Box::new(Node::<T, N>::decode_chunk(bytes)?)))
    }

    /// Returns `None` if a chunk is of another type, is empty, or follows one that is not full.
    pub fn from_chunks(chunks: Vec<Chunk>) -> Option<Self> {
        let mut vector = Self::default();
        for chunk in chunks {
            let node: Node<T, N> = chunk.into_content()?;
            let item_count = node.count_items(CHUNK_HEIGHT);
            if item_count == 0 || !vector.length.is_multiple_of(Self::CHUNK_LENGTH) {
                return None;
            }
            *vector.make_node_mut(vector.length, CHUNK_HEIGHT) = node;
            vector.length += item_count;
        }
        Some(vector)
    }
}

impl<T: Storable, const N: usize> PersistentVector for MerkleVector<T, N> {
    type Item = T;

    fn get_length(&self) -> usize {
        self.length
    }

    fn read_item(&self, index: usize) -> Option<T> {
        self.get_item(index).cloned()
    }

    fn visit_items(&self, indices: &[usize], mut visit: impl FnMut(usize, &T)) {
        let pages = self.list_pages(indices, |_| {}).into_iter().zip(indices);
        pages.for_each(|(page, index)| visit(*index, &page.get_items()[index % N]));
    }

    fn write_items(&mut self, changes: &[&(usize, T)], _is_hashed: bool) {
        for part in changes.chunks(PREFETCH_LENGTH) {
            self.prefetch_paths(&part.iter().map(|(index, _)| *index).collect::<Vec<_>>());
            for (index, item) in part {
                match *index < self.length {
                    true => self.get_item_mut(*index).clone_from(item),
                    false => self.push_item(item.clone()),
                }
            }
        }
    }
}
