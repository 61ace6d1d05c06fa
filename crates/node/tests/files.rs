//! The files of a node, as people save them.
#![cfg(test)]

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use handoff_node::files::{
    Config, FileError, KeyFile, OwnerKeyFile, Seed, WriteMode, visit_proposed_balances,
    write_balances,
};
use handoff_types::{Amount, PublicKey};
use tempfile::TempDir;

fn create_file(content: impl AsRef<[u8]>) -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("input");
    fs::write(&path, content).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    (directory, path)
}

#[track_caller]
fn assert_error<T>(result: Result<T, FileError>, expected_parts: &[&str]) {
    let message = result.err().expect("the file is invalid").to_string();
    for part in expected_parts.iter().chain(&["input: "]) {
        assert!(message.contains(part), "expected {part:?} in {message:?}");
    }
}

#[test]
fn config_accepts_bom_and_crlf_and_resolves_paths_against_its_directory() {
    let (directory, path) =
        create_file("\u{feff}seeds = [\"a.example:1\"]\r\nkey_file = \"/k\"\r\n");
    let config = Config::read(&path).unwrap();
    assert_eq!(config.seeds, ["a.example:1"]);
    assert_eq!(config.key_file, PathBuf::from("/k"));
    assert_eq!(config.data_directory, directory.path().join("data"));
    config.write(&path, WriteMode::Replace).unwrap();
    assert_eq!(Config::read(&path).unwrap(), config);
}

#[test]
fn config_errors_name_the_cause() {
    let cases: [(&[u8], &[&str]); 7] = [
        (b"data_directory = \"\"", &["a path is empty"]),
        (b"\n[limits]\nmax_observer = 1", &["line 3", "unknown field `max_observer`"]),
        (b"seeds = [\"http://a:1\"]", &["http://a:1", "host:port"]),
        (b"format_version = 2", &["format_version is 2"]),
        (b"key_file = \"data/node.key\"", &["inside data_directory"]),
        (b"api_address = \"0.0.0.0:7400\"", &["both 0.0.0.0:7400"]),
        (b"\xff\xfes\0", &["UTF-8"]),
    ];
    for (content, expected_parts) in cases {
        assert_error(Config::read(&create_file(content).1), expected_parts);
    }
}

fn read_balances(path: &Path) -> Result<Vec<(PublicKey, Amount)>, FileError> {
    Ok(handoff_node::files::read_balances(path)?.iter_rows().collect())
}

fn read_proposed_balances(path: &Path) -> Result<Vec<(PublicKey, Amount)>, FileError> {
    let mut rows = Vec::new();
    visit_proposed_balances(path, |row| rows.push(*row)).map(|()| rows)
}

#[test]
fn a_balances_file_of_many_blocks_keeps_its_order_and_its_line_numbers() {
    let rows: Vec<_> =
        (0..250_000).map(|index| (PublicKey([index as u8; 32]), Amount(index))).collect();
    let (_directory, path) = create_file("");
    let path = path.with_file_name("large.csv");
    write_balances(&path, &rows).unwrap();
    assert!(read_balances(&path).unwrap() == rows);
    let text = std::fs::read_to_string(&path).unwrap().replace(",200000\n", ",x\n");
    assert_error(read_balances(&create_file(text).1).map(drop), &["line 200002:"]);
}

#[test]
fn balances_accept_a_spreadsheet_export() {
    let (first, second) = ("AB".repeat(32), "cd".repeat(32));
    let text = format!("\u{feff}Account,Balance\r\n\"{first}\", 7,\r\n,\r\n{second};0");
    let expected = [(PublicKey([0xab; 32]), Amount(7)), (PublicKey([0xcd; 32]), Amount(0))];
    let (directory, path) = create_file(text);
    assert_eq!(read_balances(&path).unwrap(), expected);
    let copy = directory.path().join("copy");
    write_balances(&copy, expected).unwrap();
    assert_eq!(read_balances(&copy).unwrap(), expected);
}

