//! The CSV file of `handoff pay`: a header, and one `recipient,amount,reference` row for each payment.
//!
//! The parser is strict where a guess could pay a wrong amount or skip a row. It refuses unknown
//! columns, surplus fields and unbalanced quotes, and has no comments.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use handoff_api::{format_checksummed_account, parse_account};
use handoff_types::limits::MAX_REFERENCE_BYTES;
use handoff_types::{AccountId, Action, Amount};
use serde::{Deserialize, Serialize};

use super::FileError;
use super::balances::{SEPARATORS, quote_field};

const MAX_ROW_COUNT: usize = 1_000_000;
const MAX_FILE_BYTES: u64 = 256 << 20;
const EXPECTED_HEADER: &str = "expected the header recipient,amount or recipient,amount,reference";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub recipient: AccountId,
    pub amount: Amount,
    pub reference: String,
}

impl From<Payment> for Action {
    fn from(Payment { recipient, amount, reference }: Payment) -> Self {
        Self::Transfer { recipient, amount, reference }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PaymentFile {
    /// There is at least one, and the sum of the amounts fits an [`Amount`].
    pub payments: Vec<Payment>,
    /// The line of each payment, counted from 1.
    pub line_numbers: Vec<usize>,
}

/// 64 zeros are a common placeholder, so only the checksummed form selects the fee account.
pub fn parse_recipient(text: &str) -> Result<AccountId, String> {
    let account = parse_account(text).map_err(|error| error.to_string())?;
    if account == AccountId::default()
        && let checksummed = format_checksummed_account(&account)
        && !text.trim().eq_ignore_ascii_case(&checksummed)
    {
        return Err(format!(
            "nobody can spend from the all-zero account; to destroy the amount, pass {checksummed}"
        ));
    }
    Ok(account)
}

/// Splits `line` as RFC 4180 does. Spaces around a quoted field are ignored.
fn split_fields(line: &str, separator: char) -> Result<Vec<String>, String> {
    let (mut fields, mut remainder) = (Vec::new(), Some(line));
    while let Some(text) = remainder {
        let mut field = String::new();
        let mut rest = text;
        if let Some(mut quoted) = text.trim_start_matches(' ').strip_prefix('"') {
            loop {
                let (part, tail) = (quoted.split_once('"'))
                    .ok_or("a quote is not closed; a field cannot contain a line break")?;
                field += part;
                rest = tail.trim_start_matches(' ');
                let Some(tail) = tail.strip_prefix('"') else { break };
                field.push('"');
                quoted = tail;
            }
            if !rest.is_empty() && !rest.starts_with(separator) {
                return Err(format!("{} follows a closing quote", quote_field(rest)));
            }
        }
        let (unquoted, tail) = rest.split_once(separator).unzip();
        fields.push(field + unquoted.unwrap_or(rest));
        remainder = tail;
    }
    Ok(fields)
}

/// The separator, and the index of each column.
struct Header {
    separator: char,
    /// It includes the columns without a name, which spreadsheets add.
    field_count: usize,
    recipient_index: usize,
    amount_index: usize,
    reference_index: Option<usize>,
}

impl Header {
    fn parse_line(line: &str) -> Result<Self, String> {
        let separator =
            line.chars().find(|character| SEPARATORS.contains(character)).unwrap_or(',');
        let mut indexes = [None; 3];
        let names = split_fields(line, separator)?;
        for (index, name) in names.iter().enumerate() {
            let column_index = match name.trim().to_ascii_lowercase().as_str() {
                "" => continue,
                "recipient" => 0,
                "amount" => 1,
                "reference" => 2,
                _ => {
                    return Err(format!(
                        "found the column {}, {EXPECTED_HEADER}",
                        quote_field(name)
                    ));
                }
            };
            if indexes[column_index].replace(index).is_some() {
                return Err(format!("the column {} is repeated", quote_field(name)));
            }
        }
        let [Some(recipient_index), Some(amount_index), reference_index] = indexes else {
            return Err(format!("a column is missing, {EXPECTED_HEADER}"));
        };
        Ok(Self {
            separator,
            field_count: names.len(),
            recipient_index,
            amount_index,
            reference_index,
        })
    }

    fn parse_row(&self, line: &str) -> Result<Payment, String> {
        let mut fields = split_fields(line, self.separator)?;
        let mut take_field = |index: Option<usize>| {
            index.and_then(|index| fields.get_mut(index)).map(std::mem::take).unwrap_or_default()
        };
        let [recipient, amount, reference] =
            [Some(self.recipient_index), Some(self.amount_index), self.reference_index]
                .map(&mut take_field);
        if let Some(surplus) = fields.iter().find(|field| !field.trim().is_empty()) {
            let (surplus, separator) = (quote_field(surplus), self.separator);
            return Err(format!(
                "the field {surplus} has no column; quote a field that contains {separator:?}"
            ));
        }
        // In `1,000,` the surplus field is empty, and the amount's remainder is the reference.
        if fields.len() > self.field_count {
            let (actual, expected, separator) = (fields.len(), self.field_count, self.separator);
            return Err(format!(
                "the row has {actual} fields, but the header has {expected}; quote a field that \
                 contains {separator:?}"
            ));
        }
        let recipient = parse_recipient(&recipient)
            .map_err(|cause| format!("recipient {}: {cause}", quote_field(&recipient)))?;
        let digits = Some(amount.trim()).filter(|text| !text.starts_with('+'));
        let value = digits.and_then(|digits| digits.parse().ok());
        let Some(amount) = value.filter(|amount| *amount != Amount(0)) else {
            return Err(format!(
                "amount {}: expected a positive integer below 2^128, with no sign, thousands \
                 separator, fraction or exponent",
                quote_field(&amount)
            ));
        };
        if reference.len() > MAX_REFERENCE_BYTES {
            let byte_count = reference.len();
            return Err(format!(
                "reference has {byte_count} bytes, above the limit of {MAX_REFERENCE_BYTES}"
            ));
        }
        Ok(Payment { recipient, amount, reference })
    }
}

/// Yields the lines of `bytes`, which end with LF, CRLF or CR.
fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = bytes.split(|byte| *byte == b'\n');
    lines.flat_map(|line| line.strip_suffix(b"\r").unwrap_or(line).split(|byte| *byte == b'\r'))
}

fn parse_payments(bytes: &[u8]) -> Result<PaymentFile, String> {
    let (mut file, mut header, mut total) = (PaymentFile::default(), None::<Header>, 0_u128);
    for (line, line_number) in split_lines(bytes).zip(1..) {
        let mut parse_line = || -> Result<(), String> {
            let line = str::from_utf8(line)
                .map_err(|_| "the encoding is not UTF-8; save the file as CSV in UTF-8")?;
            // Concatenated files have further byte order marks, but a reference is the user's text.
            let is_reference =
                header.as_ref().is_some_and(|header| header.reference_index == Some(0));
            let line = if is_reference { line } else { line.trim_start_matches('\u{feff}') };
            let is_padding = |character: char| {
                character.is_whitespace()
                    || ['"', '\u{feff}'].contains(&character)
                    || SEPARATORS.contains(&character)
            };
            // Some spreadsheets name their separator in a line before the header.
            let is_separator_hint = header.is_none() && line.starts_with("sep=");
            if line.chars().all(is_padding) || is_separator_hint {
                return Ok(());
            }
            let Some(header) = &header else {
                header = Some(Header::parse_line(line)?);
                return Ok(());
            };
            if file.payments.len() == MAX_ROW_COUNT {
                return Err(format!("the file has more than {MAX_ROW_COUNT} rows; split it"));
            }
            let payment = header.parse_row(line)?;
            total = total.checked_add(payment.amount.0).ok_or("the total exceeds 2^128")?;
            file.payments.push(payment);
            file.line_numbers.push(line_number);
            Ok(())
        };
        parse_line().map_err(|cause| format!("line {line_number}: {cause}"))?;
    }
    if file.payments.is_empty() {
        return Err(format!("found no payment, {EXPECTED_HEADER} and at least one row"));
    }
    Ok(file)
}

pub fn read_payments(path: &Path) -> Result<PaymentFile, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|error| FileError::new(path, error))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::new(path, format!("exceeds {MAX_FILE_BYTES} bytes; split it")));
    }
    parse_payments(&bytes).map_err(|cause| FileError::new(path, cause))
}

