//! Reading and writing all entries of a subtree in bounded memory, although they can have 4 GiB.
//!
//! A scan verifies them once, and keeps an object that is small enough for one request. The upload of a
//! larger one reads its source again, since the header precedes the entries.

use std::ops::Range;

use bytes::Bytes;
use handoff_storage::ReadError;
use handoff_types::{Hash, LogEntry, Position};
use object_store::ObjectMeta;

use crate::bucket::Bucket;
use crate::catalog::{NodeId, get_subtree_positions};
use crate::error::Result;
use crate::subtree::{
    GROUP_COUNT, GROUP_LENGTH, HEADER_BYTES, HeaderBuilder, MAX_WHOLE_BYTES, SubtreeHeader,
    verify_group, verify_object,
};
use crate::{StoreError, StoredLog, names};

/// The groups of a large object are downloaded in batches of this size.
const BATCH_BYTES: usize = 8 << 20;
/// The history's lock is released after each read of this many entries.
const LOCAL_BATCH_LENGTH: usize = 1024;

/// A verified subtree, and where its entries can be read again.
pub(crate) struct Subtree<'a> {
    index: u64,
    root: Hash,
    header: SubtreeHeader,
    content: Content<'a>,
}

enum Content<'a> {
    Whole(Bytes),
    InHistory,
    InStore(&'a Bucket),
}

impl Subtree<'_> {
    pub fn get_object_bytes(&self) -> usize {
        self.header.get_byte_range(0..GROUP_COUNT).end
    }
}

impl Bucket {
    /// Verifies the header of a large object against `root` and the object's size.
    pub(crate) fn read_large_header(
        &self,
        name: &str,
        root: Hash,
        metadata: &ObjectMeta,
    ) -> Result<SubtreeHeader> {
        SubtreeHeader::verify(self.read_range(name, 0..HEADER_BYTES)?, root)
            .filter(|header| header.get_byte_range(0..GROUP_COUNT).end as u64 == metadata.size)
            .ok_or_else(|| self.report_alteration(name))
    }

    /// Passes the verified entries and the bytes of each batch of groups to `visit_batch`.
    pub(crate) fn visit_batches(
        &self,
        name: &str,
        header: &SubtreeHeader,
        mut visit_batch: impl FnMut(Vec<LogEntry>, Bytes) -> Result<()>,
    ) -> Result<()> {
        let mut first_group = 0;
        while first_group < GROUP_COUNT {
            let groups = header.limit_groups(first_group..GROUP_COUNT, BATCH_BYTES);
            let (bytes, mut entries) =
                (self.read_batch(name, header.get_byte_range(groups.clone()))?, Vec::new());
            first_group = groups.end;
            for (group_bytes, root) in header.split_groups(groups, &bytes) {
                entries.extend(
                    verify_group(group_bytes, root).ok_or_else(|| self.report_alteration(name))?,
                );
            }
            visit_batch(entries, bytes)?;
        }
        Ok(())
    }

    /// Downloads a subtree, and passes its entries to `visit_entries` in their order.
    pub(crate) fn scan_subtree(
        &self,
        index: u64,
        root: Hash,
        mut visit_entries: impl FnMut(&[LogEntry]),
    ) -> Result<(Subtree<'_>, ObjectMeta)> {
        let name = names::format_subtree(index, root);
        let (bytes, metadata) = self.read_small_object(&name, MAX_WHOLE_BYTES)?;
        let (header, content) = match bytes {
            Some(bytes) => {
                let header = verify_object(&bytes, root, visit_entries);
                (header.ok_or_else(|| self.report_alteration(&name))?, Content::Whole(bytes))
            }
            None => {
                let header = self.read_large_header(&name, root, &metadata)?;
                self.visit_batches(&name, &header, |entries, _| {
                    visit_entries(&entries);
                    Ok(())
                })?;
                (header, Content::InStore(self))
            }
        };
        Ok((Subtree { index, root, header, content }, metadata))
    }

    /// Folds the entries of a subtree that the store would still serve after a power loss. Only this
    /// read makes a subtree count as a verified copy.
    pub(crate) fn scan_durable_subtree<T: Default>(
        &self,
        index: u64,
        root: Hash,
        fold: impl Fn(&mut T, &[LogEntry]),
    ) -> Result<(T, ObjectMeta)> {
        let name = names::format_subtree(index, root);
        self.read_or_diagnose(&name, || {
            self.sync_object(&name)?;
            let mut output = T::default();
            let (_, metadata) =
                self.scan_subtree(index, root, |entries| fold(&mut output, entries))?;
            // Another node may have replaced the file since the first sync.
            self.sync_object(&name).map(|()| (output, metadata))
        })
    }
}

