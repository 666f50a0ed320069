//! A status report as text for a terminal.

use std::fmt::{self, Display};

use heronfield_console::format_table;
use heronfield_protocol::status::{Phase, RecoveryProgress};

use super::report::{EvidenceReport, ReplicaReport, ReplicaRole, ReplicaState, StatusReport};

impl ReplicaReport {
    /// Describes why the replica is not ready. Empty if it is.
    pub(super) fn describe_condition(&self) -> String {
        match (&self.error, self.recovery) {
            (Some(error), _) => format!("{}: {error}", self.address),
            (None, Some(progress)) if !self.is_ready() => describe_progress(progress),
            (None, _) => String::new(),
        }
    }

    fn format_row(&self) -> [String; 10] {
        let format_number =
            |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
        let state = match self.state {
            ReplicaState::Ready => "ready",
            ReplicaState::NotReady => "not_ready",
            ReplicaState::Unreachable => "unreachable",
        };
        [
            self.index.to_string(),
            state.into(),
            match self.role {
                ReplicaRole::Observer => "observer",
                ReplicaRole::Voter if self.is_leader => "leader",
                ReplicaRole::Voter => "",
            }
            .into(),
            format_number(self.view),
            format_number(self.height),
            format_number(self.stable_checkpoint),
            self.state_root
                .map_or("-".into(), |root| format!("{root:.12}")),
            // A faulty replica chooses this text.
            self.version.as_ref().map_or("-".into(), |version| {
                version.escape_debug().take(32).collect()
            }),
            match self.rules_version.zip(self.max_rules_version) {
                Some((active, max)) if max > active => format!("{active} (has {max})"),
                Some((active, _)) => active.to_string(),
                None => "-".into(),
            },
            self.describe_condition(),
        ]
    }
}

impl Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "REPLICA",
            "STATE",
            "ROLE",
            "VIEW",
            "HEIGHT",
            "CHECKPOINT",
            "STATE ROOT",
            "VERSION",
            "RULES",
            "DETAIL",
        ];
        let table = format_table(
            header,
            self.list_all_replicas().map(ReplicaReport::format_row),
        );
        // The replicas refuse a retired TLS key, which says nothing about their state.
        let has_answer = self.replicas.iter().any(|replica| replica.error.is_none());
        match &self.retirement {
            Some(retirement) if has_answer => write!(formatter, "{table}\n{retirement}")?,
            Some(retirement) => formatter.write_str(retirement)?,
            None => formatter.write_str(&table)?,
        }
        let epochs = self
            .replicas
            .iter()
            .filter_map(|replica| replica.epoch.zip(replica.epoch_fingerprint));
        if let Some((epoch, fingerprint)) = epochs.max().filter(|(epoch, _)| epoch.0 > 0) {
            write!(formatter, "\nEpoch {epoch}, fingerprint {fingerprint}")?;
        }
        if let Some(conflict) = self.epoch_conflict {
            write!(formatter, "\nALARM: {conflict}")?;
        }
        for ReplicaReport {
            index,
            alarms,
            evidence,
            ..
        } in self.list_all_replicas()
        {
            // A faulty replica chooses this text, so control characters must not reach the terminal.
            for (kind, message) in alarms {
                write!(
                    formatter,
                    "\nALARM on replica {index}: {kind:?}: {message:?}"
                )?;
            }
            for EvidenceReport {
                signer,
                kind,
                position,
                ..
            } in evidence
            {
                write!(
                    formatter,
                    "\nEVIDENCE on replica {index}: replica {signer} signed two {kind} messages for {position:?}"
                )?;
            }
        }
        Ok(())
    }
}

fn describe_progress(progress: RecoveryProgress) -> String {
    let mut text = String::from(match progress.phase {
        Phase::Verifying => "verifying the state on disk",
        Phase::Transferring => "fetching state from peers",
        Phase::Handshake => "waiting for the start-up handshake",
        Phase::CatchingUp => "catching up",
        Phase::Fenced => "voting record lost, waiting for a new view",
        Phase::Ready => "ready",
        Phase::Stopping => "stopping",
        Phase::Retired => "retired: its keys belong to an earlier epoch",
        Phase::ClockSkewed => "not voting: its clock is wrong",
        Phase::NotVoting => "not voting: blocks commit without it",
        Phase::NotExecuting => "not executing: it is behind the commits",
        Phase::NoQuorum => "no quorum: too few peers are connected",
        Phase::NoCommits => {
            "no commits: too few replicas can vote, or they do not all reach each other"
        }
    });
    if let Some(percent) = progress
        .completed
        .saturating_mul(100)
        .checked_div(progress.total)
    {
        text += &format!(", {percent}%");
    }
    if let Some(remaining_ms) = progress.remaining_ms {
        text += &format!(", about {} s left", remaining_ms.div_ceil(1000));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn describe_phase_with_percentage_and_time_left() {
        let progress = RecoveryProgress {
            phase: Phase::Transferring,
            completed: 1,
            total: 4,
            remaining_ms: Some(2500),
        };
        assert_eq!(
            describe_progress(progress),
            "fetching state from peers, 25%, about 3 s left"
        );
    }
}
