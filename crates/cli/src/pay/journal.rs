//! The journal of `handoff pay`. Each line is a CRC-32 in hex, a space and a JSON value.
//!
//! The first line has the [`Plan`]. It is written atomically, and is durable before any transaction is
//! signed. Each later line has a [`Record`] and the cursor that it continues, and saves reading the
//! log again. So the records from a torn, damaged or missing line on are discarded, except for their
//! latest expiry.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use handoff_client::api::{Commit, Cursor};
use handoff_node::files::{FileError, get_directory};
use handoff_types::Amount;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use crate::state_file::lock_file;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    format_version: u32,
    /// No entry of the plan precedes it.
    start: Cursor,
    plan: Plan,
}

/// The log entry of a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowEntry {
    pub commit: Commit,
    pub fee: Option<Amount>,
}

/// Moves the cursor. Entries at or after its position are discarded, since a recovery has replaced them.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub cursor: Cursor,
    /// Each has the index of its row.
    pub entries: Vec<(usize, RowEntry)>,
    /// The expiry with which this run is about to sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_expiry_ms: Option<u64>,
}

impl Record {
    /// A journal of release 0.6.0 has the expiries only in the ids of its entries.
    fn find_latest_expiry_ms(&self) -> u64 {
        let expiries_ms = self.entries.iter().map(|(_, entry)| entry.commit.id.get_expiry_ms());
        expiries_ms.chain(self.signed_expiry_ms).max().unwrap_or(0)
    }
}

fn encode_line(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(value).expect("a journal has only string keys");
    [format!("{:08x} ", crc32fast::hash(&json)).as_bytes(), &json, b"\n"].concat()
}

fn decode_line<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, json) = line.strip_suffix(b"\n")?.split_at_checked("00000000 ".len())?;
    let is_intact = checksum == format!("{:08x} ", crc32fast::hash(json)).as_bytes();
    is_intact.then(|| serde_json::from_slice(json).ok())?
}

/// An open journal, which no other process can open.
pub struct Journal {
    path: PathBuf,
    file: File,
    pub plan: Arc<Plan>,
    /// No entry of the plan precedes this cursor.
    pub start: Cursor,
    cursor: Cursor,
    /// For each row, its entry below `cursor`.
    entries: Vec<Option<RowEntry>>,
    /// The latest expiry that any run has signed with. A recovery does not lower it.
    signed_expiry_ms: u64,
}

