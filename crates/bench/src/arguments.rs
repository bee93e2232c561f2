//! The command line of `hearthdb bench`.

use clap::{Args, Subcommand, ValueEnum, builder::RangedU64ValueParser, value_parser};
use std::path::PathBuf;

fn parse_count(max_count: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=max_count)
}

/// Returns the arguments of an empty command line.
pub fn get_default_arguments<T: Args>() -> T {
    let matches = T::augment_args(clap::Command::new("bench")).get_matches_from(["bench"]);
    T::from_arg_matches(&matches).expect("every argument is optional")
}

#[derive(Args)]
pub struct BenchArguments {
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(subcommand)]
    pub command: BenchCommand,
}

#[derive(Args)]
#[command(next_help_heading = "Target and output")]
pub struct CommonArguments {
    /// Directory of a local cluster, which supplies the connection strings and the server pids
    #[arg(long, global = true)]
    pub dir: Option<PathBuf>,
    /// Connection string of the home region's fronts, or of a MongoDB replica set; --dir takes precedence
    #[arg(long, global = true, env = "HEARTHDB_URI", hide_env_values = true)]
    pub uri: Option<String>,
    /// Home region of the databases; omit it for MongoDB [default with --dir: the first in cluster.json]
    #[arg(long, global = true)]
    pub region: Option<String>,
    /// File that holds the expected contents between commands [default: bench-REGION.model in --dir, or bench.model]
    #[arg(long, global = true)]
    pub model_file: Option<PathBuf>,
    /// Generator threads [default: the available cores]
    #[arg(long, global = true, value_parser = parse_count(1024))]
    pub threads: Option<usize>,
    /// Driver name in the handshake, by which a front selects its checks of sessions
    #[arg(long, global = true, default_value = "nodejs")]
    pub driver_name: String,
    /// Print the result as one line of JSON
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Create and fill the personal databases
    Load(LoadArguments),
    /// Run the transaction mix at a rate or to saturation, with optional stress scenarios beside it
    Run(RunArguments),
    /// Find the highest rate with p99 <= 25 ms
    Search(SearchArguments),
    /// Compare every document of every database with the model
    Verify,
    /// Create empty databases and users in bulk
    Create(CreateArguments),
    /// Combine the --histogram-file outputs of generators that ran at the same time
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Also report the phases that start at these seconds of the measurement, for example at faults
        #[arg(long, value_delimiter = ',', value_name = "SECONDS")]
        phase_starts: Vec<u32>,
    },
}

#[derive(Args)]
pub struct LoadArguments {
    /// Number of databases
    #[arg(long, default_value_t = 1000, value_parser = parse_count(100_000_000))]
    pub databases: usize,
    /// Index of the first database; generators that share a cluster use disjoint ranges
    #[arg(long, default_value_t = 0)]
    pub first_index: u32,
    /// Text before the index in each database name
    #[arg(long, default_value = "user_")]
    pub prefix: String,
    /// Approximate size of each database
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub database_kb: u32,
    /// Define the indexes in a schema of this name, instead of sending createIndexes to each database
    #[arg(long)]
    pub schema: Option<String>,
    /// Number of databases that are loaded concurrently
    #[arg(long, default_value_t = 48, value_parser = parse_count(100_000))]
    pub connections: usize,
}

#[derive(Args)]
pub struct CreateArguments {
    /// Number of empty databases
    #[arg(long)]
    pub databases: u32,
    /// Number of users; each has the readWrite role on the database of the same name, and a random password
    #[arg(long, default_value_t = 0)]
    pub users: u32,
    /// Index of the first database and user
    #[arg(long, default_value_t = 0)]
    pub first_index: u32,
    /// Text before the index in each name
    #[arg(long, default_value = "idle_")]
    pub prefix: String,
    /// Names per request
    #[arg(long, default_value_t = 500, value_parser = parse_count(10_000))]
    pub batch_size: usize,
    /// Concurrent requests; each takes a few round trips between regions
    #[arg(long, default_value_t = 32, value_parser = parse_count(100_000))]
    pub connections: usize,
}

#[derive(Args)]
pub struct SearchArguments {
    /// Duration of each run of the bisection
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    pub step_seconds: u32,
    /// Consecutive runs of --seconds that must meet the limit
    #[arg(long, default_value_t = 3, value_parser = parse_count(100))]
    pub confirmations: usize,
    #[command(flatten)]
    pub run: RunArguments,
}