impl StoredLog {
    /// Passes the entries to `visit_groups` in whole groups. Returns `false` if the history lacks one.
    fn visit_local_groups(
        &self,
        index: u64,
        mut visit_groups: impl FnMut(&[LogEntry]) -> Result<()>,
    ) -> Result<bool> {
        let Range { mut start, end } = get_subtree_positions(index);
        let mut entries = Vec::new();
        while start < end {
            match self
                .history
                .read_entry_page(Position(start), LOCAL_BATCH_LENGTH.min((end - start) as usize))
            {
                Ok(page) if !page.is_empty() => {
                    start += page.len() as u64;
                    entries.extend(page);
                }
                Err(error @ ReadError::Storage(_)) => return Err(error.into()),
                _ => return Ok(false),
            }
            let whole_count = entries.len() - entries.len() % GROUP_LENGTH;
            visit_groups(&entries[..whole_count])?;
            entries.drain(..whole_count);
        }
        Ok(true)
    }

    /// Is like [`Bucket::scan_subtree`], but the visited entries are verified only if it returns a
    /// subtree. It returns `None` if the history lacks an entry.
    pub(crate) fn scan_local_subtree(
        &self,
        index: u64,
        root: Hash,
        mut visit_entries: impl FnMut(&[LogEntry]),
    ) -> Result<Option<Subtree<'static>>> {
        let (mut builder, mut bytes, mut is_whole) =
            (HeaderBuilder::default(), vec![0; HEADER_BYTES], true);
        let is_complete = self.visit_local_groups(index, |entries| {
            builder.encode_groups(entries, &mut bytes);
            is_whole &= bytes.len() <= MAX_WHOLE_BYTES;
            if !is_whole {
                bytes.clear();
            }
            visit_entries(entries);
            Ok(())
        })?;
        if !is_complete {
            return Ok(None);
        }
        let header = builder.finish(root).ok_or_else(|| report_changed_history(index, root))?;
        let mut content = Content::InHistory;
        if is_whole {
            bytes[..HEADER_BYTES].copy_from_slice(header.get_bytes());
            content = Content::Whole(bytes.into());
        }
        Ok(Some(Subtree { index, root, header, content }))
    }

    /// Folds the entries of a subtree from the history, or else from any store.
    pub(crate) fn fold_subtree<T: Default>(
        &self,
        index: u64,
        root: Hash,
        fold: impl Fn(&mut T, &[LogEntry]),
    ) -> Result<T> {
        let mut output = T::default();
        if self.scan_local_subtree(index, root, |entries| fold(&mut output, entries))?.is_some() {
            return Ok(output);
        }
        self.read_any_store(NodeId::from_subtree(index), |bucket| {
            let mut output = T::default();
            bucket.scan_subtree(index, root, |entries| fold(&mut output, entries))?;
            Ok(output)
        })
    }

    /// Creates or replaces the object of `subtree` atomically.
    pub(crate) fn write_subtree(&self, bucket: &Bucket, subtree: Subtree) -> Result<()> {
        let Subtree { index, root, header, content } = subtree;
        let name = names::format_subtree(index, root);
        match content {
            Content::Whole(bytes) => bucket.write_object(&name, bytes),
            Content::InStore(source) => bucket.write_large_object(&name, |write_bytes| {
                write_bytes(header.get_bytes().clone())?;
                source.visit_batches(&name, &header, |_, bytes| write_bytes(bytes))
            }),
            Content::InHistory => bucket.write_large_object(&name, |write_bytes| {
                write_bytes(header.get_bytes().clone())?;
                let mut builder = HeaderBuilder::default();
                self.visit_local_groups(index, |entries| {
                    let mut bytes = Vec::new();
                    builder.encode_groups(entries, &mut bytes);
                    write_bytes(bytes.into())
                })?;
                builder.finish(root).map(drop).ok_or_else(|| report_changed_history(index, root))
            }),
        }
    }
}

fn report_changed_history(index: u64, root: Hash) -> StoreError {
    let position = get_subtree_positions(index).start;
    StoreError::Unpublishable { position, cause: format!("they do not hash to {root}") }
}
