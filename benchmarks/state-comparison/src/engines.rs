//! The embedded key-value engines, behind one interface.

use std::path::Path;

use anyhow::{Context, Result};
use heed::types::Bytes;

pub type Entry = (Vec<u8>, Vec<u8>);

pub trait Engine: Sized {
    fn open_directory(directory: &Path) -> Result<Self>;

    /// `entries` are sorted, and their keys are above all existing ones.
    fn load_entries(&self, entries: impl Iterator<Item = Entry>) -> Result<()>;

    fn read_value(&self, key: &[u8]) -> Result<Vec<u8>>;

    /// Writes one atomic, durable batch.
    fn write_entries(&self, entries: Vec<Entry>) -> Result<()>;
}

pub struct Lmdb {
    environment: heed::Env,
    database: heed::Database<Bytes, Bytes>,
}

impl Lmdb {
    fn put_entries(
        &self,
        entries: impl Iterator<Item = Entry>,
        flags: heed::PutFlags,
    ) -> Result<()> {
        let mut transaction = self.environment.write_txn()?;
        for (key, value) in entries {
            self.database.put_with_flags(&mut transaction, flags, &key, &value)?;
        }
        Ok(transaction.commit()?)
    }
}

impl Engine for Lmdb {
    fn open_directory(directory: &Path) -> Result<Self> {
        let mut options = heed::EnvOpenOptions::new();
        // SAFETY: Only this process opens the temporary directory, and the flag only affects read-ahead.
        let environment = unsafe {
            options.map_size(1 << 40).flags(heed::EnvFlags::NO_READ_AHEAD).open(directory)?
        };
        let mut transaction = environment.write_txn()?;
        let database = environment.create_database(&mut transaction, None)?;
        transaction.commit()?;
        Ok(Self { environment, database })
    }

    fn load_entries(&self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        self.put_entries(entries, heed::PutFlags::APPEND)
    }

    fn read_value(&self, key: &[u8]) -> Result<Vec<u8>> {
        let transaction = self.environment.read_txn()?;
        Ok(self.database.get(&transaction, key)?.context("the key is absent")?.to_vec())
    }

    fn write_entries(&self, entries: Vec<Entry>) -> Result<()> {
        self.put_entries(entries.into_iter(), heed::PutFlags::empty())
    }
}

pub struct Fjall {
    keyspace: fjall::Keyspace,
    database: fjall::Database,
}

impl Engine for Fjall {
    fn open_directory(directory: &Path) -> Result<Self> {
        let database = fjall::Database::builder(directory).cache_size(1 << 30).open()?;
        let keyspace = database.keyspace("state", fjall::KeyspaceCreateOptions::default)?;
        Ok(Self { keyspace, database })
    }

    fn load_entries(&self, mut entries: impl Iterator<Item = Entry>) -> Result<()> {
        let mut ingestion = self.keyspace.start_ingestion()?;
        entries.try_for_each(|(key, value)| ingestion.write(key, value))?;
        Ok(ingestion.finish()?)
    }

    fn read_value(&self, key: &[u8]) -> Result<Vec<u8>> {
        Ok(self.keyspace.get(key)?.context("the key is absent")?.to_vec())
    }

    fn write_entries(&self, entries: Vec<Entry>) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(fjall::PersistMode::SyncData));
        entries.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        Ok(batch.commit()?)
    }
}
