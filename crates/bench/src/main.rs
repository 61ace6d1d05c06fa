//! `handoff-bench`: runs scenarios on real processes and checks what their clients saw.

mod activation;
mod check;
mod collection;
mod dkg;
mod driver;
mod faults;
mod history;
mod host;
mod injector;
mod latency;
mod local;
mod operator;
mod plot;
mod probes;
mod read_load;
mod remote;
mod report;
mod scenario;
mod scraper;
mod stages;
mod upload;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// Runs scenarios on real processes and checks what their clients saw.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario on this machine. Fails on a violation, a missed handoff or an ineffective fault
    Run(local::RunArguments),
    /// Measure the CPU time and the size of one DKG, on one thread
    Dkg(dkg::DkgArguments),
    /// Write the shared part of a network for a list of hosts
    Generate(remote::GenerateArguments),
    /// Write one host's files of a generated network, and print its nodes' configuration paths
    Install(remote::InstallArguments),
    /// Install and run one host's nodes of a generated network, with the scenario's faults
    Host(host::HostArguments),
    /// Run a scenario's load, churn and checks against a generated network that is running
    Drive(remote::DriveArguments),
    /// Set or end the fault of a node on this host that runs as `handoff-bench node`
    Inject(operator::InjectArguments),
    /// Wait for a step of a handoff at a node on this host, and tell whether that node leads
    Wait(operator::WaitArguments),
    /// Draw a report's latency across a handoff as an SVG image
    Plot(plot::PlotArguments),
    /// Run a node into which `run` and `inject` can inject faults
    Node {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Run(arguments) => return local::run_locally(arguments),
        Command::Drive(arguments) => return remote::drive_network(arguments),
        Command::Wait(arguments) => return operator::wait_for_event(arguments),
        Command::Inject(arguments) => operator::inject_fault(arguments)?,
        Command::Dkg(arguments) => dkg::run_benchmark(&arguments)?,
        Command::Generate(arguments) => remote::generate_network(arguments)?,
        Command::Install(arguments) => {
            remote::install_host(&arguments)?.iter().for_each(|path| println!("{}", path.display()))
        }
        Command::Host(arguments) => host::run_host(arguments)?,
        Command::Plot(arguments) => plot::plot_report(&arguments)?,
        Command::Node { config } => injector::run_node(&config)?,
    }
    Ok(ExitCode::SUCCESS)
}
