//! The actor that executes committed blocks, so that a large block delays no vote.
//!
//! It owns the only writable state. Each job gets exactly one result, and the replica posts the
//! next job only after that.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Chain, ChainReader, ExecutedBlock};
use handoff_types::{Block, EpochState};

use crate::{Actor, EngineError, ExecutorInput, Host, ReplicaInput};

/// A committed block and its effects.
#[derive(Clone)]
pub struct BlockOutcome {
    pub block: Block,
    pub executed: Arc<ExecutedBlock>,
    /// The epoch state after the block.
    pub epoch_state: Arc<EpochState>,
}

pub struct ExecutionResult {
    /// It is empty after [`ExecutorInput::Install`].
    pub outcomes: Vec<BlockOutcome>,
    pub chain: ChainReader,
}

pub(crate) struct Executor {
    pub chain: Chain,
}

impl Executor {
    fn execute_block(&mut self, block: Block) -> BlockOutcome {
        let executed = Arc::new(self.chain.execute_block(&block));
        BlockOutcome { block, executed, epoch_state: self.chain.get_view().clone() }
    }
}

impl Actor for Executor {
    type Input = ExecutorInput;

    fn handle_input(
        &mut self,
        input: ExecutorInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        let outcomes = match input {
            ExecutorInput::Execute(blocks) => {
                blocks.into_iter().map(|block| self.execute_block(block)).collect()
            }
            ExecutorInput::Install(chain) => {
                self.chain = *chain;
                Vec::new()
            }
        };
        let result = ExecutionResult { outcomes, chain: ChainReader::clone(&self.chain) };
        host.post(ReplicaInput::Executed(Box::new(result)));
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        Ok(None)
    }
}
