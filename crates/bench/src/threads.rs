//! Runs tasks on one single-threaded runtime per generator thread. The first error cancels all threads.

use crate::target::Target;
use anyhow::{Context, Result};
use futures_util::{TryStreamExt, stream::FuturesUnordered};
use hearthdb_client::Session;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

/// Creates a progress bar on standard error, which is drawn only on a terminal and erased when it is dropped.
pub fn create_progress_bar(label: &str, length: u64) -> ProgressBar {
    static PROGRESS_BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);
    let style = ProgressStyle::with_template("{prefix} {bar:30} {pos}/{len} ({eta} left) {msg}");
    let progress = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    PROGRESS_BARS.add(progress.with_prefix(label.to_owned()))
}

/// Runs `task` with each thread index below `thread_count`, and returns the results.
pub fn run_threads<T: Send>(thread_count: usize, task: impl AsyncFn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the open file limit")?;
    let (has_failed, _) = tokio::sync::watch::channel(false);
    let run_thread = |thread_index| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // One Tokio task polls all connections of the thread, so its cooperative budget would only add wake-ups.
        runtime.block_on(tokio::task::unconstrained(async {
            let mut failure = has_failed.subscribe();
            tokio::select! {
                result = task(thread_index) => result.map(Some),
                _ = failure.wait_for(|has_failed| *has_failed) => Ok(None),
            }
        }))
    };
    let run_thread = &|thread_index| run_thread(thread_index).inspect_err(|_| _ = has_failed.send_replace(true));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|index| scope.spawn(move || run_thread(index))));
        let results = threads.into_iter().map(|thread| thread.join().expect("a generator thread panicked"));
        results.filter_map(Result::transpose).collect()
    })
}

/// Blocks the thread whenever it is polled, until `interval` after the previous poll. Never completes.
pub async fn limit_poll_rate(interval: Duration) {
    let mut poll_time = Instant::now();
    std::future::poll_fn(|_| {
        std::thread::sleep(interval.saturating_sub(poll_time.elapsed()));
        poll_time = Instant::now();
        Poll::Pending
    })
    .await
}

/// Runs `task` on one session of the target.
pub fn run_with_session<T: Send>(target: &Target, task: impl AsyncFn(&mut Session) -> Result<T> + Sync) -> Result<T> {
    let run_task = async |_| task(&mut target.connect_client().await?.start_session()).await;
    Ok(run_threads(1, run_task)?.remove(0))
}

#[derive(serde::Serialize)]
pub struct BulkReport {
    pub(crate) operation: &'static str,
    pub(crate) count: usize,
    pub(crate) seconds: f64,
}

impl std::fmt::Display for BulkReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { operation, count, seconds } = self;
        write!(formatter, "{operation}: {count} in {seconds:.1} s ({:.1}/s)", *count as f64 / seconds)
    }
}

/// Runs `task` once for each index below `count`, on at most `connection_count` sessions, and shows the progress.
pub fn run_for_each(
    target: &Target,
    operation: &'static str,
    count: usize,
    connection_count: usize,
    task: impl AsyncFn(usize, &mut Session) -> Result<()> + Sync,
) -> Result<BulkReport> {
    let start = Instant::now();
    let progress = create_progress_bar(operation, count as u64);
    let next_index = AtomicUsize::new(0);
    let run_session = async |mut session| loop {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        if index >= count {
            return Ok(());
        }
        task(index, &mut session).await?;
        progress.inc(1);
    };
    let thread_count = target.thread_count.min(connection_count.min(count).div_ceil(4));
    run_threads(thread_count, async |thread_index| {
        let client = target.connect_client().await?;
        let sessions = (thread_index..connection_count).step_by(thread_count).map(|_| client.start_session());
        FuturesUnordered::from_iter(sessions.map(&run_session)).try_collect::<()>().await
    })?;
    Ok(BulkReport { operation, count, seconds: start.elapsed().as_secs_f64() })
}
