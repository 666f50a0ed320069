//! The directories and files of a disk, with their cached and their durable entries.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

use rand::{Rng, RngExt};

use crate::contents::{FileContents, PowerLoss};

const ROOT_DIRECTORY_INDEX: usize = 0;

pub type FileId = u64;

#[derive(Clone, Copy, Debug)]
enum Node {
    File(FileId),
    Directory(usize),
}

type Entries = BTreeMap<String, Node>;

/// One atomic change to a directory. A rename sets both fields.
#[derive(Clone, Debug)]
struct EntryChange {
    removed_name: Option<String>,
    added_entry: Option<(String, Node)>,
}

impl EntryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(name) = &self.removed_name {
            entries.remove(name);
        }
        entries.extend(self.added_entry.clone());
    }
}

#[derive(Clone, Debug, Default)]
struct Directory {
    cached_entries: Entries,
    synced_entries: Entries,
    unsynced_changes: Vec<EntryChange>,
}

impl Directory {
    fn change_entries(&mut self, removed_name: Option<&str>, added_entry: Option<(&str, Node)>) {
        let change = EntryChange {
            removed_name: removed_name.map(str::to_owned),
            added_entry: added_entry.map(|(name, node)| (name.to_owned(), node)),
        };
        change.apply_to(&mut self.cached_entries);
        self.unsynced_changes.push(change);
    }