#[derive(Args, Clone)]
pub struct RunArguments {
    /// Poisson arrivals per second; 0 runs only the scenarios [default: a closed loop, which measures saturation]
    #[arg(long)]
    pub rate: Option<u32>,
    /// Duration of the measurement
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Duration of the unmeasured load before it
    #[arg(long, default_value_t = 2)]
    pub warmup_seconds: u32,
    /// Connections of the steady load [default: 30 ms of arrivals, or 1024; at most 80% of the active databases]
    #[arg(long, value_parser = parse_count(1_000_000))]
    pub connections: Option<usize>,
    /// Return the connection to a pool during think time, so that one transaction uses several connections
    #[arg(long)]
    pub share_connections: bool,
    /// Poll for replies at most this often, so that the servers rarely pay for waking a generator thread
    // 150 lowers the server CPU per transaction by about 15% (`journal/performance/main-job-speed.md`).
    // It is off because drivers block on their sockets. Use it to separate the servers' own cost from that of
    // clients on the same machine.
    #[arg(long, default_value_t = 0)]
    pub poll_interval_us: u16,
    /// Exponent of the Zipf distribution of databases; 0 is uniform
    #[arg(long, default_value_t = 0.8)]
    pub zipf_exponent: f64,
    /// Draw from a window of this many databases, which slides so that users arrive and leave [default: all, fixed]
    #[arg(long, value_parser = parse_count(100_000_000))]
    pub active_databases: Option<usize>,
    /// The window advances by one database per this many transactions, which is the mean number of a user's visit
    #[arg(long, requires = "active_databases", default_value_t = 50, value_parser = parse_count(1_000_000_000))]
    pub transactions_per_visit: usize,
    /// An arrival that waits this long for a connection counts as failed
    #[arg(long, default_value_t = 1000)]
    pub queue_timeout_ms: u32,
    /// Retry an aborted transaction at once, as older drivers do, instead of backing off
    #[arg(long)]
    pub immediate_retry: bool,
    /// Processes whose CPU time is reported [default with --dir: all nodes]
    #[arg(long, value_delimiter = ',')]
    pub server_pids: Vec<u32>,
    /// Print the figures of every second (JSON always has them)
    #[arg(long)]
    pub timeline: bool,
    /// Write the histograms to this JSON file, for `bench merge`
    #[arg(long)]
    pub histogram_file: Option<PathBuf>,
    /// Start the warmup at this Unix time, to align several generators
    #[arg(long)]
    pub start_at: Option<u32>,
    /// Skip the final reconciliation of counters with documents; replies are still checked
    #[arg(long)]
    pub no_reconcile: bool,
    #[command(flatten)]
    pub family: FamilyArguments,
    #[command(flatten)]
    pub migration: MigrationArguments,
    #[command(flatten)]
    pub slow: SlowArguments,
    #[command(flatten)]
    pub event: EventArguments,
    #[command(flatten)]
    pub expensive: ExpensiveArguments,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum FamilyVariant {
    /// Insert an entry and $inc a shared counter
    Append,
    /// First read the member list, projected from the counter's document
    ReadAppend,
    /// Read the counter, think, and write it back
    Rmw,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Family journals")]
pub struct FamilyArguments {
    /// Run closed-loop writers on shared journals
    #[arg(long = "family", value_enum)]
    pub variant: Option<FamilyVariant>,
    /// Number of journals
    #[arg(long, requires = "variant", default_value_t = 1, value_parser = parse_count(10_000))]
    pub journals: usize,
    /// Writers per journal
    #[arg(long, requires = "variant", default_value_t = 150, value_parser = parse_count(10_000))]
    pub writers: usize,
    /// How many of those writers stall for 5 s after the first statement of each transaction
    #[arg(long, requires = "variant", default_value_t = 0)]
    pub stalled_writers: u16,
    /// Closed-loop readers of the counter per journal
    #[arg(long, requires = "variant", default_value_t = 0)]
    pub readers: u16,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Migration")]
pub struct MigrationArguments {
    /// Move databases back and forth at this rate, while a client of the old region writes to each
    #[arg(long, requires = "move_to", value_parser = value_parser!(u32).range(1..))]
    pub moves_per_minute: Option<u32>,
    /// The other region
    #[arg(long, requires = "moves_per_minute")]
    pub move_to: Option<String>,
    /// Connection string of the other region, if there is no --dir
    #[arg(long, env = "HEARTHDB_MOVE_TO_URI", hide_env_values = true)]
    pub move_to_uri: Option<String>,
    /// How many databases move instead of receiving the steady load [default: half]
    #[arg(long, requires = "moves_per_minute", value_parser = parse_count(100_000_000))]
    pub moving_databases: Option<usize>,
    /// Interval between the writes to a moving database
    #[arg(long, requires = "moves_per_minute", default_value_t = 50)]
    pub write_interval_ms: u32,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Slow clients")]
pub struct SlowArguments {
    /// Slow transactions per second: 50% read, 40% also write, and 10% disconnect without an abort
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub slow_rate: Option<u32>,
    /// Each stays open for between a fifth of this duration and all of it
    #[arg(long, requires = "slow_rate", default_value_t = 10)]
    pub slow_seconds: u16,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    Isolate,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Failover and overload")]
pub struct EventArguments {
    /// Apply this fault to one store of the local cluster during the event
    #[arg(long, value_enum)]
    pub failover: Option<Fault>,
    /// Arrivals per second during the event, instead of --rate
    #[arg(long, requires = "rate", value_parser = value_parser!(u32).range(1..))]
    pub burst_rate: Option<u32>,
    /// Start of the event, from the start of the measurement
    #[arg(long, default_value_t = 3)]
    pub event_at_seconds: u16,
    /// Duration of the event
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(1..))]
    pub event_seconds: u16,
    /// Connections that run unindexed scans of one database in a closed loop, throughout the run
    #[arg(long, default_value_t = 0)]
    pub abusive_connections: u16,
}

impl EventArguments {
    /// Returns the seconds of the measurement in which the fault or the burst applies.
    pub fn get_event_seconds(&self) -> Option<std::ops::Range<u32>> {
        let start = u32::from(self.event_at_seconds);
        (self.failover.is_some() || self.burst_rate.is_some()).then(|| start..start + u32::from(self.event_seconds))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum ExpensiveKind {
    /// Regular expressions that backtrack, recurse or compile slowly
    Patterns,
    /// Aggregations with large intermediate results
    Pipelines,
    /// Queries with large filters, projections and sorts
    Filters,
    /// Updates of large arrays
    Arrays,
    /// Transactions that read past their own deletions
    Deletions,
    /// Reads and writes of documents of up to 15 MB
    Documents,
    /// Commits of up to 500,000 documents or 70 MB, and index builds
    Commits,
    /// Cursors and transactions that are never closed
    Cursors,
    /// Writes that a slow validator checks
    Validators,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Expensive tenants")]
pub struct ExpensiveArguments {
    /// Users with their own databases that run generated expensive statements and transactions in a closed loop
    #[arg(long = "expensive-tenants", value_name = "COUNT", value_parser = parse_count(10_000))]
    pub tenant_count: Option<usize>,
    /// Concurrent operations per tenant; one operation may use up to 100 connections
    #[arg(long = "expensive-clients", value_name = "COUNT", requires = "tenant_count")]
    #[arg(default_value_t = 2, value_parser = parse_count(1000))]
    pub client_count: usize,
    /// Seed of the tenants' data and of each client's sequence of operations
    #[arg(long = "expensive-seed", requires = "tenant_count", default_value_t = 0)]
    pub seed: u64,
    /// Generate only these kinds of operation [default: all]
    #[arg(long = "expensive-kinds", requires = "tenant_count", value_enum, value_delimiter = ',')]
    pub kinds: Vec<ExpensiveKind>,
    /// Repeat only the operation that has this number in --expensive-log
    #[arg(long = "expensive-operation", value_name = "NUMBER", requires = "tenant_count", conflicts_with = "kinds")]
    pub operation_seed: Option<u64>,
    /// Scale the data and the operations; at 100, a tenant starts with 60 MB
    #[arg(long = "expensive-size-percent", value_name = "PERCENT", requires = "tenant_count")]
    #[arg(default_value_t = 100, value_parser = parse_count(100))]
    pub size_percent: usize,
    /// The largest maxTimeMS of a statement
    #[arg(long = "expensive-max-time-ms", value_name = "MS", requires = "tenant_count")]
    #[arg(default_value_t = 15_000, value_parser = value_parser!(u32).range(1..=3_600_000))]
    pub max_time_ms: u32,
    /// Write one line of JSON per operation and session: its number, time, commands and outcome
    #[arg(long = "expensive-log", value_name = "FILE", requires = "tenant_count")]
    pub log_file: Option<PathBuf>,
}

impl ExpensiveArguments {
    pub fn scale_size(&self, size: usize) -> usize {
        (size * self.size_percent).div_ceil(100)
    }
}
