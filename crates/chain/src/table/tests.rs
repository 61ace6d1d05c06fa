//! The table against a [`MerkleVector`] of the same rows, which defines its hashes and proofs.

use handoff_crypto::hash_parts;
use handoff_types::Randomness;

use super::*;
use crate::MerkleVector;

type Vector = MerkleVector<BalanceRow, ROWS_PER_PAGE>;

/// Most balances fit 64 bits, and every bit length occurs.
fn sample_balance(randomness: &mut Randomness) -> Amount {
    let [high, low, shift, choice] = [(); 4].map(|()| u128::from(randomness.sample_u64()));
    Amount(if choice % 50 == 0 { (high << 64 | low) >> (shift % 128) } else { low >> (shift % 65) })
}

fn build_table(length: usize, balance: Amount) -> BalanceTable {
    BalanceTable::from(&Vec::from_iter((0..length).map(|index| build_row(index, balance))))
}

fn build_row(index: usize, balance: Amount) -> BalanceRow {
    (PublicKey(hash_parts(&[&index.to_le_bytes()]).0), balance)
}

/// Returns successive versions, with lengths at and around the ends of pages, leaves and chunks.
fn build_versions(seed: u64) -> Vec<(BalanceTable, Vector)> {
    let randomness = &mut Randomness::from_seed(seed);
    let (mut table, mut vector) = (BalanceTable::default(), Vector::default());
    let lengths = [1, 8, 9, 64, 65, 65, 512, 700, 4095, 4096, 4096, 4097, 9000, 9000];
    let build_version = |length| {
        let indices = table.get_length()..length;
        let rows: Vec<_> =
            indices.map(|index| build_row(index, sample_balance(randomness))).collect();
        table.append_rows(&rows);
        rows.into_iter().for_each(|row| vector.push_item(row));
        let mut changes = Vec::new();
        for _ in 0..randomness.sample_u64() % 200 {
            changes.push((randomness.sample_u64() as usize % length, sample_balance(randomness)));
        }
        changes.sort();
        changes.iter().for_each(|(index, balance)| vector.get_item_mut(*index).1 = *balance);
        table.set_balances(&changes, seed.is_multiple_of(2));
        if seed.is_multiple_of(3) {
            table.hash_chunks();
        }
        (table.clone(), vector.clone())
    };
    lengths.map(build_version).into()
}

fn assert_equal_chunks(actual: &Chunk, expected: &Chunk, seed: u64) {
    let describe = |chunk: &Chunk| {
        (chunk.0.compute_hash(&mut Vec::new()), chunk.list_page_hashes(), chunk.0.encode_content())
    };
    assert!(describe(actual) == describe(expected), "seed {seed}");
}

#[test]
fn every_version_has_the_rows_chunks_and_proofs_of_a_vector() {
    for seed in 0..6 {
        for (table, vector) in build_versions(seed) {
            assert!(table.iter_rows().eq(vector.iter_from(0).copied()), "seed {seed}");
            for index in (0..=table.get_length()).rev().step_by(37).chain([table.get_length() - 1])
            {
                assert_eq!(table.get_row(index), vector.get_item(index).copied(), "seed {seed}");
                assert_eq!(table.prove_row(index), vector.prove_item(index), "seed {seed}");
                let account = vector.get_item(index).map(|row| &row.0);
                assert_eq!(table.iter_accounts_from(index).next(), account, "seed {seed}");
            }
            assert_eq!(BalanceTable::count_chunks(table.get_length()), vector.get_chunk_count());
            for index in 0..vector.get_chunk_count() {
                let expected = vector.get_chunk(index).unwrap();
                let decoded = BalanceTable::decode_chunk(&expected.0.encode_content()).unwrap();
                assert_equal_chunks(&table.get_chunk(index).unwrap(), &expected, seed);
                assert_equal_chunks(&decoded, &expected, seed);
            }
        }
    }
}