    /// Returns every node that the directory has now or could have after a power loss.
    fn list_possible_nodes(&self) -> impl Iterator<Item = Node> {
        let changes = self.unsynced_changes.iter();
        let added_nodes = changes.filter_map(|change| Some(change.added_entry.as_ref()?.1));
        self.synced_entries.values().copied().chain(added_nodes)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Inode {
    pub contents: FileContents,
    pub handle_count: usize,
}

#[derive(Clone, Debug)]
pub struct Tree {
    directories: Vec<Directory>,
    files: BTreeMap<FileId, Inode>,
    next_file_id: FileId,
}

fn collect_file_ids(nodes: impl Iterator<Item = Node>) -> BTreeSet<FileId> {
    let get_file_id = |node| match node {
        Node::File(file_id) => Some(file_id),
        Node::Directory(_) => None,
    };
    nodes.filter_map(get_file_id).collect()
}

impl Tree {
    pub fn new() -> Self {
        Self {
            directories: vec![Directory::default()],
            files: BTreeMap::new(),
            next_file_id: 0,
        }
    }

    pub fn get_file(&mut self, file_id: FileId) -> &mut Inode {
        let inode = self.files.get_mut(&file_id);
        inode.expect("a file with an entry or a handle is never collected")
    }

    pub fn check_exists(&self, path: &Path) -> io::Result<()> {
        self.find_node(path).map(drop)
    }

    pub fn find_file(&self, path: &Path) -> io::Result<FileId> {
        match self.find_node(path)? {
            Node::File(file_id) => Ok(file_id),
            Node::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn create_file(&mut self, path: &Path) -> io::Result<FileId> {
        let file_id = self.next_file_id;
        if self.find_file(path).is_ok() {
            self.remove_file(path)?;
        }
        self.add_node(path, Node::File(file_id))?;
        self.files.insert(file_id, Inode::default());
        self.next_file_id += 1;
        Ok(file_id)
    }

    pub fn create_directory(&mut self, path: &Path) -> io::Result<()> {
        if self.find_directory(path).is_err() {
            self.add_node(path, Node::Directory(self.directories.len()))?;
            self.directories.push(Directory::default());
        }
        Ok(())
    }

    pub fn create_hard_link(&mut self, source: &Path, destination: &Path) -> io::Result<()> {
        self.add_node(destination, Node::File(self.find_file(source)?))
    }

    pub fn remove_file(&mut self, path: &Path) -> io::Result<()> {
        self.find_file(path)?;
        self.remove_entry(path)
    }

    /// Removes a file, or a directory with its contents.
    pub fn remove_entry(&mut self, path: &Path) -> io::Result<()> {
        let (parent_index, name) = self.find_parent(path)?;
        self.directories[parent_index].change_entries(Some(name), None);
        Ok(())
    }

    pub fn rename_file(&mut self, source: &Path, destination: &Path) -> io::Result<()> {
        let node = Node::File(self.find_file(source)?);
        let (source_index, source_name) = self.find_parent(source)?;
        let (destination_index, destination_name) = self.find_parent(destination)?;
        let added_entry = Some((destination_name, node));
        if source_index == destination_index {
            self.directories[source_index].change_entries(Some(source_name), added_entry);
        } else {
            self.directories[source_index].change_entries(Some(source_name), None);
            self.directories[destination_index].change_entries(None, added_entry);
        }
        Ok(())
    }

    pub fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let directory = &self.directories[self.find_directory(path)?];
        Ok(directory.cached_entries.keys().cloned().collect())
    }

    pub fn list_files(&self, path: &Path) -> Vec<(PathBuf, u64)> {
        let Ok(file_id) = self.find_file(path) else {
            let names = self.list_directory(path).unwrap_or_default();
            let child_paths = names.into_iter().map(|name| path.join(name));
            return child_paths
                .flat_map(|path| self.list_files(&path))
                .collect();
        };
        vec![(path.to_owned(), self.get_file_length(file_id))]
    }

    pub fn has_unsynced_writes(&self, path: &Path) -> bool {
        self.find_node(path)
            .is_ok_and(|node| self.has_unsynced_writes_below(node))
    }

    pub fn sync_directory(&mut self, path: &Path) -> io::Result<()> {
        let directory_index = self.find_directory(path)?;
        let directory = &mut self.directories[directory_index];
        if !directory.unsynced_changes.is_empty() {
            for change in directory.unsynced_changes.drain(..) {
                change.apply_to(&mut directory.synced_entries);
            }
            self.collect_unreachable_files();
        }
        Ok(())
    }

    pub fn count_links(&self, file_id: FileId) -> usize {
        let directories = self.directories.iter();
        let nodes = directories.flat_map(|directory| directory.cached_entries.values());
        nodes
            .filter(|node| matches!(node, Node::File(other) if *other == file_id))
            .count()
    }

    pub fn get_used_space(&self) -> u64 {
        let directories = self.directories.iter();
        let nodes = directories.flat_map(|directory| directory.cached_entries.values().copied());
        let file_ids = collect_file_ids(nodes).into_iter();
        file_ids.map(|file_id| self.get_file_length(file_id)).sum()
    }

    pub fn close_handles(&mut self) {
        for inode in self.files.values_mut() {
            inode.handle_count = 0;
        }
    }

    pub fn lose_power(&mut self, power_loss: PowerLoss, random: &mut impl Rng) {
        for directory in &mut self.directories {
            let probability = power_loss.draw_survival_probability(random);
            for change in directory.unsynced_changes.drain(..) {
                if random.random_bool(probability) {
                    change.apply_to(&mut directory.synced_entries);
                }
            }
            directory.cached_entries = directory.synced_entries.clone();
        }
        for inode in self.files.values_mut() {
            inode.contents.lose_power(power_loss, random);
        }
        self.collect_unreachable_files();
    }

    fn has_unsynced_writes_below(&self, node: Node) -> bool {
        match node {
            Node::File(file_id) => {
                let inode = &self.files[&file_id];
                inode.handle_count > 0 && inode.contents.has_unsynced_changes()
            }
            Node::Directory(directory_index) => {
                let mut children = self.directories[directory_index].cached_entries.values();
                children.any(|&child| self.has_unsynced_writes_below(child))
            }
        }
    }

    fn get_file_length(&self, file_id: FileId) -> u64 {
        self.files[&file_id].contents.get_cached_bytes().len() as u64
    }

    fn collect_unreachable_files(&mut self) {
        let directories = self.directories.iter();
        let file_ids = collect_file_ids(directories.flat_map(Directory::list_possible_nodes));
        self.files
            .retain(|file_id, inode| inode.handle_count > 0 || file_ids.contains(file_id));
    }

    fn add_node(&mut self, path: &Path, node: Node) -> io::Result<()> {
        let (parent_index, name) = self.find_parent(path)?;
        let parent = &mut self.directories[parent_index];
        if parent.cached_entries.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        parent.change_entries(None, Some((name, node)));
        Ok(())
    }

    fn find_node(&self, path: &Path) -> io::Result<Node> {
        let mut node = Node::Directory(ROOT_DIRECTORY_INDEX);
        for component in path.components() {
            let name = match component {
                Component::RootDir | Component::CurDir => continue,
                Component::Normal(name) => name.to_str().ok_or(ErrorKind::InvalidFilename)?,
                _ => return Err(ErrorKind::Unsupported.into()),
            };
            let Node::Directory(directory_index) = node else {
                return Err(ErrorKind::NotADirectory.into());
            };
            let entries = &self.directories[directory_index].cached_entries;
            node = *entries.get(name).ok_or(ErrorKind::NotFound)?;
        }
        Ok(node)
    }

    fn find_directory(&self, path: &Path) -> io::Result<usize> {
        match self.find_node(path)? {
            Node::Directory(directory_index) => Ok(directory_index),
            Node::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    /// Returns the index of the parent directory of `path`, and the last component of `path`.
    fn find_parent<'a>(&self, path: &'a Path) -> io::Result<(usize, &'a str)> {
        let name = path.file_name().and_then(|name| name.to_str());
        let (parent, name) = path.parent().zip(name).ok_or(ErrorKind::InvalidFilename)?;
        Ok((self.find_directory(parent)?, name))
    }
}
