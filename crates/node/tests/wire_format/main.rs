//! The messages of each protocol version that this program speaks keep their encodings.
//!
//! A fixture's line has a format, the hex of a message, and the names of its variants and fields in
//! their order, which show a swap that a round trip would not. With `WRITE_WIRE_FIXTURES=1`, the test
//! rewrites the names after a renaming, and generates the file of a version that has none. It never
//! changes the bytes of an existing file. The crates `network` and `relay` have their own fixtures.
#![allow(clippy::unwrap_used)]

mod generator;

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_remote_signer::protocol::{Request, Response};
use handoff_types::{ProtocolVersion, VersionRange, decode, encode};

trait Format: BorshSerialize + BorshDeserialize {
    const NAME: &str;

    fn describe(&self) -> String;
}

macro_rules! define_formats {
    ($($type:ty = $name:literal),*) => {$(
        impl Format for $type {
            const NAME: &str = $name;

            fn describe(&self) -> String {
                format!("{self:?}")
            }
        }
    )*};
}

define_formats!(
    handoff_engine::Message = "consensus",
    handoff_dkg::Envelope = "keys",
    handoff_sync::Message = "sync",
    Request = "signer_request"
);

impl Format for Response {
    const NAME: &str = "signer_response";

    /// A response may hold a secret, so it has no `Debug`.
    fn describe(&self) -> String {
        match self {
            Self::Status(status) => format!("Status({status:?})"),
            Self::IdentityKeys(keys) => {
                format!("IdentityKeys({:?})", keys.first().map(|first| &first.keys))
            }
            Self::Signature(_) => "Signature".into(),
            Self::PartialSignature(_) => "PartialSignature".into(),
            Self::TranscriptLoaded => "TranscriptLoaded".into(),
            Self::MissingTranscript(_) => "MissingTranscript".into(),
            Self::Locked(lock) => format!("Locked({lock:?})"),
            Self::Refused(_) => "Refused".into(),
            Self::Seals(seals) => format!("Seals({seals:?})"),
            Self::Lease(lease) => format!("Lease({lease:?})"),
            Self::Standby => "Standby".into(),
            Self::LeasePostponed => "LeasePostponed".into(),
            Self::Nodes(nodes) => format!("Nodes({nodes:?})"),
            Self::SignedVotes(votes) => format!("SignedVotes({votes:?})"),
            Self::CoveredKeys(keys) => format!("CoveredKeys({keys:?})"),
        }
    }
}

/// Lists the first occurrence of each name of a type, a variant or a field in `description`,
/// outside its strings.
fn list_names(description: &str) -> Vec<String> {
    let unescaped = description.replace(r"\\", "").replace("\\\"", "");
    let description: String = unescaped.split('"').step_by(2).collect();
    let mut names = Vec::<String>::new();
    for word in description
        .split(|character: char| !character.is_alphanumeric() && !"_:".contains(character))
    {
        let is_name = word.starts_with(char::is_uppercase) || word.ends_with(':');
        if is_name && !["Some", "None"].contains(&word) && !names.iter().any(|name| name == word) {
            names.push(word.into());
        }
    }
    names
}

#[track_caller]
fn build_line<T: Format>(bytes: &[u8]) -> String {
    let (name, text) = (T::NAME, hex::encode(bytes));
    let value: T = decode(bytes).unwrap_or_else(|error| panic!("{name} {text}: {error}"));
    assert_eq!(hex::encode(encode(&value)), text, "a {name} message has another encoding");
    format!("{name} {text} {}", list_names(&value.describe()).join(" "))
}

/// Returns the lines of one format as this program would write them.
fn build_lines<T: Format>(stored_text: Option<&str>) -> Vec<String> {
    let parse_line = |line: &str| {
        let text = line.strip_prefix(T::NAME)?.strip_prefix(' ')?.split(' ').next()?;
        Some(hex::decode(text).unwrap())
    };
    let samples = stored_text.map_or_else(generator::generate_samples::<T>, |text| {
        text.lines().filter_map(parse_line).collect()
    });
    assert!(!samples.is_empty(), "the fixtures have no {} message", T::NAME);
    samples.iter().map(|bytes| build_line::<T>(bytes)).collect()
}

fn check_version(version: ProtocolVersion, is_writing: bool) {
    let path = PathBuf::from(format!(
        "{}/tests/wire_format/version_{version}.txt",
        env!("CARGO_MANIFEST_DIR")
    ));
    let stored_text = std::fs::read_to_string(&path).ok();
    let is_unreleased = version == ProtocolVersion::NEWEST;
    if stored_text.is_none() && !(is_writing && version == ProtocolVersion::NEWEST) {
        return assert!(is_unreleased, "{} is missing", path.display());
    }
    let text = stored_text.as_deref();
    let lines = [
        build_lines::<handoff_engine::Message>(text),
        build_lines::<handoff_dkg::Envelope>(text),
        build_lines::<handoff_sync::Message>(text),
        build_lines::<Request>(text),
        build_lines::<Response>(text),
    ]
    .concat();
    if is_writing {
        return std::fs::write(&path, lines.join("\n") + "\n").unwrap();
    }
    for (actual, expected) in lines.iter().zip(text.unwrap().lines()) {
        assert_eq!(
            actual, expected,
            "a variant or a field of version {version} has moved or is renamed"
        );
    }
}

#[test]
fn each_supported_version_keeps_its_encodings() {
    let VersionRange { oldest, newest } = VersionRange::SUPPORTED;
    for number in oldest.0..=newest.0 {
        check_version(ProtocolVersion(number), std::env::var_os("WRITE_WIRE_FIXTURES").is_some());
    }
}
