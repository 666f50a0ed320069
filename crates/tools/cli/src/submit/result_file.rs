//! The file that receives the result of each transfer.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use heronfield_console::UnknownOutcome;
use heronfield_files::{Access, OutputFile};
use heronfield_protocol::OperationId;
use heronfield_submission::execution::WriteStatus;

/// Passes each id in a result file to a visitor, with its status.
type ResultReader =
    fn(&mut dyn BufRead, &mut dyn FnMut(OperationId, WriteStatus)) -> io::Result<()>;

/// The number of results of each id, indexed by [`WriteStatus`]. Several debtor agents may share an id.
type StatusCounts = HashMap<OperationId, [u32; 3]>;

/// A result file whose location is checked before anything is sent, and which replaces an earlier
/// one only when it is complete.
pub(super) struct ResultFile {
    path: PathBuf,
}

impl ResultFile {
    pub(super) fn create_for_input(path: PathBuf, input_path: &Path) -> Result<Self> {
        let resolved_path = path.canonicalize().ok();
        ensure!(
            resolved_path.is_none() || resolved_path != input_path.canonicalize().ok(),
            "--results must not name the input file"
        );
        ensure!(
            resolved_path.is_none_or(|path| path.is_file()),
            "--results {} is not a regular file",
            path.display()
        );
        let result_file = Self { path };
        result_file.create_temporary_file().with_context(|| {
            format!(
                "cannot create {}; choose another path with --results",
                result_file.path.display()
            )
        })?;
        Ok(result_file)
    }

    fn create_temporary_file(&self) -> io::Result<OutputFile> {
        OutputFile::start_file(&self.path, Access::Private)
    }

    /// Writes the results and returns their path. If that would replace a known result with a
    /// different one, they go to a numbered file instead, such as `FILE.results.2.csv`.
    pub(super) fn write_content(
        mut self,
        write: impl Fn(&mut dyn Write) -> io::Result<()>,
        read: ResultReader,
    ) -> Result<PathBuf> {
        let mut replace_file = || -> io::Result<()> {
            if self.path.exists() {
                self.path = choose_path(&self.path, &list_statuses(&write, read)?, read);
            }
            let mut writer = BufWriter::new(self.create_temporary_file()?);
            write(&mut writer)?;
            writer.into_inner()?.commit_replacement()
        };
        replace_file().with_context(|| {
            UnknownOutcome(format!(
                "cannot write {}; submit the same file again to get the results",
                self.path.display()
            ))
        })?;
        Ok(self.path)
    }
}

fn list_statuses(
    write: impl Fn(&mut dyn Write) -> io::Result<()>,
    read: ResultReader,
) -> io::Result<StatusCounts> {
    let (mut content, mut statuses) = (Vec::new(), StatusCounts::new());
    write(&mut content)?;
    read(&mut content.as_slice(), &mut |id, status| {
        statuses.entry(id).or_default()[status as usize] += 1;
    })?;
    Ok(statuses)
}

/// Returns the first of `path` and its numbered variants that has no known result that differs from `statuses`.
fn choose_path(path: &Path, statuses: &StatusCounts, read: ResultReader) -> PathBuf {
    let is_replaceable = |path: &PathBuf| {
        let (mut has_results, mut loses_result) = (false, false);
        let mut remaining_counts = statuses.clone();
        let mut visit = |id, status: WriteStatus| {
            has_results = true;
            if status != WriteStatus::Unknown
                && let Some(counts) = remaining_counts.get_mut(&id)
            {
                let count = &mut counts[status as usize];
                loses_result |= *count == 0;
                *count = count.saturating_sub(1);
            }
        };
        let is_read = File::open(path)
            .and_then(|file| read(&mut BufReader::new(file), &mut visit))
            .is_ok();
        // A file that cannot be read, as after a spreadsheet has saved it, may hold any result.
        let is_empty = path.metadata().map_or(true, |metadata| metadata.len() == 0);
        is_empty || (is_read && has_results && !loses_result)
    };
    let extension = path.extension().unwrap_or_default();
    let variants = (2_u64..).map(|number| {
        path.with_extension(number.to_string())
            .with_added_extension(extension)
    });
    let mut paths = [path.to_owned()].into_iter().chain(variants);
    paths
        .find(is_replaceable)
        .expect("a missing file is replaceable")
}

#[cfg(test)]
mod tests {
    use heronfield_csv::read_results;

    use super::*;

    #[test]
    fn replace_only_a_readable_file_without_the_result() {
        const ID: &str = "083f3618-cb13-8850-9ed3-a8de3936ed72";
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("results.csv");
        let text = format!("row,source_id,id,status,result,sequence\n2,a,{ID},applied,ok,1\n");
        let rejected = text.replace("applied", "rejected");
        let statuses =
            list_statuses(|output| output.write_all(rejected.as_bytes()), read_results).unwrap();
        for (content, is_replaceable) in [
            (format!("{rejected}3,a,{ID},rejected,ok,2\n"), false),
            (text.replace("applied", "unknown"), true),
            (text.replace("applied", "rejected"), true),
            (text.replace("083f", "083e"), true),
            (text.replace(',', ";"), false),
            (
                text.replace("row", "note,row").replace("2,a", "x,2,a"),
                false,
            ),
            (text.replace(ID, &ID.to_uppercase()), false),
            (text, false),
        ] {
            std::fs::write(&path, &content).unwrap();
            let actual = choose_path(&path, &statuses, read_results);
            assert_eq!(actual == path, is_replaceable, "{content}");
        }
    }
}
