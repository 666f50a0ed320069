//! The options with which an offline verifier rejects what only retired keys have signed.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use heronfield_membership::read_proof_file;
use heronfield_protocol::{Committee, Digest, EpochProof, StableCertificate};

/// What the verifier knows beyond the genesis file.
#[derive(Debug, Args)]
pub struct TrustOptions {
    /// An epochs.json that you trust; refuse what only the keys of an earlier epoch, or of another chain, have signed
    #[arg(long = "epochs", value_name = "FILE")]
    epochs_file: Option<PathBuf>,
    /// The same for the epoch with this fingerprint, as the operators publish it
    #[arg(long, value_name = "FINGERPRINT", value_parser = parse_fingerprint)]
    trusted_epoch: Option<Digest>,
}

fn parse_fingerprint(text: &str) -> Result<Digest> {
    let bytes = hex::FromHex::from_hex(text.trim());
    bytes.map(Digest).context("expected 64 hexadecimal digits")
}

impl TrustOptions {
    /// Fails unless `certificate`, which `proofs` have verified, holds even if all keys that retired before the trusted
    /// epoch have leaked. `first` is the committee of the genesis file, and `None` stands for its opening state.
    pub fn check_certificate(
        &self,
        first: &Committee,
        proofs: &[EpochProof],
        certificate: Option<&StableCertificate>,
    ) -> Result<()> {
        let saved = match &self.epochs_file {
            Some(path) => read_proof_file(path, first)
                .with_context(|| format!("cannot use {}", path.display()))?,
            None => first.clone(),
        };
        if let Some(conflict) = proofs.iter().find_map(|proof| saved.find_conflict(proof)) {
            bail!("epoch_conflict: {conflict}");
        }
        let newest = saved.follow_proofs(proofs)?;
        let pinned = match self.trusted_epoch {
            None => &saved,
            Some(fingerprint) => newest.list_committees().find(|committee| committee.get_fingerprint() == fingerprint).with_context(|| {
                format!(
                    "superseded or forged: the proofs end at epoch {}, and none leads to --trusted-epoch {fingerprint}; \
                     get a newer receipt or backup",
                    newest.get_epoch()
                )
            })?,
        };
        // A further option must never accept more.
        let trusted = std::cmp::max_by_key(&saved, pinned, |committee| committee.get_epoch());
        let Some(certificate) = certificate else {
            return Ok(());
        };
        let (checkpoint, epoch) = (certificate.statement, certificate.statement.get_epoch());
        certificate.verify_signatures(newest.find_committee(epoch).unwrap_or(&newest))?;
        ensure!(
            epoch > trusted.get_epoch() || trusted.trusts_checkpoint(&checkpoint),
            "superseded: the certificate is of epoch {epoch}, but epoch {} has begun; `receipt get` gives a new receipt of \
             any record, and `backup create` a new backup",
            trusted.get_epoch()
        );
        Ok(())
    }
}
