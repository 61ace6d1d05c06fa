//! `balances.csv`: the opening balances, one `account,balance` row each, after an optional header.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use handoff_api::parse_account;
use handoff_chain::{BalanceTable, map_in_parallel};
use handoff_types::{AccountId, Amount};

use super::{FileError, Visibility, WriteMode, write_file};

const HEADER: &str = "account,balance";
/// A thread parses this many bytes at a time, and the rest of their last line.
const BLOCK_BYTES: usize = 1 << 20;
const TYPICAL_LINE_BYTES: usize = 72;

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
    // One search for all separators would mispredict a branch for many of an account's random digits.
    let position = SEPARATORS.iter().filter_map(|separator| line.find(*separator)).min();
    let (first, rest) = position.map_or((line, ""), |index| (&line[..index], &line[index + 1..]));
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

type ParseLine = fn(&str) -> Result<Option<Row>, String>;

/// Returns the next whole lines of `reader`, which are empty only at its end.
fn read_block(reader: &mut BufReader<File>, file_bytes: usize) -> io::Result<Vec<u8>> {
    let mut block = Vec::with_capacity(BLOCK_BYTES.min(file_bytes) + 2 * TYPICAL_LINE_BYTES);
    reader.take(BLOCK_BYTES as u64).read_to_end(&mut block)?;
    reader.read_until(b'\n', &mut block)?;
    Ok(block)
}

/// Returns the number of valid lines at the start of `block`, and its rows or the next line's error.
fn parse_block(
    block: io::Result<Vec<u8>>,
    parse_line: ParseLine,
) -> (u64, Result<Vec<Row>, String>) {
    let mut line_count = 0;
    let parse_lines = |block: Vec<u8>| {
        let mut rows = Vec::with_capacity(block.len() / TYPICAL_LINE_BYTES);
        let (mut reader, mut line) = (&block[..], String::new());
        while reader.read_line(&mut line).map_err(|error| error.to_string())? > 0 {
            rows.extend(parse_line(line.trim_end_matches(['\n', '\r']))?);
            line.clear();
            line_count += 1;
        }
        Ok(rows)
    };
    let rows = block.map_err(|error| error.to_string()).and_then(parse_lines);
    (line_count, rows)
}

/// Parses the file on all cores, and passes its rows to `visit_rows` in order, a block at a time.
fn stream_rows(
    path: &Path,
    parse_line: ParseLine,
    mut visit_rows: impl FnMut(&[Row]),
) -> Result<(), FileError> {
    let describe = |error| FileError::new(path, error);
    let mut reader = BufReader::new(File::open(path).map_err(describe)?);
    let file_bytes = reader.get_ref().metadata().map_err(describe)?.len() as usize;
    let row_count = file_bytes / TYPICAL_LINE_BYTES;
    let blocks = std::iter::repeat_with(|| read_block(&mut reader, file_bytes));
    let blocks = blocks.take_while(|block| !block.as_ref().is_ok_and(Vec::is_empty));
    let mut line_number = 1;
    let consume_rows = |(line_count, rows): (u64, Result<Vec<Row>, String>)| {
        line_number += line_count;
        let describe = |cause| FileError::new(path, format!("line {line_number}: {cause}"));
        rows.map(|rows| visit_rows(&rows)).map_err(describe)
    };
    map_in_parallel(blocks, row_count, |block| parse_block(block, parse_line), consume_rows)
}

/// Returns the rows in the order of the file, which `balances_hash` depends on.
///
/// The reader skips every line that begins with `#`, so the caller must compare `balances_hash`.
pub fn read_balances(path: &Path) -> Result<BalanceTable, FileError> {
    let mut table = BalanceTable::default();
    stream_rows(path, parse_row, |rows| table.append_rows(rows)).map(|()| table)
}

/// Streams the rows for a genesis ceremony, where no hash reveals a skipped row yet.
pub fn visit_proposed_balances(
    path: &Path,
    mut visit_row: impl FnMut(&Row),
) -> Result<(), FileError> {
    let mut has_rows = false;
    stream_rows(path, parse_proposed_row, |rows| {
        has_rows |= !rows.is_empty();
        rows.iter().for_each(&mut visit_row);
    })?;
    if !has_rows {
        return Err(FileError::new(path, format!("line 1 to the end: found no row of {HEADER}")));
    }
    Ok(())
}

/// Whether a node should fetch a snapshot instead of reading the balances at `path`. A small file, of
/// up to about 200,000 accounts, takes less time than the round trips for a snapshot.
pub fn is_absent_or_large(path: &Path) -> bool {
    const MAX_SMALL_FILE_BYTES: u64 = 16 << 20;
    !path.metadata().is_ok_and(|metadata| metadata.len() <= MAX_SMALL_FILE_BYTES)
}

/// Fails if the file exists.
pub fn write_balances(
    path: &Path,
    balances: impl IntoIterator<Item = impl Borrow<Row>>,
) -> Result<(), FileError> {
    write_file(path, Visibility::Public, WriteMode::CreateNew, |file| {
        let mut writer = BufWriter::new(file);
        writeln!(writer, "{HEADER}")?;
        for row in balances {
            let (account, balance) = row.borrow();
            writeln!(writer, "{account},{balance}")?;
        }
        writer.flush()
    })
}
