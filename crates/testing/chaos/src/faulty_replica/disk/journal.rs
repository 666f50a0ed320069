//! The record of everything that a replica has changed on disk and not yet synced.
//!
//! The journal is a directory beside the data directory. It outlives a killed process, as unsynced
//! data in the page cache does.
//!
//! ```text
//! INODE.contents    undo log of one file's writes, with the bytes that they replaced
//! INODE.file        hard link to that file, which reaches it under any name
//! INODE.entries     undo log of one directory's entries
//! NUMBER.pin        hard link to a file that such a log names
//! ```

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::undo_log::{Mark, UndoLog};

pub(super) const CONTENTS_EXTENSION: &str = "contents";
pub(super) const FILE_EXTENSION: &str = "file";
pub(super) const ENTRIES_EXTENSION: &str = "entries";

/// A write to `offset..end_offset`, or a change of length that affects that range.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ContentChange {
    pub is_write: bool,
    pub old_length: u64,
    pub offset: u64,
    pub end_offset: u64,
    /// The part of the range that lay below `old_length`.
    pub old_bytes: Vec<u8>,
}

/// What a path names.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Node {
    Missing,
    Directory,
    /// The file behind the pin with this name.
    File(String),
}

/// The change of one directory entry.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct EntryChange {
    pub path: String,
    pub old_node: Node,
    pub new_node: Node,
}

/// Changes within one directory that survive a power loss together or not at all.
pub(super) type AtomicChange = Vec<EntryChange>;

/// Records changes before they are made.
#[derive(Debug)]
pub(super) struct Journal {
    directory: PathBuf,
    open_files: Mutex<HashMap<u64, Weak<FileJournal>>>,
    entry_logs: Mutex<HashMap<u64, UndoLog<AtomicChange>>>,
}

impl Journal {
    pub fn open_journal(directory: &Path) -> io::Result<Arc<Self>> {
        fs::create_dir_all(directory)?;
        Ok(Arc::new(Self {
            directory: directory.to_owned(),
            open_files: Mutex::default(),
            entry_logs: Mutex::default(),
        }))
    }

    /// Returns the journal of the file at `path`, which all of its handles share. Without
    /// `is_writable`, returns one only if the file may have unsynced changes.
    pub fn open_file(
        self: &Arc<Self>,
        path: &Path,
        is_writable: bool,
    ) -> io::Result<Option<Arc<FileJournal>>> {
        let inode = fs::metadata(path)?.ino();
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&inode).and_then(Weak::upgrade) {
            return Ok(Some(file));
        }
        let link_path = self.get_path(inode, FILE_EXTENSION);
        match (link_path.exists(), is_writable) {
            (false, false) => return Ok(None),
            (false, true) => fs::hard_link(path, &link_path)?,
            (true, _) => {}
        }
        let log = Mutex::new(UndoLog::open_log(
            &self.get_path(inode, CONTENTS_EXTENSION),
        )?);
        let file = Arc::new(FileJournal {
            journal: self.clone(),
            inode,
            reader: File::open(link_path)?,
            log,
        });
        open_files.insert(inode, Arc::downgrade(&file));
        Ok(Some(file))
    }

    /// Returns what `path` names now, and keeps that file reachable.
    pub fn pin_node(&self, path: &Path) -> io::Result<Node> {
        if path.is_dir() {
            return Ok(Node::Directory);
        }
        let name = format!("{}.pin", rand::random::<u64>());
        match fs::hard_link(path, self.directory.join(&name)) {
            Ok(()) => Ok(Node::File(name)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Node::Missing),
            Err(error) => Err(error),
        }
    }

    /// Creates an empty file that has no name in the data directory yet.
    pub fn create_unnamed_file(&self) -> io::Result<tempfile::TempPath> {
        Ok(tempfile::NamedTempFile::new_in(&self.directory)?.into_temp_path())
    }

    /// Records that each path, all in one directory, is about to name the node beside it.
    pub fn record_entries<const N: usize>(&self, entries: [(&Path, Node); N]) -> io::Result<()> {
        let parent = entries[0].0.parent().ok_or(ErrorKind::InvalidInput)?;
        let mut change = AtomicChange::new();
        for (path, new_node) in entries {
            let old_node = self.pin_node(path)?;
            let path = std::path::absolute(path)?.to_string_lossy().into_owned();
            change.push(EntryChange {
                path,
                old_node,
                new_node,
            });
        }
        self.use_entry_log(parent, |log| log.append_record(&change))
    }

    /// Returns the changes that a sync of `directory` covers if it begins now.
    pub fn mark_entries(&self, directory: &Path) -> io::Result<Mark> {
        self.use_entry_log(directory, |log| Ok(log.get_mark()))
    }

    /// Forgets the changes of `directory` before `mark`.
    pub fn commit_entries(&self, directory: &Path, mark: Mark) -> io::Result<()> {
        let changes = self.use_entry_log(directory, |log| {
            let changes = log.read_records(mark)?;
            log.drop_records(mark)?;
            Ok(changes)
        })?;
        for entry in changes.into_iter().flatten() {
            for node in [entry.old_node, entry.new_node] {
                if let Node::File(pin_name) = node {
                    fs::remove_file(self.directory.join(pin_name))?;
                }
            }
        }
        Ok(())
    }

    fn use_entry_log<T>(
        &self,
        directory: &Path,
        action: impl FnOnce(&mut UndoLog<AtomicChange>) -> io::Result<T>,
    ) -> io::Result<T> {
        use std::collections::hash_map::Entry;
        let inode = fs::metadata(directory.join("."))?.ino();
        match self.entry_logs.lock().entry(inode) {
            Entry::Occupied(entry) => action(entry.into_mut()),
            Entry::Vacant(entry) => {
                action(entry.insert(UndoLog::open_log(&self.get_path(inode, ENTRIES_EXTENSION))?))
            }
        }
    }

    fn get_path(&self, inode: u64, extension: &str) -> PathBuf {
        self.directory.join(format!("{inode}.{extension}"))
    }
}

