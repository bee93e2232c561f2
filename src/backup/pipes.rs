//! Backups that pass through standard output, standard input or a named pipe.

use anyhow::{Context, ensure};
use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

/// Returns `None` unless `path` is `-`, which stands for `standard_stream`, or a pipe.
fn open_stream(path: &Path, standard_stream: BorrowedFd<'_>, is_output: bool) -> anyhow::Result<Option<File>> {
    if path == Path::new("-") {
        ensure!(!standard_stream.is_terminal(), "it is a terminal; use a pipe or a file");
        return Ok(Some(standard_stream.try_clone_to_owned()?.into()));
    }
    let is_pipe = fs::metadata(path).is_ok_and(|metadata| metadata.file_type().is_fifo());
    Ok(is_pipe.then(|| File::options().read(!is_output).write(is_output).open(path)).transpose()?)
}

pub fn open_output_stream(path: &Path) -> anyhow::Result<Option<File>> {
    open_stream(path, io::stdout().as_fd(), true)
}

/// A restore reads its input more than once. So a stream is copied to a file without a name, and `path` is changed to lead
/// there for as long as the caller keeps the result.
pub fn spool_input_stream(path: &mut PathBuf) -> anyhow::Result<Option<File>> {
    let Some(mut stream) = open_stream(path, io::stdin().as_fd(), false)? else { return Ok(None) };
    let describe_error = || format!("cannot copy the backup to {}; set TMPDIR", std::env::temp_dir().display());
    let mut file = tempfile::tempfile().with_context(describe_error)?;
    io::copy(&mut stream, &mut file).with_context(describe_error)?;
    *path = format!("/proc/self/fd/{}", file.as_raw_fd()).into();
    Ok(Some(file))
}
