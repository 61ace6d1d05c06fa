//! Which command each phase accepts, and what a voter verifies about it.

use handoff_types::{
    Announcements, CertificateError, EpochState, Landmarks, LineageError, Phase, PlacementError,
    ReconfigurationCommand, SignedHandoff, planted_bug,
};

/// Why a command is not valid in the current phase.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    #[error("the command does not belong to phase {0}")]
    Phase(&'static str),
    #[error("the command belongs to another session or statement")]
    Session,
    #[error("the command lacks the `Ready` signatures that commit with the transcript")]
    Readiness,
    #[error("the command confirms a protocol version, but the freeze has selected none")]
    Unselected,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Lineage(#[from] LineageError),
    #[error(transparent)]
    Placement(#[from] PlacementError),
}

/// Checks, without cryptography, that the phase of `state` accepts `command`.
pub fn match_command(
    state: &EpochState,
    command: &ReconfigurationCommand,
) -> Result<(), CommandError> {
    let is_match = match (&state.phase, command) {
        (Phase::Active, ReconfigurationCommand::Placement(placement)) => {
            return Ok(placement.check_form(state, &Landmarks::for_next_placement(state))?);
        }
        (Phase::Frozen { session }, ReconfigurationCommand::ReadyTranscript(ready)) => {
            ready.certified.session_id == session.session_id
        }
        (Phase::Active, ReconfigurationCommand::Announcements(_)) => true,
        (Phase::Frozen { session }, ReconfigurationCommand::Activation(activation)) => {
            state.get_selected_version().ok_or(CommandError::Unselected)?;
            activation.ready.certified.session_id == session.session_id
        }
        (Phase::KeyCommitted { statement, .. }, ReconfigurationCommand::Switch(switch)) => {
            switch.handoff.statement == *statement
        }
        // Release 0.3.0 committed a transcript without `Ready`. That transcript is committed again.
        (Phase::Frozen { session }, ReconfigurationCommand::Transcript(certified)) => {
            certified.session_id == session.session_id
        }
        (
            Phase::KeyCommitted { session, transcript, readiness: None, .. },
            ReconfigurationCommand::ReadyTranscript(ready),
        ) => {
            ready.certified.session_id == session.session_id
                && ready.certified.transcript == *transcript
        }
        (_, ReconfigurationCommand::Recover(generation)) => {
            return Ok(state.lineage.check_child(generation)?);
        }
        (Phase::Frozen { .. }, ReconfigurationCommand::Switch(_))
            if planted_bug!("switch-without-transcript") =>
        {
            true
        }
        (phase, _) => return Err(CommandError::Phase(phase.get_name())),
    };
    if is_match { Ok(()) } else { Err(CommandError::Session) }
}

/// Checks everything that a vote for `command` vouches for. The handoff commands of release 0.3.0
/// fail here, although they are still executed.
pub fn verify_command(
    state: &EpochState,
    command: &ReconfigurationCommand,
) -> Result<(), CommandError> {
    match_command(state, command)?;
    let get_session = || state.phase.get_session().ok_or(CommandError::Session);
    match command {
        ReconfigurationCommand::Placement(_) if planted_bug!("no-placement-check") => {}
        ReconfigurationCommand::Transcript(certified)
            if planted_bug!("vote-for-legacy-transcript") =>
        {
            certified.verify(get_session()?)?
        }
        ReconfigurationCommand::Switch(_)
            if planted_bug!("switch-without-transcript")
                && matches!(state.phase, Phase::Frozen { .. }) => {}
        ReconfigurationCommand::Placement(placement) => {
            placement.reports.iter().try_for_each(|report| report.verify(state))?;
        }
        ReconfigurationCommand::Transcript(_) => return Err(CommandError::Readiness),
        ReconfigurationCommand::ReadyTranscript(ready) => ready.verify(get_session()?)?,
        ReconfigurationCommand::Announcements(Announcements(announcements)) => {
            let mut announcements = announcements.iter();
            let result = announcements.try_for_each(|announcement| announcement.verify(state));
            result.map_err(CertificateError::from)?
        }
        ReconfigurationCommand::Activation(activation) => {
            let version = state.get_selected_version().ok_or(CommandError::Unselected)?;
            activation.verify(get_session()?, version)?
        }
        ReconfigurationCommand::Switch(switch) => {
            let is_ready = matches!(&state.phase,
                Phase::KeyCommitted { readiness: Some(readiness), .. } if *readiness == switch.readiness);
            if !is_ready {
                return Err(CommandError::Readiness);
            }
            let SignedHandoff { statement, signature } = &switch.handoff;
            let endorsement = state.get_key().verify(&statement.encode_message(), signature);
            if !planted_bug!("no-endorsement-check") {
                endorsement.map_err(CertificateError::from)?;
            }
        }
        // A generation has no proof: each voter compares it with its own lineage.
        ReconfigurationCommand::Freeze | ReconfigurationCommand::Recover(_) => {
            return Err(CommandError::Phase(state.phase.get_name()));
        }
    }
    Ok(())
}
