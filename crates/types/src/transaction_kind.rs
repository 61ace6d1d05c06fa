//! What the layers that order and store transactions know of them. Only execution reads an [`Action`].

use crate::{Action, Transaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionKind {
    /// A stake change or a vote. A block has a limited number of them.
    System(SystemKind),
    /// The application transaction that every protocol version has, with a small, bounded size.
    Transfer,
    /// Opaque bytes for the application.
    Application,
}

/// The system transactions whose key proofs take long to verify, and the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemKind {
    /// The sender needs no validator.
    Join,
    KeyRotation,
    WithoutKeyProof,
}

impl Transaction {
    #[inline]
    pub fn get_kind(&self) -> TransactionKind {
        match &self.body.action {
            Action::Transfer { .. } => TransactionKind::Transfer,
            Action::Application { .. } => TransactionKind::Application,
            action => TransactionKind::System(match action.get_inner_action() {
                Action::Join { .. } => SystemKind::Join,
                Action::RotateKeys { .. } => SystemKind::KeyRotation,
                _ => SystemKind::WithoutKeyProof,
            }),
        }
    }
}
