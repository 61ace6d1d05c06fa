//! The model's rules for the reconfiguration commands: the gate, the switch and the placements.

use handoff_types::*;

use super::{EpochRecord, Model, Stage};
use crate::Violation;
use crate::violation::{describe, require};

/// The number of blocks that the outgoing set executes after its switch block.
const TAIL_LENGTH: u64 = 16;

fn has_supermajority(set: &ValidatorSet, signers: &Signers) -> bool {
    let members = set.get_members().iter().zip(0..).filter(|(_, index)| signers.contains(*index));
    3 * members.map(|(member, _)| u128::from(member.stake.0)).sum::<u128>()
        > 2 * set.get_total_stake()
}

impl Model {
    /// `head` is the result of the block with `command`.
    pub(super) fn apply_command(
        &mut self,
        command: &ReconfigurationCommand,
        head: ChainHead,
    ) -> Result<(), Violation> {
        match command {
            ReconfigurationCommand::Transcript(_) => {
                return Err(describe!(
                    GatedSwitch,
                    "height {} has a transcript without Ready",
                    head.height
                ));
            }
            ReconfigurationCommand::ReadyTranscript(_) | ReconfigurationCommand::Activation(_)
                if self.get_stage() == Stage::Frozen =>
            {
                let ready = command.get_ready_transcript().expect("the command has a transcript");
                if !self.is_superseded(&ready.certified) {
                    self.commit_transcript(ready)?;
                    let EpochRecord { versions, next_session, .. } = self.get_current_mut();
                    let session = next_session.as_ref().expect("the stage is frozen");
                    versions.confirm_version(session, command)?;
                }
            }
            ReconfigurationCommand::Announcements(announcements)
                if self.get_stage() == Stage::Active =>
            {
                let record = self.epochs.last_mut().expect("epoch 0 exists");
                let context = (self.chain.chain_id, record.start_block_hash);
                record.versions.add_announcements(
                    announcements,
                    context,
                    self.staking.get_pending_members().values(),
                )?;
            }
            ReconfigurationCommand::Switch(switch) if self.incoming.is_none() => {
                self.apply_switch(switch, head)?;
            }
            ReconfigurationCommand::Placement(placement) => self.apply_placement(placement)?,
            _ => {}
        }
        Ok(())
    }

    /// Whether `certified` belongs to a session of this handoff that has been restarted.
    fn is_superseded(&self, certified: &CertifiedTranscript) -> bool {
        let is_match = |session: &Option<KeySession>| {
            session.as_ref().is_some_and(|session| session.session_id == certified.session_id)
        };
        let mut records =
            self.heights.iter().rev().take_while(|record| record.stage == Stage::Frozen);
        !is_match(&self.get_current().next_session)
            && records.any(|record| is_match(&record.next_session))
    }

    fn commit_transcript(&mut self, ready: &ReadyTranscript) -> Result<(), Violation> {
        let ReadyTranscript { certified, readiness } = ready;
        let CertifiedTranscript { transcript, attestations, .. } = certified;
        let session = self.get_current().next_session.as_ref().expect("the stage is frozen");
        let epoch = session.epoch;
        let dkg_session = session.build_dkg_session();
        dkg_session.verify_transcript(transcript, &mut Randomness::from_seed(epoch.0)).map_err(
            |error| describe!(GatedSwitch, "the transcript for epoch {epoch} is invalid: {error}"),
        )?;
        let dealer_stake = session.dealers.sum_stake(transcript.get_dealers());
        require!(
            2 * dealer_stake > session.dealers.get_total_stake(),
            GatedSwitch,
            "the dealers for epoch {epoch} hold only {dealer_stake} stake"
        );
        let (incoming, message) =
            (&session.recipients, session.encode_ready_message(&transcript.get_hash()));
        require!(
            has_supermajority(incoming, &readiness.signers)
                && readiness.verify(incoming, Threshold::OneThird, &message).is_ok(),
            GatedSwitch,
            "at most 2/3 of the set of epoch {epoch} was ready for its transcript"
        );
        let attested_stake = attestations
            .signers
            .list(&session.dealers)
            .map(|signers| session.dealers.sum_stake(signers));
        require!(
            attested_stake.is_ok_and(|stake| 3 * stake > session.dealers.get_total_stake()),
            GatedSwitch,
            "at most 1/3 of the stake attested to the transcript for epoch {epoch}"
        );
        let is_new = self.epochs.iter().all(|past| past.group_key != transcript.get_group_key());
        require!(is_new, GatedSwitch, "epoch {epoch} repeats an earlier group key");
        self.get_current_mut().next_transcript = Some(transcript.clone());
        Ok(())
    }

