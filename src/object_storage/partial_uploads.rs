//! The files that interrupted uploads leave in a directory archive.
//!
//! `LocalFileSystem` writes an object as `NAME#NUMBER` first. It neither lists such a file nor can delete it.

use hearthdb_archive::PartialUpload;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// Concurrent uploads and deletions can remove any file or directory.
fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn parse_object_name(file_name: &str) -> Option<&str> {
    let (name, number) = file_name.split_once('#')?;
    (!number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit())).then_some(name)
}

/// Deletes the selected files below `directory` of the archive at `root`, durably.
pub(super) fn delete_files(root: &Path, directory: &str, select: &dyn Fn(PartialUpload) -> bool) -> io::Result<()> {
    let (path, mut has_deleted) = (root.join(directory), false);
    let mut visit_entry = |entry: fs::DirEntry| {
        let Ok(file_name) = entry.file_name().into_string() else { return Ok(()) };
        if entry.file_type()?.is_dir() {
            return delete_files(root, &format!("{directory}/{file_name}"), select);
        }
        let Some(name) = parse_object_name(&file_name) else { return Ok(()) };
        let metadata = entry.metadata()?;
        // A time in the future comes from a wrong clock, which must not postpone the deletion.
        let age = metadata.modified()?.elapsed().unwrap_or_else(|error| error.duration());
        if select(PartialUpload { path: format!("{directory}/{name}"), size_bytes: metadata.len(), age }) {
            fs::remove_file(entry.path())?;
            has_deleted = true;
        }
        Ok(())
    };
    ignore_not_found(
        fs::read_dir(&path).and_then(|mut entries| entries.try_for_each(|entry| ignore_not_found(visit_entry(entry?)))),
    )?;
    if has_deleted {
        ignore_not_found(fs::File::open(&path).and_then(|directory| directory.sync_all()))?;
        // This fails unless the directory is empty.
        _ = fs::remove_dir(&path);
    }
    Ok(())
}