#[test]
fn balances_reject_ambiguous_numbers_and_name_the_line() {
    for line_ending in ["\n", "\r\n"] {
        for balance in ["1,000", "1.000", "1e3", "-1", ""] {
            let rows = ["account,balance", "", &format!("{},{balance}", "ab".repeat(32)), ""];
            assert_error(read_balances(&create_file(rows.join(line_ending)).1), &["line 3"]);
        }
    }
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let (_directory, path) = create_file("");
    let keys = KeyFile { seeds: vec![Seed::from_bytes([1; 32]), Seed::from_bytes([2; 32])] };
    assert_error(keys.write(&path, WriteMode::CreateNew), &["already exists"]);
    keys.write(&path, WriteMode::Replace).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(
        KeyFile::read(&path).unwrap().seeds[1].derive_online_keys().public,
        keys.seeds[1].derive_online_keys().public
    );
    assert_error(OwnerKeyFile::read(&path), &["kind owner, found node"]);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert_error(KeyFile::read(&path), &["mode 644", "chmod 600"]);
}

#[test]
fn a_group_may_read_a_key_file_only_if_root_owns_it() {
    let (_directory, path) = create_file("");
    KeyFile { seeds: vec![Seed::generate()] }.write(&path, WriteMode::Replace).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
    assert_error(KeyFile::read(&path), &["mode 660"]);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
    if path.metadata().unwrap().uid() == 0 {
        KeyFile::read(&path).unwrap();
        chown(&path, Some(54_321), None).unwrap();
    }
    assert_error(KeyFile::read(&path), &["mode 440"]);
}

#[test]
fn key_file_errors_omit_the_seed() {
    let seed = "ab".repeat(32);
    let text = format!(r#"{{"format_version": 1, "kind": "node", "seeds": "{seed}"}}"#);
    let message = KeyFile::read(&create_file(text).1).err().unwrap().to_string();
    assert!(message.contains("line 1") && !message.contains("abab"), "{message}");
}

#[test]
fn a_balances_file_that_release_0_3_0_hashed_keeps_its_rows() {
    let text = format!("#N/A,500000\n#note,with a comma\n{},7\n", "ab".repeat(32));
    let (_directory, path) = create_file(text);
    assert_eq!(read_balances(&path).unwrap(), [(PublicKey([0xab; 32]), Amount(7))]);
    assert_error(read_proposed_balances(&path), &["line 1", "#N/A"]);
    assert_eq!(read_balances(&create_file("").1).unwrap(), []);
}

#[test]
fn a_generated_key_is_marked_until_it_leaves_the_key_file() {
    use handoff_node::files::{
        initialize_data_directory, record_generated_key, retain_generated_keys,
    };

    let (directory, mut file) =
        (TempDir::new().unwrap(), KeyFile { seeds: vec![Seed::generate()] });
    initialize_data_directory(directory.path()).unwrap();
    let old_keyring = file.derive_keyring();
    file.seeds.push(Seed::generate());
    let keyring = file.derive_keyring();
    let identity = keyring.iter_identities().last().unwrap();
    record_generated_key(directory.path(), identity).unwrap();
    let temporary_path = directory.path().join("generated_keys/.tmp123456");
    std::fs::write(&temporary_path, "").unwrap();
    for (keyring, expected) in
        [(&keyring, vec![identity]), (&old_keyring, vec![]), (&keyring, vec![])]
    {
        assert_eq!(retain_generated_keys(directory.path(), keyring).unwrap(), expected);
    }
    assert!(temporary_path.exists(), "the file of a concurrent `keys add` was removed");
}

#[test]
fn key_file_errors_omit_a_seed_whose_digits_are_grouped() {
    let seed = ["abababab"; 8].join(" ");
    for text in [format!(r#"{{"seeds": "{seed}"}}"#), format!(r#"{{"{seed}": 1}}"#)] {
        let message = KeyFile::read(&create_file(text).1).err().unwrap().to_string();
        assert!(message.contains("line 1") && !message.contains("abab"), "{message}");
    }
}

#[test]
fn a_rewrite_of_a_key_file_removes_only_its_own_temporary_files() {
    let (directory, path) = create_file("");
    let copies = [".input.tmpAbc123", ".other.tmpAbc123"].map(|name| directory.path().join(name));
    copies.iter().for_each(|copy| fs::write(copy, "seed").unwrap());
    KeyFile { seeds: vec![Seed::generate()] }.write(&path, WriteMode::Replace).unwrap();
    assert_eq!(copies.map(|copy| copy.exists()), [false, true]);
}
