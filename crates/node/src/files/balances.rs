//! `balances.csv`: the opening balances, one `account,balance` row each, after an optional header.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use handoff_api::parse_account;
use handoff_types::{AccountId, Amount};

use super::{FileError, Visibility, WriteMode, write_file};

const HEADER: &str = "account,balance";

pub(super) const SEPARATORS: [char; 3] = [',', ';', '\t'];

type Row = (AccountId, Amount);

/// Returns the first field and the rest of `line`, without quotes and empty trailing fields.
///
/// No valid field contains a separator or a quote, so quoting needs no parser.
fn split_fields(line: &str) -> (&str, &str) {
    let is_padding = |character: char| character.is_whitespace() || character == '"';
    let line = line.trim_start_matches('\u{feff}');
    let line =
        line.trim_end_matches(|character| is_padding(character) || SEPARATORS.contains(&character));
    let (first, rest) = line.split_once(SEPARATORS).unwrap_or((line, ""));
    (first.trim_matches(is_padding), rest.trim_matches(is_padding))
}

fn is_header(account: &str, balance: &str) -> bool {
    account.eq_ignore_ascii_case("account") && balance.eq_ignore_ascii_case("balance")
}

/// Returns `None` for a comment, an empty row or the header.
fn parse_row(line: &str) -> Result<Option<Row>, String> {
    let (account, balance) = split_fields(line);
    if account.starts_with('#') || (account, balance) == ("", "") || is_header(account, balance) {
        return Ok(None);
    }
    if [account, balance].iter().any(|field| field.eq_ignore_ascii_case("account")) {
        return Err(format!("the header is {}, expected only {HEADER}", quote_field(line)));
    }
    let describe_balance = |_| {
        let rule = "decimal digits below 2^128, with no thousands separator and no third field";
        format!("balance {}: expected {rule}", quote_field(balance))
    };
    Ok(Some((
        parse_account(account)
            .map_err(|error| format!("account {}: {error}", quote_field(account)))?,
        balance.parse().map_err(describe_balance)?,
    )))
}

/// Like [`parse_row`], and refuses a line that it would skip although it may hold balances.
fn parse_proposed_row(line: &str) -> Result<Option<Row>, String> {
    let is_line_break = |character| "\r\u{b}\u{c}\u{85}\u{2028}\u{2029}".contains(character);
    if let Some(character) = line.trim_end().chars().find(|character| is_line_break(*character)) {
        return Err(format!(
            "contains the line break {character:?}; save the file with LF or CRLF"
        ));
    }
    let (account, balance) = split_fields(line);
    match account.strip_prefix('#') {
        Some(text)
            if !text.starts_with(' ') && !balance.is_empty() && !is_header(text, balance) =>
        {
            Err(format!(
                "{} may be a spreadsheet error; correct it, or begin a comment with \"# \"",
                quote_field(account)
            ))
        }
        _ => parse_row(line),
    }
}

pub(super) fn quote_field(field: &str) -> String {
    format!("{:?}", field.chars().take(80).collect::<String>())
}

fn read_rows(
    path: &Path,
    parse_line: fn(&str) -> Result<Option<Row>, String>,
) -> Result<Vec<Row>, FileError> {
    let file = File::open(path).map_err(|error| FileError::new(path, error))?;
    let mut balances = Vec::new();
    for (line, number) in BufReader::new(file).lines().zip(1_u64..) {
        let row = line.map_err(|error| error.to_string()).and_then(|line| parse_line(&line));
        let row = row.map_err(|cause| FileError::new(path, format!("line {number}: {cause}")))?;
        balances.extend(row);
    }
    Ok(balances)
}

/// Returns the rows in the order of the file, which `balances_hash` depends on.
///
/// It skips every line that begins with `#`, so the caller must compare `balances_hash`.
pub fn read_balances(path: &Path) -> Result<Vec<Row>, FileError> {
    read_rows(path, parse_row)
}

/// Like [`read_balances`] for a genesis ceremony, where no hash reveals a skipped row yet.
pub fn read_proposed_balances(path: &Path) -> Result<Vec<Row>, FileError> {
    let rows = read_rows(path, parse_proposed_row)?;
    if rows.is_empty() {
        return Err(FileError::new(path, format!("line 1 to the end: found no row of {HEADER}")));
    }
    Ok(rows)
}

/// Fails if the file exists.
pub fn write_balances(path: &Path, balances: &[(AccountId, Amount)]) -> Result<(), FileError> {
    write_file(path, Visibility::Public, WriteMode::CreateNew, |file| {
        let mut writer = BufWriter::new(file);
        writeln!(writer, "{HEADER}")?;
        for (account, balance) in balances {
            writeln!(writer, "{account},{balance}")?;
        }
        writer.flush()
    })
}
