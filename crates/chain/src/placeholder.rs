//! The state of a node that waits for a snapshot instead of loading the opening balances.

use handoff_types::Genesis;

use crate::{Application, BalanceTable, Chain, Snapshot};

impl Chain {
    /// Returns the state of genesis, with an application that has no opening balances. Its epoch state
    /// authenticates a snapshot. It must execute no block, and serve no query of the application.
    pub fn create_placeholder<A: Application>(genesis: &Genesis) -> Result<Self, A::GenesisError> {
        let (mut edited, balances) = (genesis.clone(), BalanceTable::default());
        edited.spec.balances_hash = balances.hash_rows();
        let state = Self::build_genesis_state(genesis, || A::from_genesis(&edited, &balances))?;
        Ok(Self::from_snapshot(Snapshot { is_placeholder: true, ..state }))
    }
}

impl Snapshot {
    /// See [`Chain::create_placeholder`].
    pub fn is_placeholder(&self) -> bool {
        self.is_placeholder
    }
}
