//! The file that receives the result of each transfer.

use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use heronfield_files::{Access, OutputFile};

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
        (result_file.create_temporary_file()).with_context(|| {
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

    pub(super) fn write_content(
        self,
        write: impl FnOnce(&mut BufWriter<OutputFile>) -> io::Result<()>,
    ) -> Result<PathBuf> {
        let replace_file = || -> io::Result<()> {
            let mut writer = BufWriter::new(self.create_temporary_file()?);
            write(&mut writer)?;
            writer.into_inner()?.commit_replacement()
        };
        replace_file().with_context(|| {
            format!(
                "cannot write {}; submit the same file again to get the results",
                self.path.display()
            )
        })?;
        Ok(self.path)
    }
}
