//! The authenticated map against a `BTreeMap`.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use handoff_chain::{
    ApplicationLayout, MAX_STATE_KEY_BYTES, MAX_STATE_VALUE_BYTES, StateMap, StateMapError,
    find_proved_value,
};
use handoff_types::Randomness;

const KEY_COUNT: u64 = 900;

fn restore_map(map: &StateMap) -> StateMap {
    let chunk_count = map.extend_layout(ApplicationLayout::default()).table_chunk_count;
    StateMap::from_chunks((0..chunk_count).map(|index| map.get_chunk(index).unwrap()).collect())
        .unwrap()
}

/// Each page must give the model's result for each key, or no result.
fn check_proofs(map: &StateMap, model: &BTreeMap<String, Vec<u8>>) {
    let keys = Vec::from_iter(
        (0..KEY_COUNT).map(|index| index.to_string()).chain(["".into(), "~".into()]),
    );
    for (key_index, key) in keys.iter().enumerate() {
        let (page, _) = map.prove_key(key).unwrap();
        assert_eq!(find_proved_value(&page, key).unwrap().as_ref(), model.get(key), "{key:?}");
        for other in keys.iter().skip(key_index % 7).step_by(7) {
            if let Ok(value) = find_proved_value(&page, other) {
                assert_eq!(value.as_ref(), model.get(other), "{other:?} in the page of {key:?}");
            }
        }
    }
}

#[test]
fn a_map_proves_each_value_and_each_absence_and_a_restored_one_has_the_same_future() {
    let (randomness, mut model) = (&mut Randomness::from_seed(1), BTreeMap::new());
    let (mut map, mut restored, mut max_key_count) = (StateMap::default(), StateMap::default(), 0);
    for round in 0..6 {
        let (snapshot, snapshot_model) = (map.clone(), model.clone());
        for _ in 0..1500 {
            let (key, sample) =
                ((randomness.sample_u64() % KEY_COUNT).to_string(), randomness.sample_u64());
            if sample % 4 < 1 + 2 * (round % 2) {
                let expected = model.remove(&key).is_some();
                assert_eq!([map.remove_value(&key), restored.remove_value(&key)], [expected; 2]);
            } else {
                let value = vec![sample as u8; (sample >> 8) as usize % 5];
                let expected = Ok(model.insert(key.clone(), value.clone()).is_some());
                assert_eq!(
                    [map.insert_value(&key, &value), restored.insert_value(&key, &value)],
                    [expected; 2]
                );
            }
            max_key_count = max_key_count.max(model.len());
        }
        assert!(map.iter_from("").eq(model.iter().map(|(key, value)| (&key[..], &value[..]))));
        assert_eq!(map.get_key_count(), model.len());
        assert_eq!(map.extend_layout(ApplicationLayout::default()).table_length, max_key_count + 1);
        assert!(model.keys().all(|key| map.prove_key(key) == restored.prove_key(key)));
        check_proofs(&map, &model);
        check_proofs(&snapshot, &snapshot_model);
        restored = restore_map(&map);
    }
}

#[test]
fn keys_and_values_outside_the_limits_are_refused() {
    let (mut map, key) = (StateMap::default(), "k".repeat(MAX_STATE_KEY_BYTES + 1));
    let value = vec![0; MAX_STATE_VALUE_BYTES + 1];
    assert_eq!(map.insert_value("", b""), Err(StateMapError::KeyLength(0)));
    assert_eq!(map.insert_value(&key, b""), Err(StateMapError::KeyLength(key.len())));
    assert_eq!(map.insert_value("k", &value), Err(StateMapError::ValueLength(value.len())));
    assert!(!map.remove_value(""));
    assert_eq!((map.get_key_count(), map.get_value("")), (0, None));
    assert_eq!(map.insert_value(&key[1..], &value[1..]), Ok(false));
}