impl Journal {
    /// Creates the file unless it exists, since another process may just have created it.
    pub fn create_file(path: &Path, plan: Plan, start: Cursor) -> Result<(), FileError> {
        let write = || -> io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(get_directory(path))?;
            file.write_all(&encode_line(&Header { format_version: FORMAT_VERSION, start, plan }))?;
            file.as_file().sync_all()?;
            Ok(file.persist_noclobber(path).map(drop)?)
        };
        match write() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result.map_err(|error| FileError::from_write_error(path, error)),
        }
    }

    /// Waits until no other process has the journal open.
    pub fn open_file(path: &Path) -> Result<Self, FileError> {
        let describe_error = |error| FileError::from_write_error(path, error);
        let mut file =
            File::options().read(true).append(true).open(path).map_err(describe_error)?;
        lock_file(&file, path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).map_err(describe_error)?;
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n');
        let first_line = lines.next().unwrap_or_default();
        let Some(Header { format_version: FORMAT_VERSION, start, plan }) = decode_line(first_line)
        else {
            let cause = format!(
                "is not a payment journal of format_version {FORMAT_VERSION}, or its first line is \
                 damaged. Restore any copy of it. Only for a file of which no row was paid, name a \
                 journal that does not exist"
            );
            return Err(FileError::new(path, cause));
        };
        let entries = vec![None; plan.payments.len()];
        let mut journal = Self {
            path: path.into(),
            file,
            plan: Arc::new(plan),
            start,
            cursor: start,
            entries,
            signed_expiry_ms: 0,
        };
        let mut valid_length = first_line.len();
        for line in lines {
            let is_applicable = |(previous_cursor, record): &(Cursor, Record)| {
                *previous_cursor == journal.cursor
                    && record.entries.iter().all(|(index, _)| *index < journal.entries.len())
            };
            let Some((_, record)) = decode_line(line).filter(is_applicable) else { break };
            journal.apply_record(&record);
            valid_length += line.len();
        }
        let discarded_lines = bytes[valid_length..].split_inclusive(|byte| *byte == b'\n');
        let discarded_expiry_ms = (discarded_lines.filter_map(decode_line::<(Cursor, Record)>))
            .fold(0, |expiry_ms, (_, record)| record.find_latest_expiry_ms().max(expiry_ms));
        journal.file.set_len(valid_length as u64).map_err(describe_error)?;
        journal.record_expiry(discarded_expiry_ms)?;
        // The process that created the file may have been killed before its name was durable.
        File::open(get_directory(path)).and_then(|file| file.sync_all()).map_err(describe_error)?;
        Ok(journal)
    }

    pub fn get_cursor(&self) -> Cursor {
        self.cursor
    }

    pub fn get_entries(&self) -> &[Option<RowEntry>] {
        &self.entries
    }

    pub fn count_entries(&self) -> usize {
        self.entries.iter().flatten().count()
    }

    pub fn get_signed_expiry_ms(&self) -> u64 {
        self.signed_expiry_ms
    }

    /// Makes `expiry_ms` durable, which must precede the first signature with it.
    pub fn record_expiry(&mut self, expiry_ms: u64) -> Result<(), FileError> {
        if expiry_ms <= self.signed_expiry_ms {
            return Ok(());
        }
        let (cursor, signed_expiry_ms) = (self.cursor, Some(expiry_ms));
        self.append_record(&Record { cursor, entries: Vec::new(), signed_expiry_ms })?;
        self.sync_records()
    }

    fn apply_record(&mut self, record @ Record { cursor, entries, .. }: &Record) {
        self.signed_expiry_ms = self.signed_expiry_ms.max(record.find_latest_expiry_ms());
        if cursor.position < self.cursor.position {
            for entry in &mut self.entries {
                entry.take_if(|entry| entry.commit.position >= cursor.position);
            }
        }
        self.cursor = *cursor;
        for (row_index, entry) in entries {
            self.entries[*row_index] = Some(entry.clone());
        }
    }

    pub fn append_record(&mut self, record: &Record) -> Result<(), FileError> {
        if record.cursor == self.cursor && record.signed_expiry_ms.is_none() {
            return Ok(());
        }
        let result = self.file.write_all(&encode_line(&(self.cursor, record)));
        self.apply_record(record);
        result.map_err(|error| FileError::from_write_error(&self.path, error))
    }

    /// Makes the records durable, so that a later run does not need entries that nodes may have pruned.
    pub fn sync_records(&self) -> Result<(), FileError> {
        self.file.sync_data().map_err(|error| FileError::from_write_error(&self.path, error))
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Epoch, Outcome, Position, TransactionId};

    use super::*;
    use crate::pay::plan::tests::build_plan;

    fn build_record(position: u64, generation: u64, row_index: Option<usize>) -> Record {
        let commit = Commit::new(
            TransactionId::default(),
            Position(position - 1),
            Epoch(0),
            Outcome::Transferred,
        );
        let entries = row_index.map(|row_index| (row_index, RowEntry { commit, fee: None }));
        let cursor = Cursor { position: Position(position), generation };
        Record { cursor, entries: entries.into_iter().collect(), signed_expiry_ms: None }
    }

    #[test]
    fn the_signed_expiry_outlasts_a_recovery_and_a_damaged_line() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = &directory.path().join("journal");
        Journal::create_file(path, build_plan(), Cursor::default())?;
        let mut journal = Journal::open_file(path)?;
        let mut record = build_record(5, 0, Some(0));
        record.entries[0].1.commit.id.0[5] = 200;
        journal.append_record(&record)?;
        journal.append_record(&build_record(1, 7, None))?;
        assert_eq!((journal.count_entries(), journal.get_signed_expiry_ms()), (0, 200));
        journal.record_expiry(9500)?;
        drop(journal);
        let text = std::fs::read_to_string(path)?;
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines[1] = "damaged\n";
        std::fs::write(path, lines.concat())?;
        for _ in 0..2 {
            assert_eq!(Journal::open_file(path)?.get_signed_expiry_ms(), 9500);
        }
        Ok(())
    }

    /// A later record would move the cursor past the entries of the missing one.
    #[test]
    fn records_after_a_missing_line_are_discarded() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = &directory.path().join("journal");
        Journal::create_file(path, build_plan(), Cursor::default())?;
        let mut journal = Journal::open_file(path)?;
        for (position, row_index) in [(5, 0), (7, 1), (9, 2)] {
            journal.append_record(&build_record(position, 0, Some(row_index)))?;
        }
        drop(journal);
        let text = std::fs::read_to_string(path)?;
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.remove(2);
        std::fs::write(path, lines.concat())?;
        let journal = Journal::open_file(path)?;
        assert_eq!((journal.get_cursor().position, journal.count_entries()), (Position(5), 1));
        Ok(())
    }

    #[test]
    fn a_truncated_or_damaged_journal_yields_an_earlier_state_or_an_error() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = &directory.path().join("journal");
        Journal::create_file(path, build_plan(), Cursor::default())?;
        Journal::create_file(path, build_plan(), Cursor::from(Position(3)))?;
        assert_eq!(Journal::open_file(path)?.get_cursor(), Cursor::default());
        let mut journal = Journal::open_file(path)?;
        let get_state = |journal: &Journal| (journal.cursor.position.0, journal.count_entries());
        let mut states = vec![(path.metadata()?.len() as usize, get_state(&journal))];
        for (position, generation, row_index) in [(5, 0, Some(0)), (9, 0, Some(2)), (8, 7, None)] {
            journal.append_record(&build_record(position, generation, row_index))?;
            states.push((path.metadata()?.len() as usize, get_state(&journal)));
        }
        assert_eq!(get_state(&journal), (8, 1));
        drop(journal);
        let bytes = std::fs::read(path)?;
        let line_ends = states.iter().flat_map(|(length, _)| [length - 1, length - 2]);
        for index in (0..bytes.len()).step_by(97).chain(line_ends) {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            let expected = states.iter().rfind(|(length, _)| *length <= index).copied();
            for content in [&bytes[..index], &damaged] {
                std::fs::write(path, content)?;
                let state = Journal::open_file(path).ok().map(|journal| get_state(&journal));
                let length = path.metadata()?.len() as usize;
                assert_eq!(state.map(|state| (length, state)), expected, "index is {index}");
            }
        }
        Ok(())
    }
}
