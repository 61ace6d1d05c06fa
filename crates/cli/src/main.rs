//! The `handoff` program, which runs the ledger.

fn main() -> std::process::ExitCode {
    handoff_cli::Program::new::<handoff_ledger::Ledger>().run_command_line()
}
