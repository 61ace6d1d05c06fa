//! The delays of links and commits. Nodes take the regions in turn, and the leader is in the first.

use std::time::Duration;

/// The round trips in ms, after a header line and a name in each row.
const REGIONS_CSV: &str = include_str!("../../../../benchmarks/wan/regions.csv");
/// The part of a commit that is no message delay: the wait for a block, verification and syncs.
const COMMIT_OVERHEAD: Duration = Duration::from_millis(50);

pub struct Regions {
    link_delays: Vec<Vec<Duration>>,
    /// The time from a command's arrival at the leader to its commit in each region.
    commit_delays: Vec<Duration>,
}

impl Regions {
    /// `running_stakes` has each node's stake, or 0 if the node does not vote.
    pub fn new(is_one_machine: bool, running_stakes: &[u64], quorum_stake: u128) -> Self {
        let csv = if is_one_machine { "region,local\nlocal,2" } else { REGIONS_CSV };
        let parse_delay = |text: &str| Duration::from_millis(text.parse().expect("a number")) / 2;
        let parse_row = |row: &str| row.split(',').skip(1).map(parse_delay).collect();
        let link_delays: Vec<Vec<_>> = csv.lines().skip(1).map(parse_row).collect();
        let region_count = link_delays.len();
        let compute_quorum_times = |vote_times: &[Duration]| -> Vec<_> {
            let compute_quorum_time = |delays: &Vec<Duration>| {
                let times =
                    (0..region_count).cycle().map(|voter| vote_times[voter] + delays[voter]);
                let mut votes: Vec<_> = times.zip(running_stakes).collect();
                votes.sort_unstable();
                let mut stake = 0;
                let last_vote = votes.into_iter().find(|(_, voter_stake)| {
                    stake += u128::from(**voter_stake);
                    stake >= quorum_stake
                });
                last_vote.expect("a quorum is running").0
            };
            link_delays.iter().map(compute_quorum_time).collect()
        };
        let commit_delays = compute_quorum_times(&compute_quorum_times(&link_delays[0]));
        Self { link_delays, commit_delays }
    }

    pub fn get_region(&self, node: usize) -> usize {
        node % self.link_delays.len()
    }

    pub fn get_link_delay(&self, sender: usize, recipient: usize) -> Duration {
        self.link_delays[self.get_region(sender)][self.get_region(recipient)]
    }

    pub fn get_commit_delay(&self, node: usize) -> Duration {
        COMMIT_OVERHEAD + self.commit_delays[self.get_region(node)]
    }
}
