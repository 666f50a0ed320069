//! The states that several stopped replicas hold together.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::{Checkpoint, Committee, Digest, Genesis, StateSummary, Statement};
use heronfield_state_files::certified::ClaimedState;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::Geometry;
use heronfield_state_files::ids::IdManifest;
use heronfield_storage::FileSystem;

use super::{StateInventory, are_sealed_roots, find_missing_file};
use crate::offline::StoredState;
use crate::offline::ids::IdInventory;

/// A certified state of which several replicas each hold a part.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SplitState {
    claim: ClaimedState,
    sealed_roots: Vec<Digest>,
    id_manifest: Option<IdManifest>,
}

impl SplitState {
    /// Returns the newest state of `inventories`, of any epoch, of which each file is intact in one of them.
    pub fn find_newest_state(
        genesis: &Genesis,
        committee: &Committee,
        inventories: &[&StateInventory],
    ) -> Option<Self> {
        let geometry = Geometry::new(&genesis.parameters);
        let opening = genesis.build_checkpoint(committee);
        let assemble_state = |holder: &&StateInventory| {
            let claim = holder.claim.clone()?;
            let state = claim.clone().verify_certificate(committee, &opening)?;
            state.certificate.as_ref()?;
            let sealed_roots = assemble_roots(geometry, &state.summary, holder, inventories)?;
            let id_inventories = Vec::from_iter(inventories.iter().map(|inventory| &inventory.ids));
            let id_manifest =
                IdInventory::assemble_index(geometry, &state.summary, &id_inventories).ok()?;
            find_missing_file(geometry, &state.summary, &sealed_roots, inventories)
                .is_none()
                .then_some(Self {
                    claim,
                    sealed_roots,
                    id_manifest,
                })
        };
        inventories
            .iter()
            .filter_map(assemble_state)
            .max_by_key(|state| {
                let checkpoint = state.get_checkpoint()?;
                Some((checkpoint.get_epoch(), checkpoint.get_position()))
            })
    }

    /// Returns the checkpoint, or `None` for the opening state.
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.claim.certificate.as_ref()?.statement)
    }

    /// Returns whether `inventory` has an image or a sealed segment of this state, or its checkpoint.
    pub fn has_part_in(&self, inventory: &StateInventory) -> bool {
        let has_root =
            |(&number, root): (&u64, &Digest)| self.sealed_roots.get(number as usize) == Some(root);
        inventory.get_certificate().map(|stored| stored.statement) == self.get_checkpoint()
            || inventory.file_roots.iter().any(has_root)
            || self
                .claim
                .summary
                .images
                .iter()
                .any(|image| inventory.images.contains(image))
    }

    /// Verifies the certificate and the roots, and returns this state with the files in `state_path`.
    pub fn open_directory(
        &self,
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        committee: &Committee,
        state_path: &Path,
    ) -> Option<StoredState> {
        let geometry = Geometry::new(&genesis.parameters);
        let opening = genesis.build_checkpoint(committee);
        let certified = self.claim.clone().verify_certificate(committee, &opening)?;
        let has_ids_root =
            self.id_manifest.as_ref().map(IdManifest::compute_root) == certified.summary.ids_root;
        (has_ids_root && are_sealed_roots(geometry, &certified.summary, &self.sealed_roots)).then(
            || StoredState {
                committee: committee.clone(),
                opening,
                geometry,
                directory: Directory::new(Arc::clone(file_system), state_path),
                archives: Vec::new(),
                certified,
                sealed_roots: self.sealed_roots.clone(),
                reported_id_manifest: self.id_manifest.clone(),
                reserved_bytes: 0,
                is_removed: false,
            },
        )
    }
}

/// Returns the sealed roots of `summary`: those that one of `inventories` has stored, continued by
/// those of the files of `holder`.
fn assemble_roots(
    geometry: Geometry,
    summary: &StateSummary,
    holder: &StateInventory,
    inventories: &[&StateInventory],
) -> Option<Vec<Digest>> {
    let mut prefixes = inventories.iter().flat_map(|source| {
        let stored_roots = [&source.certified_roots[..], &source.unverified_roots].concat();
        [source.certified_roots.clone(), stored_roots]
    });
    prefixes.find_map(|prefix| {
        let get_root = |number| {
            prefix
                .get(number as usize)
                .or_else(|| holder.file_roots.get(&number))
                .copied()
        };
        let numbers = 0..geometry.get_segment_number(summary.record_count);
        let roots = numbers.map(get_root).collect::<Option<Vec<_>>>()?;
        are_sealed_roots(geometry, summary, &roots).then_some(roots)
    })
}
