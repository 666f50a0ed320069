//! A tree over the hashes of ids, in which each node holds the checksums of its children.
//!
//! A lost write, or a database and a log from different times, leaves old rows that are intact by
//! themselves. A bucket therefore proves that an id is absent only if it is reached from the root.

use heronfield_protocol::{Digest, OperationId};
use rusqlite::Connection;

use super::IndexError;
use super::rows::{BRANCHES, BUCKETS, KEY_END, Table, decode_numbers, encode_numbers};

const CHILD_COUNT: usize = 16;
/// Four full buckets fit in a page.
const MAX_BUCKET_LENGTH: usize = 60;
/// A bucket at this depth covers 128 hashes, and is not split.
const MAX_DEPTH: u32 = 14;

/// The hash of an id and the record index of its entry.
pub(crate) type Slot = [u64; 2];

pub(crate) fn hash_id(id: OperationId) -> u64 {
    let digest = Digest::hash_bytes("heronfield/id-index", &id.0);
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) % KEY_END
}

/// The checksum of a node's row, with the lowest bit replaced by whether the node is a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Link(pub u64);

impl Link {
    fn new(checksum: u64, is_branch: bool) -> Self {
        Self(checksum & !1 | u64::from(is_branch))
    }

    fn is_branch(self) -> bool {
        self.0 & 1 == 1
    }

    /// Writes an empty tree, and returns its root.
    pub fn create_tree(connection: &Connection) -> Result<Self, IndexError> {
        Position::ROOT.write_slots(connection, &[])
    }

    /// Returns the slots of `hash` below this root.
    pub fn find_slots(self, connection: &Connection, hash: u64) -> Result<Vec<Slot>, IndexError> {
        let (mut position, mut link) = (Position::ROOT, self);
        loop {
            match position.read_node(connection, link)? {
                Node::Branch(links) => {
                    let child_index = position.get_child_index(hash);
                    (position, link) = (position.get_child(child_index), Self(links[child_index]));
                }
                Node::Bucket(mut slots) => {
                    slots.retain(|slot| slot[0] == hash);
                    return Ok(slots);
                }
            }
        }
    }

    /// Passes every slot below this root to `visit`.
    pub fn visit_slots(
        self,
        connection: &Connection,
        mut visit: impl FnMut(Slot),
    ) -> Result<(), IndexError> {
        let mut pending = vec![(Position::ROOT, self)];
        while let Some((position, link)) = pending.pop() {
            match position.read_node(connection, link)? {
                Node::Branch(links) => pending.extend(
                    (0..CHILD_COUNT).map(|index| (position.get_child(index), Self(links[index]))),
                ),
                Node::Bucket(slots) => slots.into_iter().for_each(&mut visit),
            }
        }
        Ok(())
    }

    /// Adds `slots` below this root, and returns the new root. The buckets that change lose their
    /// slots below the record index `start_index`.
    pub fn insert_slots(
        self,
        connection: &Connection,
        slots: &mut [Slot],
        start_index: u64,
    ) -> Result<Self, IndexError> {
        slots.sort_unstable();
        Position::ROOT.insert_slots(connection, self, slots, start_index)
    }
}

enum Node {
    Branch([u64; CHILD_COUNT]),
    Bucket(Vec<Slot>),
}

/// The range of hashes that a node covers.
#[derive(Clone, Copy)]
struct Position {
    first_hash: u64,
    depth: u32,
}

impl Position {
    const ROOT: Self = Self {
        first_hash: 0,
        depth: 0,
    };

    fn get_child_width(self) -> u64 {
        KEY_END / (CHILD_COUNT as u64).pow(self.depth + 1)
    }

    fn get_child_index(self, hash: u64) -> usize {
        ((hash - self.first_hash) / self.get_child_width()) as usize
    }

    fn get_child(self, child_index: usize) -> Self {
        Self {
            first_hash: self.first_hash + child_index as u64 * self.get_child_width(),
            depth: self.depth + 1,
        }
    }

    /// Returns the part of the sorted `slots` that belongs to a child.
    fn select_slots(self, slots: &[Slot], child_index: usize) -> &[Slot] {
        let find_start =
            |index| slots.partition_point(|slot| self.get_child_index(slot[0]) < index);
        &slots[find_start(child_index)..find_start(child_index + 1)]
    }

    /// A branch and its first child have the same first hash, so the key of a branch adds its depth.
    fn locate_row(self, is_branch: bool) -> (Table, u64) {
        match is_branch {
            true => (BRANCHES, self.first_hash + u64::from(self.depth)),
            false => (BUCKETS, self.first_hash),
        }
    }

    fn read_node(self, connection: &Connection, link: Link) -> Result<Node, IndexError> {
        let is_branch = link.is_branch();
        let (table, key) = self.locate_row(is_branch);
        let row = table
            .find_row(connection, key)?
            .filter(|row| row.key == key && Link::new(row.checksum, is_branch) == link);
        let node = row.and_then(|row| match is_branch {
            true => decode_numbers(&row.value).next().map(Node::Branch),
            false => Some(Node::Bucket(decode_numbers(&row.value).collect())),
        });
        node.ok_or(IndexError::Damaged("the rows are from different updates"))
    }

    fn write_node(
        self,
        connection: &Connection,
        is_branch: bool,
        numbers: &[u64],
    ) -> Result<Link, IndexError> {
        let (table, key) = self.locate_row(is_branch);
        let checksum = table.write_row(connection, key, &encode_numbers(numbers))?;
        Ok(Link::new(checksum, is_branch))
    }

    /// Writes the sorted `slots` as one bucket, or as a subtree if they do not fit.
    fn write_slots(self, connection: &Connection, slots: &[Slot]) -> Result<Link, IndexError> {
        if slots.len() <= MAX_BUCKET_LENGTH || self.depth == MAX_DEPTH {
            return self.write_node(connection, false, slots.as_flattened());
        }
        let mut links = [0; CHILD_COUNT];
        for (index, link) in links.iter_mut().enumerate() {
            *link = (self
                .get_child(index)
                .write_slots(connection, self.select_slots(slots, index))?)
            .0;
        }
        self.write_node(connection, true, &links)
    }

    fn insert_slots(
        self,
        connection: &Connection,
        link: Link,
        new_slots: &[Slot],
        start_index: u64,
    ) -> Result<Link, IndexError> {
        if new_slots.is_empty() {
            return Ok(link);
        }
        match self.read_node(connection, link)? {
            Node::Branch(mut links) => {
                for (index, link) in links.iter_mut().enumerate() {
                    let (child, slots) =
                        (self.get_child(index), self.select_slots(new_slots, index));
                    *link = (child.insert_slots(connection, Link(*link), slots, start_index)?).0;
                }
                self.write_node(connection, true, &links)
            }
            Node::Bucket(mut slots) => {
                slots.retain(|&[_, record_index]| record_index >= start_index);
                slots.extend(new_slots);
                slots.sort_unstable();
                self.write_slots(connection, &slots)
            }
        }
    }
}
