//! Child processes that never outlive their parent.
//!
//! Each child is spawned and reaped by a thread of its own. On Linux the kernel kills the child
//! when that thread ends, which before the child's exit happens only if the whole parent dies.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{ChildStdin, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
pub use rustix::process::Signal;
use shared_child::SharedChild;
use shared_child::unix::SharedChildExt;
use tokio::sync::{oneshot, watch};

/// A running or exited child. Dropping it kills the child.
pub struct Process {
    child: Arc<SharedChild>,
    stdin: Mutex<Option<ChildStdin>>,
    exit_status: watch::Receiver<Option<ExitStatus>>,
}

/// Precedes a child's arguments. Setting the signal in `pre_exec` would make each spawn fork this
/// process, which stalls its load generator for tens of milliseconds.
#[cfg(target_os = "linux")]
const LAUNCHER: &[&str] = &["setpriv", "--pdeathsig", "KILL", "--"];
#[cfg(not(target_os = "linux"))]
const LAUNCHER: &[&str] = &[];

impl Process {
    /// Runs `arguments` in a new process group, with its output appended to `log_path`.
    pub async fn spawn(arguments: &[String], log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let program = arguments.first().context("the command is empty")?;
        if program.contains('/') {
            // The launcher would report a missing program only in the log.
            std::fs::metadata(program).with_context(|| format!("cannot run {program}"))?;
        }
        let mut arguments = LAUNCHER.iter().copied().chain(arguments.iter().map(String::as_str));
        let program = arguments.next().expect("the command is not empty");
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        command.process_group(0);

        let (process_sender, process_receiver) = oneshot::channel();
        std::thread::Builder::new().name("reaper".into()).spawn(move || {
            let (exit_sender, exit_status) = watch::channel(None);
            let child = match SharedChild::spawn(&mut command) {
                Ok(child) => Arc::new(child),
                Err(error) => return drop(process_sender.send(Err(error))),
            };
            drop(command);
            let stdin = Mutex::new(child.take_stdin());
            drop(process_sender.send(Ok(Self { child: child.clone(), stdin, exit_status })));
            exit_sender.send_replace(child.wait().ok());
        })?;
        process_receiver.await?.with_context(|| format!("cannot run {program}"))
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit_status.borrow()
    }

    /// Does nothing if the child has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let result = self.child.send_signal(signal.as_raw());
        result.with_context(|| format!("cannot send {signal:?} to process {}", self.get_pid()))
    }

    /// Writes one line to the child's standard input.
    pub fn write_line(&self, line: &str) -> Result<()> {
        let mut stdin = self.stdin.lock();
        let stdin = stdin.as_mut().context("the child has no standard input")?;
        Ok(stdin.write_all(format!("{line}\n").as_bytes())?)
    }

    pub async fn wait_for_exit(&self) -> Result<ExitStatus> {
        let mut receiver = self.exit_status.clone();
        let status = *receiver.wait_for(Option::is_some).await?;
        status.context("the exit status is unknown")
    }

    /// Sends SIGTERM, and SIGKILL if the child still runs after `grace_period`.
    pub async fn terminate(&self, grace_period: Duration) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        if tokio::time::timeout(grace_period, self.wait_for_exit()).await.is_err() {
            self.send_signal(Signal::KILL)?;
        }
        self.wait_for_exit().await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // This fails only if the child no longer exists.
        let _ = self.child.kill();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[tokio::test]
    async fn paused_child_is_terminated_and_reaped() {
        let directory = tempfile::tempdir().unwrap();
        let arguments = ["sleep".into(), "600".into()];
        let process = Process::spawn(&arguments, &directory.path().join("log")).await.unwrap();
        process.send_signal(Signal::STOP).unwrap();
        assert_eq!(process.get_exit_status(), None);
        let status = process.terminate(Duration::from_secs(60)).await.unwrap();
        assert_eq!(status.signal(), Some(Signal::TERM.as_raw()));
    }

    #[tokio::test]
    async fn missing_program_is_named_in_the_error() {
        let directory = tempfile::tempdir().unwrap();
        let program = directory.path().join("absent").display().to_string();
        let arguments = [program.clone()];
        let result = Process::spawn(&arguments, &directory.path().join("log")).await;
        assert_eq!(result.err().unwrap().to_string(), format!("cannot run {program}"));
    }
}