#[cfg(test)]
mod tests {
    use handoff_types::PublicKey;

    use super::*;

    const RECIPIENT: AccountId = PublicKey([0xab; 32]);

    /// `@` stands for the recipient.
    fn parse_text(text: &str) -> Result<PaymentFile, String> {
        parse_payments(text.replace('@', &RECIPIENT.to_string()).as_bytes())
    }

    #[test]
    fn files_of_spreadsheets_equal_the_clean_file() {
        let build_payment = |amount, reference: &str| Payment {
            recipient: RECIPIENT,
            amount: Amount(amount),
            reference: reference.into(),
        };
        let expected = [build_payment(5, "=a, \"é\";"), build_payment(7, "")];
        for (text, line_numbers) in [
            ("recipient,amount,reference\n@,5,\"=a, \"\"é\"\";\"\n@,7", [2, 3]),
            (
                "\u{feff}Recipient;Amount;Reference;\r\n@;5;\"=a, \"\"é\"\";\";\r\n;;;\r\n@;7;;\r\n",
                [2, 4],
            ),
            (
                "sep=,\r\r\"reference\", \"amount\" ,recipient\r\"=a, \"\"é\"\";\", 5 , @\r\"\",\"7\",\"@\"\r",
                [4, 5],
            ),
            ("recipient\tamount\treference\n@\t5\t=a, \"é\";\n\n@\t7\t\n", [2, 4]),
        ] {
            let (payments, line_numbers) = (expected.to_vec(), line_numbers.to_vec());
            assert_eq!(parse_text(text), Ok(PaymentFile { payments, line_numbers }), "{text:?}");
        }
    }

