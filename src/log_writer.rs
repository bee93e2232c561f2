//! Writes the log to a pipe or socket, so that a reader that stops reading does not stop the node.
//!
//! A thread that logs waits until its line is written, so a crash loses none. After `WRITE_TIMEOUT` it continues, and no
//! thread waits until the reader has caught up.

use hearthdb_base::log_status::{IS_LOG_FULL, IS_LOG_STALLED};
use std::io::{self, Write};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tracing_subscriber::fmt::MakeWriter;

const WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// Further lines are dropped and counted, except audit records. The front then starts no control command
/// but a revocation.
const MAX_QUEUED_BYTES: usize = 64 << 20;

pub struct LogWriter {
    /// Each line comes with a sender that is dropped once the line is written.
    lines: mpsc::Sender<(Vec<u8>, mpsc::SyncSender<()>)>,
    backlog_bytes: Arc<AtomicUsize>,
}

impl LogWriter {
    pub fn start_thread(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, receiver) = mpsc::channel();
        let writer = Self { lines, backlog_bytes: Arc::default() };
        let backlog_bytes = writer.backlog_bytes.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, _completion) in receiver {
                // No other output exists for this error.
                _ = output.write_all(&line);
                if backlog_bytes.fetch_sub(line.len(), Relaxed) == line.len() {
                    IS_LOG_STALLED.store(false, Relaxed);
                    IS_LOG_FULL.store(false, Relaxed);
                }
            }
        })?;
        Ok(writer)
    }
}

impl<'a> MakeWriter<'a> for LogWriter {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> LineWriter<'a> {
        LineWriter { log: self, is_audit_record: false }
    }

    fn make_writer_for(&'a self, metadata: &tracing::Metadata<'_>) -> LineWriter<'a> {
        LineWriter { log: self, is_audit_record: metadata.target().ends_with("::audit") }
    }
}

pub struct LineWriter<'a> {
    log: &'a LogWriter,
    is_audit_record: bool,
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let size_bytes = &self.log.backlog_bytes;
        if size_bytes.load(Relaxed) >= MAX_QUEUED_BYTES {
            IS_LOG_FULL.store(true, Relaxed);
            if !self.is_audit_record {
                metrics::counter!("hearthdb_dropped_log_lines_total").increment(1);
                return Ok(line.len());
            }
        }
        size_bytes.fetch_add(line.len(), Relaxed);
        let (sender, completion) = mpsc::sync_channel(0);
        self.log.lines.send((line.to_vec(), sender)).map_err(io::Error::other)?;
        if !IS_LOG_STALLED.load(Relaxed)
            && completion.recv_timeout(WRITE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            IS_LOG_STALLED.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
