//! The entry point of a program, and the tools that depend on its application's type.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use handoff_chain::Application;
use handoff_node::files::{Config, FileError, read_genesis};
use handoff_node::{Hooks, NodeError, StartOptions, UpgradeReport};
use handoff_recovery::{ExportSummary, NamedReport, RecoveryError, StoppedNode};
use handoff_types::{Action, Genesis, PublicKey};

use crate::{Command, Output, exit, run_command, run_future};

#[derive(Parser)]
#[command(version, about)]
struct Arguments<C: Subcommand> {
    #[command(subcommand)]
    command: AnyCommand<C>,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum AnyCommand<C: Subcommand> {
    #[command(flatten)]
    Application(C),
    #[command(flatten)]
    Common(Box<Command>),
}

#[derive(Subcommand)]
enum NoCommand {}

type CheckStart = fn(&Config, bool) -> Result<(Genesis, Vec<PublicKey>), NodeError>;
type ExportState =
    fn(Config, Vec<NamedReport>, bool, &Path) -> Result<ExportSummary, RecoveryError>;

/// The functions that load the state of one application type.
pub(crate) struct Tools {
    name: Option<&'static str>,
    pub run_node: fn(&Config, StartOptions, Hooks) -> Result<(), NodeError>,
    pub check_start: CheckStart,
    pub check_conversion: fn(&Config, bool) -> Result<(), FileError>,
    pub check_upgrade: fn(&Config) -> Result<UpgradeReport, FileError>,
    pub open_stopped_node: fn(Config) -> Result<StoppedNode, RecoveryError>,
    pub export_state: ExportState,
}

impl Tools {
    fn new<A: Application>() -> Self {
        Self {
            name: A::get_name(),
            run_node: handoff_node::run_application_node::<A>,
            check_start: handoff_node::check_start::<A>,
            check_conversion: handoff_node::check_conversion::<A>,
            check_upgrade: handoff_node::check_upgrade::<A>,
            open_stopped_node: StoppedNode::open::<A>,
            export_state: handoff_recovery::export_state::<A>,
        }
    }
}

/// A program with every subcommand of `handoff`.
pub struct Program {
    tools: Tools,
    earlier_tools: Vec<Tools>,
    pub(crate) build_load_action: Option<fn(u64) -> Action>,
}

impl Program {
    /// `genesis spec` and `devnet` create chains of `A`.
    pub fn new<A: Application>() -> Self {
        Self { tools: Tools::new::<A>(), earlier_tools: Vec::new(), build_load_action: None }
    }

    /// Also runs the existing chains whose genesis names `A`.
    pub fn with_earlier_application<A: Application>(mut self) -> Self {
        self.earlier_tools.push(Tools::new::<A>());
        self
    }

    /// Lets `devnet` send the actions that `build_action` returns for random numbers, instead of transfers.
    pub fn with_devnet_load(self, build_action: fn(u64) -> Action) -> Self {
        Self { build_load_action: Some(build_action), ..self }
    }

    pub(crate) fn get_application_name(&self) -> Option<String> {
        self.tools.name.map(Into::into)
    }

    /// The selected tools report a genesis that is unreadable or names an unknown application.
    pub(crate) fn select_tools(&self, config: &Config) -> &Tools {
        let is_named = |tools: &&Tools| {
            read_genesis(&config.genesis_file)
                .is_ok_and(|genesis| genesis.spec.application.as_deref() == tools.name)
        };
        self.earlier_tools.iter().find(is_named).unwrap_or(&self.tools)
    }

    /// Runs the command in this process's arguments. `main` must return the result at once.
    pub fn run_command_line(self) -> ExitCode {
        self.run_extended_command_line(async |command: NoCommand, _| match command {})
    }

    /// Is like [`Program::run_command_line`], with the further subcommands `C`.
    pub fn run_extended_command_line<C: Subcommand>(
        self,
        run_application_command: impl AsyncFnOnce(C, &Output) -> Result<()>,
    ) -> ExitCode {
        let Arguments { command, output } = Arguments::<C>::parse();
        let service = match &command {
            AnyCommand::Common(command) => command.find_service_options(),
            AnyCommand::Application(_) => None,
        };
        let run = || {
            handoff_crypto::SimdLimit::read_environment()?;
            match command {
                AnyCommand::Application(command) => {
                    run_future(run_application_command(command, &output))
                }
                AnyCommand::Common(command) => run_command(&self, *command, &output),
            }
        };
        if let Some(service) = service {
            return service.run_service(&output, run);
        }
        let Err(error) = run() else { return ExitCode::SUCCESS };
        let exit = exit::classify_error(&error);
        output.print_error(exit, &error);
        ExitCode::from(exit as u8)
    }
}
