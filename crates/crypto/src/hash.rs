//! SHA-256, the only general-purpose hash function in the protocol.

use sha2::{Digest, Sha256};

crate::define_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);

/// Incremental SHA-256. As an `io::Write` it hashes an encoding without allocating it.
#[derive(Clone, Default)]
pub struct Hasher(Sha256);

impl Hasher {
    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    #[inline]
    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl std::io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Hashes the concatenation of `parts`. The caller keeps the concatenation unambiguous.
#[inline]
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Hasher::default();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finish()
}
