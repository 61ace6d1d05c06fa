//! Lets the simulator compute a pure function once for all of its nodes.
//!
//! The `memoize` feature makes a seed several times cheaper (`journal/decisions/simulator.md`). It is off
//! because a validator must do its own verification. Only the simulator's feature of the same name
//! turns it on, and even then results are shared only on a thread that has called
//! `enable_memoization`.

#[cfg(not(feature = "memoize"))]
#[inline(always)]
pub(crate) fn memoize<T>(
    _name: &str,
    _arguments: impl std::hash::Hash,
    compute: impl FnOnce() -> T,
) -> T {
    compute()
}

#[cfg(feature = "memoize")]
pub use cache::enable_memoization;
#[cfg(feature = "memoize")]
pub(crate) use cache::memoize;

#[cfg(feature = "memoize")]
mod cache {
    use std::any::Any;
    use std::cell::RefCell;
    use std::collections::HashMap;
    use std::hash::Hash as _;

    use crate::{Hash, Hasher};

    const MAX_RESULTS: usize = 100_000;

    thread_local!(static RESULTS: RefCell<Option<HashMap<Hash, Box<dyn Any>>>> = const { RefCell::new(None) });

    /// Shares results between the calls on this thread from now on.
    pub fn enable_memoization() {
        RESULTS.set(Some(HashMap::new()));
    }

    struct KeyHasher(Hasher);

    impl std::hash::Hasher for KeyHasher {
        fn write(&mut self, bytes: &[u8]) {
            self.0.update(bytes);
        }

        fn finish(&self) -> u64 {
            unreachable!("the key is the whole digest")
        }
    }

    /// `name` and `arguments` must determine the result of `compute`.
    pub(crate) fn memoize<T: Clone + 'static>(
        name: &str,
        arguments: impl std::hash::Hash,
        compute: impl FnOnce() -> T,
    ) -> T {
        let mut hasher = KeyHasher(Hasher::default());
        (name, arguments).hash(&mut hasher);
        let key = hasher.0.finish();
        let known =
            RESULTS.with_borrow(|results| results.as_ref()?.get(&key)?.downcast_ref().cloned());
        // A known result counts as the work that computed it, so the counts do not depend on the cache.
        let known = known.map(|(result, work)| {
            crate::work::record_work(work);
            result
        });
        known.unwrap_or_else(|| {
            let (result, work) = crate::measure_verification_work(compute);
            RESULTS.with_borrow_mut(|results| {
                if let Some(results) = results {
                    if results.len() == MAX_RESULTS {
                        results.clear();
                    }
                    results.insert(key, Box::new((result.clone(), work)));
                }
            });
            result
        })
    }
}
