//! The `handoff` program, which runs the ledger.

#[global_allocator]
static ALLOCATOR: handoff_node::BufferAllocator = handoff_node::BufferAllocator::new();

fn main() -> std::process::ExitCode {
    handoff_cli::Program::new::<handoff_ledger::Ledger>().run_command_line()
}
