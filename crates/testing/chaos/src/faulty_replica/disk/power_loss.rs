//! Turns the files of a killed replica into what a power loss could have left of them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::RngExt;
use rand::rngs::StdRng;

use super::journal::{
    AtomicChange, CONTENTS_EXTENSION, ContentChange, ENTRIES_EXTENSION, FILE_EXTENSION, Node,
};
use super::undo_log::UndoLog;

/// The unit in which an unsynced write survives or is lost: less than the replica's sector, so
/// that its sectors tear.
const TEAR_SIZE: u64 = 512;

/// Undoes each unsynced change in `journal_directory` with `loss_probability`, and empties the
/// journal. A probability of 1 drops everything; a lower one tears and reorders.
pub fn apply_power_loss(
    journal_directory: &Path,
    loss_probability: f64,
    random: &mut StdRng,
) -> io::Result<()> {
    let mut paths = match fs::read_dir(journal_directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?
            .map(|entry| Ok(entry?.path()))
            .collect::<io::Result<Vec<_>>>()?,
    };
    paths.sort();
    let mut is_lost = || random.random_bool(loss_probability);
    let mut nodes = BTreeMap::new();
    for path in paths {
        match path.extension().and_then(|extension| extension.to_str()) {
            Some(CONTENTS_EXTENSION) => undo_contents(&path, &mut is_lost)?,
            Some(ENTRIES_EXTENSION) => choose_entries(&path, &mut is_lost, &mut nodes)?,
            _ => {}
        }
    }
    // Children come first, so that a lost directory takes them with it.
    for (path, node) in nodes.iter().rev() {
        restore_entry(Path::new(path), node, journal_directory)?;
    }
    fs::remove_dir_all(journal_directory)
}

fn undo_contents(log_path: &Path, is_lost: &mut impl FnMut() -> bool) -> io::Result<()> {
    let log = UndoLog::<ContentChange>::open_log(log_path)?;
    let file = File::options()
        .write(true)
        .open(log_path.with_extension(FILE_EXTENSION))?;
    let mut length = file.metadata()?.len();
    // The length is one value, so its changes are lost from the newest backwards.
    let mut is_length_lost = true;
    for change in log.read_records(log.get_mark())?.into_iter().rev() {
        if length != change.old_length {
            is_length_lost = is_length_lost && is_lost();
        }
        if is_length_lost {
            length = change.old_length;
        }
        let mut old_bytes = change.old_bytes;
        old_bytes.resize((change.end_offset - change.offset) as usize, 0);
        let mut offset = change.offset;
        while offset < change.end_offset {
            let end_offset = (offset + 1)
                .next_multiple_of(TEAR_SIZE)
                .min(change.end_offset);
            if if change.is_write {
                is_lost()
            } else {
                is_length_lost
            } {
                let range =
                    (offset - change.offset) as usize..(end_offset - change.offset) as usize;
                file.write_all_at(&old_bytes[range], offset)?;
            }
            offset = end_offset;
        }
    }
    file.set_len(length)
}

/// Adds to `nodes` what each changed path of one directory names after the power loss.
fn choose_entries(
    log_path: &Path,
    is_lost: &mut impl FnMut() -> bool,
    nodes: &mut BTreeMap<String, Node>,
) -> io::Result<()> {
    let log = UndoLog::<AtomicChange>::open_log(log_path)?;
    for change in log.read_records(log.get_mark())? {
        let has_survived = !is_lost();
        for entry in change {
            let node = nodes.entry(entry.path).or_insert(entry.old_node);
            if has_survived {
                *node = entry.new_node;
            }
        }
    }
    Ok(())
}

fn restore_entry(path: &Path, node: &Node, journal_directory: &Path) -> io::Result<()> {
    if *node == Node::Directory {
        return fs::create_dir_all(path);
    }
    if path.is_dir() {
        fs::remove_dir_all(path)?;
    } else if path.exists() {
        fs::remove_file(path)?;
    }
    match node {
        Node::File(pin_name) => fs::hard_link(journal_directory.join(pin_name), path),
        _ => Ok(()),
    }
}
