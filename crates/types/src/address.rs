//! The check of a peer address that a user enters.
//!
//! The check is stricter than [`crate::is_valid_address`], the rule of the ledger. That rule cannot
//! change, because stored validator sets and log entries have passed it.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use crate::is_valid_address;

const MAX_LABEL_BYTES: usize = 63;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the address {address:?} {cause}; expected host:port, 192.0.2.1:port or [2001:db8::1]:port"
)]
pub struct AddressError {
    pub address: String,
    pub cause: &'static str,
}

fn is_valid_label(label: &str) -> bool {
    (1..=MAX_LABEL_BYTES).contains(&label.len())
        && !label.starts_with('-')
        && !label.ends_with('-')
        && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// A resolver reads a name that ends in a number as an IPv4 address, as in `127.1` or `0x7f`.
fn is_valid_host_name(host: &str) -> bool {
    let host = host.strip_suffix('.').unwrap_or(host);
    let last_label = host.rsplit('.').next().unwrap_or_default().to_ascii_lowercase();
    let is_numeric = match last_label.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|byte| byte.is_ascii_hexdigit()),
        None => last_label.bytes().all(|byte| byte.is_ascii_digit()),
    };
    !is_numeric && host.split('.').all(is_valid_label)
}

/// Checks that a peer can dial `address`: a DNS name or a unicast IP address, and a port.
pub fn check_dialable_address(address: &str) -> Result<(), AddressError> {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    let ip_address = address.parse::<SocketAddr>().ok().map(|address| address.ip());
    let cause = if port.starts_with('+') || port.parse::<NonZeroU16>().is_err() {
        "has no port from 1 to 65535"
    } else if ip_address.is_some_and(|ip| ip.is_unspecified() || ip.is_multicast()) {
        "is a wildcard or multicast address"
    } else if !is_valid_address(address) || (ip_address.is_none() && !is_valid_host_name(host)) {
        "has no valid host name or IP address before its port"
    } else {
        return Ok(());
    };
    Err(AddressError { address: address.into(), cause })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PublicKey, Stake, Validator, ValidatorKeys, ValidatorSet, decode, encode};

    const UNDIALABLE_ADDRESSES: [&str; 11] = [
        "::1",
        "::1:7400",
        "127.0.0.300:1",
        "127.1:1",
        "0x7f000001:1",
        "0.0.0.0:7400",
        "[::]:7400",
        "[node]:1",
        "a..example:1",
        "-a.example:1",
        "a.example:+1",
    ];

    #[test]
    fn names_and_unicast_addresses_are_dialable() {
        for address in ["localhost:1", "1a_b.example.:65535", "192.0.2.1:1", "[::1]:7400"] {
            assert_eq!(check_dialable_address(address), Ok(()));
        }
    }

    #[test]
    fn an_undialable_address_is_refused_as_input_and_decodes_in_a_stored_set() {
        for address in UNDIALABLE_ADDRESSES {
            assert!(check_dialable_address(address).is_err(), "{address}");
            let keys = ValidatorKeys {
                identity_key: Default::default(),
                consensus_key: Default::default(),
                encryption_key: Default::default(),
            };
            let members = vec![Validator {
                account: PublicKey([1; 32]),
                stake: Stake(1),
                keys,
                address: address.into(),
            }];
            assert!(decode::<ValidatorSet>(&encode(&members)).is_ok(), "{address}");
        }
    }
}