    /// A placement counts if it is the next one of an epoch that has not frozen.
    fn apply_placement(&mut self, placement: &Placement) -> Result<(), Violation> {
        let EpochRecord { validators, start_block_hash, placement_count, .. } = self.get_current();
        let context = (self.chain.chain_id, *start_block_hash, *placement_count);
        if self.get_stage() != Stage::Active
            || (placement.start_block_hash, placement.sequence)
                != (*start_block_hash, *placement_count)
        {
            return Ok(());
        }
        let is_signed = |report: &RoundTripReport| {
            let (reporter, table_ms, packed_indices, signature): (u16, Vec<u16>, Vec<u8>, _) =
                decode(&encode(report)).expect("these are the fields of a report");
            let message = Domain::RoundTrips.encode(&(context, reporter, table_ms, packed_indices));
            let member = validators.get_members().get(usize::from(reporter));
            member
                .is_some_and(|member| member.keys.identity_key.verify(&message, &signature).is_ok())
        };
        let reporters = placement.reports.iter().map(|report| report.reporter).collect();
        // The model has no scores, by which a large set's sample is stratified.
        let is_sufficient = validators.get_members().len() > MAX_LANDMARK_COUNT
            || has_supermajority(validators, &reporters);
        require!(
            placement.reports.iter().all(is_signed) && is_sufficient,
            ValidExecution,
            "placement {placement_count} lacks signed reports from more than 2/3 of stake"
        );
        let (epoch, record) = (self.get_epoch(), self.epochs.last_mut().expect("epoch 0 exists"));
        record.placement_count += 1;
        if record.versions.active.has_feature(Feature::Suspension) {
            self.inactivity.apply_placement(epoch, &record.validators, placement);
        }
        Ok(())
    }

    fn apply_switch(&mut self, switch: &Switch, head: ChainHead) -> Result<(), Violation> {
        let (epoch, current) = (self.get_epoch(), self.get_current());
        let (Some(session), Some(transcript)) = (&current.next_session, &current.next_transcript)
        else {
            return Err(describe!(GatedSwitch, "epoch {epoch} switched without a transcript"));
        };
        let (SignedHandoff { statement, signature }, incoming) =
            (&switch.handoff, &session.recipients);
        require!(
            statement.validator_set_hash == incoming.get_hash(),
            StakeChanges,
            "the set after epoch {epoch} is not the result of the changes before its freeze"
        );
        require!(
            (statement.epoch, statement.group_key) == (epoch.next(), transcript.get_group_key()),
            GatedSwitch,
            "the switch from epoch {epoch} names another epoch or key"
        );
        let key = EpochKey { chain_id: self.chain.chain_id, epoch, group_key: current.group_key };
        let is_endorsed = key.verify(&statement.encode_message(), signature).is_ok();
        require!(is_endorsed, GatedSwitch, "the key of epoch {epoch} did not endorse the switch");
        let (hash, version) = (statement.compute_hash(), current.versions.next);
        let domains = VoteDomains::new(
            self.chain.chain_id,
            statement.epoch,
            hash,
            version,
            &Lineage::default(),
        );
        let record = EpochRecord::new(
            incoming.clone(),
            transcript.clone(),
            head.block_hash,
            domains,
            version,
        );
        self.incoming = Some((record, Height(head.height.0 + TAIL_LENGTH)));
        Ok(())
    }
}