/// The unsynced changes of one file.
#[derive(Debug)]
pub(super) struct FileJournal {
    journal: Arc<Journal>,
    inode: u64,
    reader: File,
    log: Mutex<UndoLog<ContentChange>>,
}

impl FileJournal {
    /// Records a write of `size` bytes at `offset`.
    pub fn record_write(&self, offset: u64, size: usize) -> io::Result<()> {
        self.record_change(true, |_| offset..offset + size as u64)
    }

    /// Records that the length is about to become `length`.
    pub fn record_resize(&self, length: u64) -> io::Result<()> {
        self.record_change(false, |old_length| length.min(old_length)..old_length)
    }

    /// Returns the changes that a sync covers if it begins now.
    pub fn mark_changes(&self) -> Mark {
        self.log.lock().get_mark()
    }

    /// Forgets the changes before `mark`.
    pub fn commit_changes(&self, mark: Mark) -> io::Result<()> {
        self.log.lock().drop_records(mark)
    }

    fn record_change(
        &self,
        is_write: bool,
        get_range: impl FnOnce(u64) -> std::ops::Range<u64>,
    ) -> io::Result<()> {
        let mut log = self.log.lock();
        let old_length = self.reader.metadata()?.len();
        let range = get_range(old_length);
        let mut old_bytes = vec![0; range.end.min(old_length).saturating_sub(range.start) as usize];
        self.reader.read_exact_at(&mut old_bytes, range.start)?;
        let (offset, end_offset) = (range.start, range.end);
        log.append_record(&ContentChange {
            is_write,
            old_length,
            offset,
            end_offset,
            old_bytes,
        })
    }
}

impl Drop for FileJournal {
    /// Unlinks a fully synced file from the journal, so that deleting it frees its space.
    fn drop(&mut self) {
        let mut open_files = self.journal.open_files.lock();
        let is_reopened = open_files
            .get(&self.inode)
            .is_none_or(|file| !std::ptr::eq(file.as_ptr(), self));
        if !is_reopened && self.log.get_mut().is_empty() {
            open_files.remove(&self.inode);
            for extension in [CONTENTS_EXTENSION, FILE_EXTENSION] {
                // An orphaned file only wastes space until the next power loss.
                let _ = fs::remove_file(self.journal.get_path(self.inode, extension));
            }
        }
    }
}
