//! The checksummed form of an account: its 32 bytes in Bech32m (BIP 350) with the prefix `handoff`.
//!
//! Hex has no checksum, so a mistyped recipient is another valid account. JSON always uses hex.

use std::error::Error;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use handoff_types::{AccountId, PublicKey};

const PREFIX: Hrp = Hrp::parse_unchecked("handoff");

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}; an account is 64 hex digits, or handoff1 and 58 more characters")]
pub struct ParseAccountError(String);

pub fn format_checksummed_account(account: &AccountId) -> String {
    bech32::encode::<Bech32m>(PREFIX, &account.0).expect("32 bytes are within Bech32m's limit")
}

/// Accepts hex and the checksummed form, in any case and with surrounding whitespace.
pub fn parse_account(text: &str) -> Result<AccountId, ParseAccountError> {
    let text = text.trim().to_ascii_lowercase();
    if !text.starts_with('h') {
        return text.parse::<AccountId>().map_err(|error| ParseAccountError(error.to_string()));
    }
    let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|error| {
        // Only the innermost cause names the invalid character.
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        ParseAccountError(format!("the account is mistyped: {}", causes.last().unwrap_or(&error)))
    })?;
    let account = checked.byte_iter().collect::<Vec<u8>>().try_into().map(PublicKey).ok();
    account
        .filter(|account| format_checksummed_account(account) == text)
        .ok_or_else(|| ParseAccountError("the prefix, the length or the padding is wrong".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_parse_and_every_single_typo_in_the_checksummed_one_is_refused() {
        let account = PublicKey([0xab; 32]);
        let text = format_checksummed_account(&account);
        // The TypeScript tests assert the same text.
        assert_eq!(text, "handoff14w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w4s408hps");
        for form in [account.to_string(), text.clone(), text.to_uppercase()] {
            assert_eq!(parse_account(&form), Ok(account));
        }
        let error = parse_account(&text.replace("hps", "hp!")).expect_err("it has punctuation");
        assert!(error.to_string().contains('!'), "{error}");
        for index in 0..text.len() {
            for character in ('0'..='9').chain('a'..='z') {
                let mistyped = format!("{}{character}{}", &text[..index], &text[index + 1..]);
                assert_eq!(parse_account(&mistyped).is_ok(), mistyped == text, "{mistyped}");
            }
        }
    }
}
