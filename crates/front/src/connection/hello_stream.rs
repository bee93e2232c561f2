//! Holds the `hello` of a driver's monitor, so that the driver learns of the front's exit when that connection closes.
//!
//! A driver that polls takes a refused connection for overload, and keeps selecting a stopped front for up to 10 s.
//!
//! # Invariants
//! - A held `hello` is not a `Connection::request`, so it delays no shutdown, prevents no eviction and has no latency.
//! - A stream continues during the drain of a shutdown. Its error would make the driver fail the open transactions.
//! - A streaming monitor ignores its driver's requests for a check, which follow each `ShutdownInProgress`. So the streams
//!   end when the front begins to redirect, and `hello` has no `topologyVersion` until that has ended. The end of a
//!   stream waits while `should_keep_pool` holds for its driver.
//! - An error has a `topologyVersion` only if the driver must keep its pool, because it ignores a version that it knows.
//! - A failed login also makes a driver wait for its monitor. So the streams reply early after a temporary refusal.

use super::reply::ClientRequest;
use super::wire::{ReplyFormat, ReplyHeader};
use crate::commands::arguments::Arguments;
use crate::commands::parser::Command;
use crate::failure::Failure;
use crate::worker::{FrontWorker, MAINTENANCE_INTERVAL};
use bson::oid::ObjectId;
use bson::raw::{RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::time::Duration;

/// Bounds the rate of a stream's replies. It is the drivers' `minHeartbeatFrequencyMS`.
const MIN_AWAIT_DURATION: Duration = Duration::from_millis(500);
/// Equal for all fronts, so that a version is outdated also if a load balancer has sent the monitor to another front. A driver
/// forgets the version when its monitor's connection fails, so it accepts the lower `counter` of the next process.
const PROCESS_ID: ObjectId = ObjectId::from_bytes(*b"hearthdb-one");

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TopologyVersion {
    /// The number of times that the front has redirected.
    pub counter: i64,
}

impl TopologyVersion {
    pub fn build_document(self) -> RawDocumentBuf {
        rawdoc! { "processId": PROCESS_ID, "counter": self.counter }
    }

    fn parse(document: &RawDocument) -> Option<Self> {
        let counter = document.get_i64("counter").ok()?;
        (document.get_object_id("processId").ok()? == PROCESS_ID).then_some(Self { counter })
    }
}

#[derive(Clone, Copy)]
pub struct HelloStream {
    /// `ClientRequest::serial`. Any later request of the connection ends the stream.
    serial: u64,
    header: ReplyHeader,
    is_legacy_command: bool,
    /// `None` if the request has arrived while the front redirects.
    version: Option<TopologyVersion>,
    await_duration: Duration,
    /// Of the request, or of the latest reply.
    await_start_time: Instant,
    /// `None` while a timer runs for the next reply. A timer is short, so that a closed connection leaves nothing behind.
    reply_time: Option<Instant>,
}

impl FrontWorker {
    /// Returns whether `command` is an awaitable `hello`, whose replies a stream then sends.
    pub(super) fn start_hello_stream(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        command: &Command<'_>,
    ) -> Result<bool, Failure> {
        let arguments = Arguments(&command.body);
        let (known_version, await_time_ms) =
            match (arguments.get_optional("topologyVersion")?, arguments.get_optional::<u32>("maxAwaitTimeMS")?) {
                (Some(version), Some(await_time_ms)) => (TopologyVersion::parse(version), await_time_ms),
                (None, None) => return Ok(false),
                _ => {
                    return Err(Failure::new(
                        ErrorCode::BadValue,
                        "topologyVersion and maxAwaitTimeMS require each other",
                    ));
                }
            };
        let active = self.find_connection(request).and_then(|connection| connection.request.as_ref());
        let Some(header) = active.map(|active| active.header).filter(|header| header.format != ReplyFormat::Suppressed)
        else {
            return Ok(false);
        };
        let await_duration = Duration::from_millis(await_time_ms.into()).max(MIN_AWAIT_DURATION);
        let (version, is_legacy_command) = (self.find_topology_version(), command.name != "hello");
        let reply_time = Some(self.now + await_duration);
        let stream = HelloStream {
            serial: request.serial,
            header,
            is_legacy_command,
            version,
            await_duration,
            await_start_time: self.now,
            reply_time,
        };
        self.hello_streams.insert(request.connection, stream);
        self.finish_request(request.connection);
        if version.is_none() || version != known_version {
            self.send_streamed_hello(context, request.connection, request.serial);
        }
        Ok(true)
    }

    /// Returns `None` while the front redirects.
    pub(crate) fn find_topology_version(&self) -> Option<TopologyVersion> {
        Some(TopologyVersion { counter: self.isolation.count_ended_redirections()? })
    }

    /// Keeps `failure` from changing the driver's pool and its description of this front.
    pub(crate) fn add_outdated_version(&self, mut failure: Failure) -> Failure {
        let version = TopologyVersion { counter: -1 };
        failure.error = failure.error.with_extra_fields(rawdoc! { "topologyVersion": version.build_document() });
        failure
    }

    /// Called once in each `MAINTENANCE_INTERVAL`.
    pub(crate) fn advance_hello_streams(&mut self) {
        let (now, version) = (self.now, self.find_topology_version());
        // A reply can overtake the error of the login, so one must follow it by a margin.
        let refusal_end_time = self.shared.login_refusal_time.lock().map(|time| time + MAINTENANCE_INTERVAL);
        let mut connections = self.hello_streams.keys().filter_map(|id| self.connections.get(id));
        if connections.any(|connection| connection.driver.needs_delayed_pool_clear) {
            self.isolation.record_stream(now);
        }
        self.hello_streams.retain(|&id, stream| {
            let serial = stream.serial;
            let is_open = self.connections.get(&id).is_some_and(|connection| connection.request_count == serial);
            if stream.version != version {
                stream.reply_time = stream.reply_time.map(|_| now);
            } else if refusal_end_time.is_some_and(|time| stream.await_start_time < time) {
                stream.reply_time = stream.reply_time.map(|_| now.max(stream.await_start_time + MIN_AWAIT_DURATION));
            }
            if let Some(time) = stream.reply_time.take_if(|time| *time <= now + MAINTENANCE_INTERVAL) {
                self.continuations
                    .await_time(time, move |worker, context| worker.send_streamed_hello(context, id, serial));
            }
            is_open
        });
    }

    fn send_streamed_hello(&mut self, context: &mut dyn Context, id: ConnectionId, serial: u64) {
        let connection = self.connections.get(&id).filter(|connection| connection.request_count == serial);
        let Some((number, driver)) = connection.map(|connection| (connection.number, connection.driver)) else {
            return;
        };
        let Some(stream) = self.hello_streams.remove(&id) else { return };
        if stream.version.is_none() || stream.version != self.find_topology_version() {
            if self.isolation.should_keep_pool(driver, self.now) {
                self.hello_streams.insert(id, HelloStream { reply_time: Some(self.now), ..stream });
                return;
            }
            let mut failure = Failure::new(ErrorCode::ShutdownInProgress, "this front has reached no region");
            if driver.needs_stale_stream_error {
                failure = self.add_outdated_version(failure);
            }
            return self.send_unrequested_reply(context, id, stream.header, &failure.build_reply(driver));
        }
        let mut reply = self.build_hello_fields(context, number, stream.is_legacy_command, stream.version);
        reply.append(cstr!("ok"), 1.0);
        let headers = stream.header.announce_next_reply();
        self.send_unrequested_reply(context, id, headers.map_or(stream.header, |headers| headers.0), reply.as_bytes());
        if let Some((_, header)) = headers {
            let reply_time = Some(self.now + stream.await_duration);
            self.hello_streams.insert(id, HelloStream { header, await_start_time: self.now, reply_time, ..stream });
        }
    }
}
