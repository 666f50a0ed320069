//! The encodings of format version 1, in which stored blocks and genesis files keep their digests.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, RulesVersion};

/// The first `u32` of a version 1 block header. It is the epoch, where later headers have their rules.
pub(crate) const V1_HEADER_PREFIX: u32 = 0;

/// Writes `header` without `rules` and `calendar_time`.
pub(crate) fn serialize_v1_header(
    header: &BlockHeader,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let position = (
        header.epoch,
        header.view,
        header.height,
        header.parent_digest,
    );
    (position, header.timestamp, &header.request_digests).serialize(writer)
}

/// Reads the fields that follow [`V1_HEADER_PREFIX`].
pub(crate) fn deserialize_v1_header(reader: &mut impl io::Read) -> io::Result<BlockHeader> {
    let (view, height, parent_digest, timestamp, request_digests) =
        BorshDeserialize::deserialize_reader(reader)?;
    Ok(BlockHeader {
        rules: RulesVersion::V1,
        epoch: Default::default(),
        view,
        height,
        parent_digest,
        timestamp,
        calendar_time: timestamp,
        request_digests,
    })
}

/// Writes nothing for `None`, so that a genesis file of an earlier format keeps its fingerprint.
pub(crate) fn serialize_if_present(
    value: &Option<impl BorshSerialize>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}
