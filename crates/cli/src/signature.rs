//! `handoff signature`: the two steps around an external Ed25519 signer. Neither uses the network.
//!
//! An unsigned file holds no message. Both steps compute it from the fields that they print, so a
//! file cannot show one transaction and have another signed.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use handoff_client::get_unix_time_ms;
use handoff_crypto::Signature;
use handoff_node::files::{self, FileError, WriteMode};
use handoff_types::{ChainId, Hash, SigningDomain, TransactionBody};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::output::{Output, print_progress};

/// The limit exceeds the hex of a signature with a line ending.
const MAX_SIGNATURE_FILE_BYTES: u64 = 1024;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnsignedFile {
    pub chain_name: String,
    /// With it, the signature is bound to this genesis.
    pub genesis_hash: Option<Hash>,
    pub body: TransactionBody,
}

impl UnsignedFile {
    fn read(path: &Path) -> Result<Self, FileError> {
        let file: Self = files::read_json_object(path)?;
        file.body.check_form().map_err(|error| FileError::new(path, error))?;
        Ok(file)
    }

    fn get_domain(&self) -> SigningDomain {
        let chain_id = ChainId::from_name(&self.chain_name);
        SigningDomain { chain_id, genesis_hash: self.genesis_hash }
    }

    /// Returns the result of a command that has written `path` for this transaction.
    pub fn describe_transaction(&self, path: &Path) -> Value {
        let domain = self.get_domain();
        json!({
            "id": self.body.compute_id(&domain.chain_id),
            "chain_name": self.chain_name,
            "genesis_hash": self.genesis_hash,
            "body": self.body,
            "message": self.body.compute_signing_message(domain),
            "file": path,
        })
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show an unsigned transaction, and write the 32 bytes that its sender signs with plain Ed25519
    Prepare {
        /// The file that a command wrote with --external-key and --output
        #[arg(value_name = "UNSIGNED_FILE")]
        file: PathBuf,
        /// The file to create for those bytes
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Verify the signature of those bytes, and write the transaction for `handoff submit`
    Attach {
        #[arg(value_name = "UNSIGNED_FILE")]
        file: PathBuf,
        /// The signer's output: 64 bytes, or 128 hex digits
        #[arg(long, value_name = "FILE")]
        signature: PathBuf,
        /// The file to create for the signed transaction
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

fn read_signature(path: &Path) -> Result<Signature, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_SIGNATURE_FILE_BYTES).read_to_end(&mut bytes))
        .map_err(|error| FileError::new(path, error))?;
    let parse_hex = || str::from_utf8(&bytes).ok()?.trim().parse().ok();
    (bytes[..].try_into().ok().map(Signature).or_else(parse_hex)).ok_or_else(|| {
        FileError::new(path, "it is no Ed25519 signature, expected 64 bytes or 128 hex digits")
    })
}

impl Command {
    pub fn run_command(self, output: &Output) -> Result<()> {
        let (Self::Prepare { file, output: output_path }
        | Self::Attach { file, output: output_path, .. }) = &self;
        let unsigned = UnsignedFile::read(file)?;
        let (body, domain) = (&unsigned.body, unsigned.get_domain());
        let message = body.compute_signing_message(domain);
        if let Self::Attach { signature: path, .. } = &self {
            let describe_mismatch = |_| {
                let cause = format!(
                    "it is not the plain Ed25519 signature of message {message} by key {}, so \
                     nothing was written",
                    body.sender
                );
                FileError::new(path, cause)
            };
            let result = body.clone().attach_signature(domain, read_signature(path)?);
            let transaction = result.map_err(describe_mismatch)?;
            files::write_json(output_path, &transaction, WriteMode::CreateNew)?;
        } else {
            files::write_public_file(output_path, |writer| writer.write_all(&message.0))?;
        }
        if body.expires_at_ms <= get_unix_time_ms() {
            print_progress(
                "warning: by this machine's clock, the transaction has expired; create another \
                 with a later --expires-at-ms",
            );
        }
        output.print_result(&unsigned.describe_transaction(output_path))
    }
}
