//! Sharing slots among peers without stake. Their identities are free, and their addresses are not.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

/// An IPv4 address, or the /64 prefix of an IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerSource(IpAddr);

impl From<IpAddr> for PeerSource {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

impl PeerSource {
    /// Whether the address is a loopback or a private one, which the internet does not route.
    pub fn is_private(self) -> bool {
        match self.0 {
            IpAddr::V4(address) => address.is_loopback() || address.is_private(),
            // The prefix of the loopback address is the unspecified address.
            IpAddr::V6(prefix) => prefix.is_unspecified() || prefix.is_unique_local(),
        }
    }
}

/// Returns the index of the holder that must give up its slot: the last one of the source with the
/// most slots. With a newcomer at the end of `sources`, a tie refuses the newcomer.
pub fn select_evicted_index(sources: impl Iterator<Item = Option<PeerSource>>) -> Option<usize> {
    let mut holdings = BTreeMap::<_, (usize, usize)>::new();
    for (index, source) in sources.enumerate() {
        let (slot_count, last_index) = holdings.entry(source).or_default();
        (*slot_count, *last_index) = (*slot_count + 1, index);
    }
    holdings.into_values().max().map(|(_, last_index)| last_index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_and_private_addresses_are_private() {
        let is_private =
            |address: &str| PeerSource::from(address.parse::<IpAddr>().unwrap()).is_private();
        assert!(
            ["127.0.0.1", "10.0.0.1", "::ffff:192.168.0.1", "::1", "fd00::1"]
                .into_iter()
                .all(is_private)
        );
        assert!(!["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::1"].into_iter().any(is_private));
    }

    #[test]
    fn the_source_with_the_most_slots_loses_its_last() {
        let cases = [
            ("10.0.0.1 10.0.0.1 10.0.0.2", 1),
            ("10.0.0.1 10.0.0.1 10.0.0.2 10.0.0.2", 3),
            ("10.0.0.1 ::ffff:10.0.0.1 10.0.0.2", 1),
            ("fd00::1 fd00::2 fd00:0:0:1::1", 1),
        ];
        for (addresses, expected) in cases {
            let sources =
                addresses.split(' ').map(|address| address.parse::<IpAddr>().ok().map(Into::into));
            assert_eq!(select_evicted_index(sources), Some(expected), "{addresses}");
        }
    }
}
