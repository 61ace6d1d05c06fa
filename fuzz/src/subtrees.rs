//! Peers' requests for the roots of the log's subtrees, and their pages.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use handoff_storage::{History, MemoryDisk, PageError, SUBTREE_LENGTH, Storage, SubtreePage};
use handoff_types::merkle::Frontier;
use handoff_types::{Hash, decode, encode};

const SUBTREE_COUNT: u64 = 21;

fn build_root(index: u64) -> Hash {
    Hash([index as u8; 32])
}

/// Returns the tree of the first `count` subtrees.
fn build_tree(count: u64) -> Frontier {
    let mut tree = Frontier::default();
    (0..count).for_each(|index| tree.append_leaf(build_root(index)));
    tree
}

/// Returns a history that has installed a snapshot of all subtrees.
fn open_history() -> History {
    let history = Storage::open(Arc::new(MemoryDisk::new())).unwrap().0.history;
    let peaks = build_tree(SUBTREE_COUNT).get_peaks().to_vec();
    history.skip_to(&Frontier::from_peaks(SUBTREE_COUNT * SUBTREE_LENGTH, peaks).unwrap()).unwrap();
    history
}

static SOURCE: LazyLock<History> = LazyLock::new(|| {
    let history = open_history();
    let gap = history.scan_subtrees(0..SUBTREE_COUNT).unwrap().unwrap();
    let roots = (0..SUBTREE_COUNT).map(build_root).collect();
    let page = SubtreePage { frontier: build_tree(0), roots, right_siblings: Vec::new() };
    history.insert_subtree_page(&page, &gap).unwrap();
    history
});

/// A peer's request to a node with every root, then its pages to a node with none.
pub fn check_pages(input: &[u8]) {
    let Ok((indices, count, pages)) = decode::<(Range<u64>, u64, Vec<SubtreePage>)>(input) else {
        return;
    };
    SOURCE.read_subtree_page(indices, count).unwrap();
    let history = open_history();
    let gap = history.scan_subtrees(0..SUBTREE_COUNT).unwrap().unwrap();
    for page in &pages {
        let result = history.insert_subtree_page(page, &gap);
        assert!(!matches!(result, Err(PageError::Storage(_))), "{result:?}");
    }
    for count in 1..=SUBTREE_COUNT {
        let root = history.compute_root(count * SUBTREE_LENGTH).unwrap();
        assert!(root.is_none_or(|root| root == build_tree(count).compute_root()));
    }
}

pub fn list_pages() -> Vec<Vec<u8>> {
    let encode_seed = |indices: Range<u64>| {
        let page = SOURCE.read_subtree_page(indices.clone(), SUBTREE_COUNT).unwrap().unwrap();
        encode(&(indices, SUBTREE_COUNT, vec![page]))
    };
    [0..3, 5..11, 19..21].map(encode_seed).to_vec()
}
