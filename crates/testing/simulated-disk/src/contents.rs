//! The cached and the durable contents of one file.

use rand::{Rng, RngExt};

/// The unit that a device writes independently of the others.
const DEVICE_SECTOR_SIZE: usize = 512;

/// What happens to unsynced changes when power is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// Each sector is dropped, torn or kept, and each directory change is dropped or kept.
    Random,
    /// Every unsynced change is lost.
    DropAll,
    /// Every unsynced change survives.
    KeepAll,
    /// The given number of bytes at the start of each unsynced write survive, and nothing else.
    KeepPrefix(usize),
    /// Every change survives except the given number of bytes at the start of each unsynced write.
    DropPrefix(usize),
}

impl PowerLoss {
    /// Returns the probability that a change survives in one file or directory.
    pub(crate) fn draw_survival_probability(self, random: &mut impl Rng) -> f64 {
        match self {
            Self::Random => [0.0, 0.5, 0.5, 0.9, 1.0][random.random_range(0..5)],
            Self::DropAll | Self::KeepPrefix(_) => 0.0,
            Self::KeepAll | Self::DropPrefix(_) => 1.0,
        }
    }
}

/// Which calls on a file fail. The fault belongs to the inode, so replacing the file ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    /// A read of the byte at this offset fails with `EIO`.
    Byte(u64),
    /// Like [`Self::Byte`], and so does a write of a part of that byte's sector, which must read the rest.
    Sector(u64),
    /// Opening fails with `EIO`.
    Inode,
    /// Opening fails with `EACCES`.
    Permission,
    /// Opening fails with `EMFILE`.
    Descriptors,
}

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, data: Vec<u8> },
    SetLength(usize),
}

#[derive(Clone, Debug, Default)]
pub struct FileContents {
    cached: Vec<u8>,
    synced: Vec<u8>,
    unsynced_changes: Vec<Change>,
    pub read_fault: Option<ReadFault>,
}

fn write_bytes(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if data.is_empty() {
        return;
    }
    let end_offset = offset + data.len();
    if bytes.len() < end_offset {
        bytes.resize(end_offset, 0);
    }
    bytes[offset..end_offset].copy_from_slice(data);
}

/// Writes each device sector of `data` with `probability`. Half of the others are torn.
fn write_random_sectors(
    bytes: &mut Vec<u8>,
    mut offset: usize,
    mut data: &[u8],
    probability: f64,
    random: &mut impl Rng,
) {
    if random.random_bool(probability) && bytes.len() < offset + data.len() {
        bytes.resize(offset + data.len(), 0);
    }
    while !data.is_empty() {
        let length = (DEVICE_SECTOR_SIZE - offset % DEVICE_SECTOR_SIZE).min(data.len());
        if random.random_bool(probability) {
            write_bytes(bytes, offset, &data[..length]);
        } else if probability > 0.0 && random.random() {
            write_bytes(bytes, offset, &data[..random.random_range(0..length)]);
        }
        offset += length;
        data = &data[length..];
    }
}

impl FileContents {
    pub fn get_cached_bytes(&self) -> &[u8] {
        &self.cached
    }

    pub fn has_unsynced_changes(&self) -> bool {
        !self.unsynced_changes.is_empty()
    }

    pub fn write_at(&mut self, offset: usize, data: &[u8]) {
        write_bytes(&mut self.cached, offset, data);
        let data = data.to_vec();
        self.unsynced_changes.push(Change::Write { offset, data });
    }

    pub fn set_length(&mut self, length: usize) {
        self.cached.resize(length, 0);
        self.unsynced_changes.push(Change::SetLength(length));
    }

    pub fn sync_changes(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            match change {
                Change::Write { offset, data } => write_bytes(&mut self.synced, offset, &data),
                Change::SetLength(length) => self.synced.resize(length, 0),
            }
        }
    }

    /// Applies the part of the unsynced changes that survives, and discards the cache.
    pub fn lose_power(&mut self, power_loss: PowerLoss, random: &mut impl Rng) {
        if self.unsynced_changes.is_empty() {
            return;
        }
        let probability = power_loss.draw_survival_probability(random);
        let synced = &mut self.synced;
        for change in self.unsynced_changes.drain(..) {
            match (change, power_loss) {
                (Change::SetLength(length), _) if random.random_bool(probability) => {
                    synced.resize(length, 0);
                }
                (Change::SetLength(_), _) => {}
                (Change::Write { offset, data }, PowerLoss::KeepPrefix(length)) => {
                    write_bytes(synced, offset, &data[..length.min(data.len())]);
                }
                (Change::Write { offset, data }, PowerLoss::DropPrefix(length)) => {
                    write_bytes(synced, offset + length, &data[length.min(data.len())..]);
                }
                (Change::Write { offset, data }, _) => {
                    write_random_sectors(synced, offset, &data, probability, random);
                }
            }
        }
        self.cached.clone_from(synced);
    }

    pub fn flip_bit(&mut self, bit_index: u64) {
        for bytes in [&mut self.cached, &mut self.synced] {
            if let Some(byte) = bytes.get_mut((bit_index / 8) as usize) {
                *byte ^= 1 << (bit_index % 8);
            }
        }
    }
}
