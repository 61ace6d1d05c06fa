//! Encodes a stream's page once for all of its subscribers.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::body::Bytes;
use axum::response::Response;
use handoff_api::Cursor;
use handoff_types::{AccountId, Height, Position};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::response::{build_binary_response, build_json_response};
use super::shares::RequestClass;
use super::{Api, Result};

/// The subscribers of a stream meet at the end of the log, so few pages are in demand at once.
const MAX_PAGE_COUNT: usize = 8;

/// Everything that determines a page with at least one entry, except its generation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageKey {
    Log { from: Position, limit: usize },
    BinaryLog { from: Position, limit: usize },
    Receipts { account: Option<AccountId>, first: Position, limit: usize, height: Height },
}

struct CachedPage {
    key: PageKey,
    generation: u64,
    body: Arc<OnceCell<Bytes>>,
}

/// The most recently requested page is the last.
#[derive(Default)]
pub(super) struct PageCache(Mutex<VecDeque<CachedPage>>);

impl PageCache {
    fn get_body(&self, key: PageKey, generation: u64) -> Arc<OnceCell<Bytes>> {
        let pages = &mut *self.0.lock();
        let index = pages.iter().position(|page| (page.key, page.generation) == (key, generation));
        let page = index.and_then(|index| pages.remove(index));
        let body = page.map_or_else(Arc::default, |page| page.body);
        pages.drain(..(pages.len() + 1).saturating_sub(MAX_PAGE_COUNT));
        pages.push_back(CachedPage { key, generation, body: body.clone() });
        body
    }

    pub fn remove_pages(&self) {
        self.0.lock().clear();
    }
}

impl Api {
    /// Responds to `cursor` with the page that `encode_page` returns for a generation.
    pub(super) async fn send_page<F: Future<Output = Result<Bytes>>>(
        &self,
        key: PageKey,
        cursor: Cursor,
        encode_page: impl Fn(u64) -> F,
    ) -> Result<Response> {
        loop {
            let generation = self.check_cursor(cursor)?;
            let body = match RequestClass::get_current() {
                RequestClass::Stream => {
                    let body = self.pages.get_body(key, generation);
                    body.get_or_try_init(|| encode_page(generation)).await?.clone()
                }
                _ => encode_page(generation).await?,
            };
            if self.check_cursor(cursor)? == generation {
                self.memory.check_capacity(body.len())?;
                return Ok(match key {
                    PageKey::BinaryLog { .. } => build_binary_response(body),
                    _ => build_json_response(body),
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_shared_within_its_generation_until_it_is_the_least_recent() {
        let cache = PageCache::default();
        let get_body = |position, generation| {
            cache.get_body(PageKey::Log { from: Position(position), limit: 1 }, generation)
        };
        let (popular_body, other_body) = (get_body(0, 0), get_body(0, 1));
        assert!(!Arc::ptr_eq(&popular_body, &other_body));
        for position in 1..MAX_PAGE_COUNT as u64 {
            assert!(Arc::ptr_eq(&get_body(0, 0), &popular_body));
            get_body(position, 0);
        }
        assert!(!Arc::ptr_eq(&get_body(0, 1), &other_body));
        assert_eq!(cache.0.lock().len(), MAX_PAGE_COUNT);
    }
}
