//! The JSON files that operators receive from one another, genesis files and proposals: checking them never panics.

#![no_main]

use heronfield_formats::governance::ProposalFile;
use heronfield_protocol::{ClusterId, Committee, Genesis, PublicKey};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(genesis) = serde_json::from_slice::<Genesis>(bytes)
        && genesis.validate_fields().is_ok()
    {
        genesis.build_checkpoint(&genesis.build_committee());
    }
    if let Ok(file) = serde_json::from_slice::<ProposalFile>(bytes) {
        let committee = Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 4]);
        let _ = (file.verify_possession(&committee), file.parse_proposal());
    }
});