#[test]
fn each_kind_of_difference_leads_from_an_earlier_version_to_a_later_one() {
    for seed in 0..6 {
        let versions = build_versions(seed);
        let chunks: Vec<_> =
            versions.iter().map(|(table, _)| table.get_chunk(0).unwrap()).collect();
        for (end, later) in chunks.iter().enumerate() {
            let steps = chunks[..=end].windows(2);
            let concatenated: Vec<_> =
                steps.flat_map(|pair| pair[1].encode_difference(&pair[0]).unwrap()).collect();
            let decoded = BalanceTable::decode_chunk(&later.0.encode_content()).unwrap();
            for earlier in &chunks[..=end] {
                let [old_hashes, new_hashes] = [earlier, later].map(Chunk::list_page_hashes);
                let is_changed = |page| old_hashes.get(page) != new_hashes.get(page);
                let pages = later.encode_page_difference(earlier.get_item_count(), is_changed);
                let direct = later.encode_difference(earlier);
                assert_eq!(decoded.encode_difference(earlier), direct, "seed {seed}");
                for bytes in [&concatenated, &pages.unwrap(), &direct.unwrap()] {
                    let applied = earlier.clone().apply_difference(bytes).unwrap();
                    assert_equal_chunks(&applied, later, seed);
                }
                assert_equal_chunks(&decoded.clone().share_data(earlier), later, seed);
            }
        }
    }
}

#[test]
fn a_fetched_chunk_shares_the_accounts_and_the_unchanged_leaves() {
    let earlier = build_table(CHUNK_LENGTH, Amount(1));
    let mut later = earlier.clone();
    later.set_balances(&[(70, Amount(0x10000))], false);
    let [earlier_chunk, later_chunk] = [&earlier, &later].map(|table| table.get_chunk(0).unwrap());
    assert_eq!(later_chunk.encode_difference(&earlier_chunk).unwrap(), [70, 0x10, 0, 0, 1, 0]);
    let fetched = BalanceTable::decode_chunk(&later_chunk.0.encode_content()).unwrap();
    let fetched: TableChunk = fetched.share_data(&earlier_chunk).into_content().unwrap();
    assert!(fetched.shares_accounts_with(&earlier.chunks[0]));
    let leaves = fetched.iter_leaves().zip(earlier.chunks[0].iter_leaves());
    assert_eq!(leaves.filter(|((leaf, _), (other, _))| !leaf.is_shared_with(other)).count(), 1);
}

#[test]
fn changes_that_are_spread_over_threads_give_the_same_table() {
    let [mut table, expected] = [1, 2].map(|balance| build_table(250_000, Amount(balance)));
    table.set_balances(&Vec::from_iter((0..250_000).map(|index| (index, Amount(2)))), true);
    let [actual, expected] = [&table, &expected].map(|table| table.chunks.iter());
    assert!(actual.map(TableChunk::compute_root).eq(expected.map(TableChunk::compute_root)));
}

#[test]
fn malformed_chunks_and_differences_are_refused() {
    let decode = |byte_count| BalanceTable::decode_chunk(&vec![0; byte_count]);
    assert!(decode(ROW_BYTES + 1).is_err() && decode((CHUNK_LENGTH + 1) * ROW_BYTES).is_err());
    let assemble = |row_counts: &[usize]| {
        let chunks = row_counts.iter().map(|row_count| decode(row_count * ROW_BYTES).unwrap());
        BalanceTable::from_chunks(chunks.collect()).map(|table| table.get_length())
    };
    assert_eq!(assemble(&[CHUNK_LENGTH, 1]), Some(CHUNK_LENGTH + 1));
    assert_eq!([assemble(&[CHUNK_LENGTH, 0]), assemble(&[1, 1])], [None, None]);

    let apply = |bytes: &[u8]| decode(2 * ROW_BYTES).unwrap().apply_difference(bytes).is_ok();
    let append_row = |offset| [&[offset, 0x80][..], &[7; ACCOUNT_BYTES + 2]].concat();
    assert!(apply(&[1, 0, 7, 0]) && apply(&append_row(2)));
    assert!(!apply(&[2, 0, 7, 0]) && !apply(&append_row(3)) && !apply(&[1, 0x10, 7, 0]));
}