    #[test]
    fn a_reference_in_the_first_column_keeps_a_byte_order_mark() {
        let file = parse_text("\u{feff}reference,recipient,amount\n\u{feff}a,@,5\n").unwrap();
        assert_eq!(file.payments[0].reference, "\u{feff}a");
        assert!(parse_text("recipient,amount\n\u{feff}@,5\n").is_ok());
    }

    #[test]
    fn an_invalid_file_is_refused_with_its_line_and_cause() {
        let (zeros, long_text, max_amount) = ("0".repeat(64), "é".repeat(33), u128::MAX);
        let header = "recipient,amount,reference\n@,1,\n";
        for (text, expected) in [
            ("".into(), "found no payment"),
            ("recipient,amount\n,\n".into(), "found no payment"),
            ("@,5\n".into(), "line 1: found the column"),
            ("recipient,amount,refrence\n".into(), "line 1: found the column \"refrence\""),
            ("recipient,amount,amount\n".into(), "line 1: the column \"amount\" is repeated"),
            ("recipient,reference\n".into(), "line 1: a column is missing"),
            ("recipient,amount\n@,1,000\n".into(), "line 2: the field \"000\" has no column"),
            (format!("{header}@,\"1,000\""), "line 3: amount \"1,000\""),
            (format!("{header}@,1,000,"), "line 3: the row has 4 fields, but the header has 3"),
            (format!("{header}@,+5"), "line 3: amount \"+5\""),
            (format!("{header}@,1E+15"), "line 3: amount"),
            (format!("{header}@,1.5"), "line 3: amount"),
            (format!("{header}@,-1"), "line 3: amount"),
            (format!("{header}@,0"), "line 3: amount"),
            (format!("{header}@"), "line 3: amount"),
            (format!("{header}#N/A,1"), "line 3: recipient \"#N/A\""),
            (format!("{header}{zeros},1"), "all-zero account"),
            (format!("{header}@,1,{long_text}"), "line 3: reference has 66 bytes"),
            (format!("{header}@,1,\"a\n@,1,b\""), "line 3: a quote is not closed"),
            (format!("{header}@,\"1\"0"), "line 3: \"0\" follows a closing quote"),
            (format!("{header}@,{max_amount}"), "line 3: the total exceeds"),
        ] {
            let error = parse_text(&text).expect_err(&text);
            assert!(error.contains(expected), "{text:?}: {error}");
        }
        let error = parse_payments(b"\xff\xfer\0e\0").expect_err("it is UTF-16");
        assert!(error.starts_with("line 1: the encoding is not UTF-8"), "{error}");
    }
}
