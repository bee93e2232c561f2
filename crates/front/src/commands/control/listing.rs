//! Paginated listings of databases, moves, schemas, schema failures and users.
//!
//! The catalog is queried only for the name ranges that the user's roles cover, so neither an item nor the `next` value
//! reveals another name. Without `limit` a listing is complete or fails; it is never silently truncated.
//!
//! A listing ends with its request, and counts toward its user's share of the reply memory until then.

use super::users::build_user_description;
use super::{
    ControlRequest, FrontWorker, MAX_NAME_BYTES, ReplyFields, Responder, Result, build_unexpected_reply_error,
};
use crate::admission::user_queues::{FULL_PAGE_AMOUNT, QueueKind};
use crate::authorization::CATALOG_READER_ROLES;
use crate::commands::arguments::{Arguments, FromField, build_unsupported_error};
use crate::connection::reply::ClientRequest;
use crate::connection::reply_memory::MIN_CHARGED_REPLY_BYTES;
use crate::fair_pool::{Account, Charge};
use bson::raw::{CStr, RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::{CommandError, Document, Environment, ErrorCode, Filter, Scope, StoredSchema};
use hearthdb_protocol::catalog::{
    DatabaseDescription, MAX_PAGE_ITEMS, MoveState, Page, PageRequest, Query, Reply, Role, User, UserId,
};
use hearthdb_protocol::worker::{Context, catch_panic};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A page ends at the first name after this many bytes.
const MAX_PAGE_BYTES: usize = 12 << 20;
const MAX_FILTER_WORK_US: u64 = 500_000;
/// The users that a `userAdmin` may not see count toward the catalog's page, so it must not shrink with `limit`.
const MIN_FILTERED_PAGE_ITEMS: u32 = 1000;

/// One name, or all names with a prefix. A prefix sorts before the names that it covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct NameRange {
    prefix: String,
    is_exact: bool,
}

impl NameRange {
    fn from_pattern(pattern: &str) -> Self {
        Self { prefix: pattern.trim_end_matches('*').into(), is_exact: !pattern.ends_with('*') }
    }

    fn contains_name(&self, name: &str) -> bool {
        if self.is_exact { name == self.prefix } else { name.starts_with(&self.prefix) }
    }
}

struct Listing {
    user_id: UserId,
    build_query: fn(PageRequest) -> Query,
    field_name: &'static CStr,
    filter: RawDocumentBuf,
    is_name_only: bool,
    shows_credentials: bool,
    /// Added to the reply and to each schema.
    histories: Option<RawArrayBuf>,
    /// Limits a listing of users to this one and those that it may manage.
    user_admin: Option<Arc<User>>,
    /// Sorted and disjoint.
    ranges: VecDeque<NameRange>,
    /// The last name that was listed or skipped.
    after: Option<String>,
    limit: Option<u32>,
    name_count: u32,
    items: RawArrayBuf,
    /// The received databases whose home is either `region` or `moving_to`, or that may be dropped, by name.
    unknown_homes: BTreeMap<String, DatabaseDescription>,
    /// The initial size of `ranges`.
    range_bytes: usize,
    memory_charge: Option<Charge>,
}

/// Items with their names, and the `after` value of the catalog's next page.
type NamedItems = (Vec<(String, RawDocumentBuf)>, Option<String>);

pub fn list_databases(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let known_fields = ["prefix", "after", "limit", "nameOnly", "authorizedDatabases", "filter"];
    let arguments = Arguments::from_command(&request.command.body, &known_fields)?;
    let mut listing = Listing::new(
        request.user.id,
        arguments,
        list_visible_ranges(&request.user),
        Query::ListDatabases,
        cstr!("databases"),
    )?;
    listing.is_name_only = arguments.get_optional("nameOnly")?.unwrap_or(false);
    listing.filter = arguments.get_optional("filter")?.map(RawDocument::to_owned).unwrap_or_default();
    listing.fetch_next_page(worker, context, request.client, request.respond);
    Ok(())
}

pub fn list_moves(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let arguments = Arguments::from_command(&request.command.body, &["prefix", "after", "limit"])?;
    let listing =
        Listing::new(request.user.id, arguments, list_visible_ranges(&request.user), Query::ListMoves, cstr!("moves"))?;
    listing.fetch_next_page(worker, context, request.client, request.respond);
    Ok(())
}

pub fn list_schemas(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&CATALOG_READER_ROLES)?;
    let arguments = Arguments::from_command(&request.command.body, &["prefix", "after", "limit", "showHistories"])?;
    let mut listing = Listing::new(
        request.user.id,
        arguments,
        vec![NameRange::from_pattern("*")],
        Query::ListSchemas,
        cstr!("schemas"),
    )?;
    if arguments.get_optional("showHistories")? == Some(true) {
        listing.histories = Some(worker.directory.iterate_history_nonces().map(|nonce| nonce as i64).collect());
        if is_version_5_active() {
            listing.build_query = Query::ListStoredSchemas;
        }
    }
    listing.fetch_next_page(worker, context, request.client, request.respond);
    Ok(())
}

pub fn list_schema_failures(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ControlRequest<'_>,
) -> Result {
    let arguments = Arguments::from_command(&request.command.body, &["prefix", "after", "limit"])?;
    let ranges = list_visible_ranges(&request.user);
    let listing = Listing::new(request.user.id, arguments, ranges, Query::ListSchemaFailures, cstr!("failures"))?;
    listing.fetch_next_page(worker, context, request.client, request.respond);
    Ok(())
}

/// Any user may query its own record. `userAdmin` also sees the users that it may manage.
pub fn list_users(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let known_fields = ["prefix", "after", "limit", "showCredentials", "showPrivileges"];
    let arguments = Arguments::from_command(&request.command.body, &known_fields)?;
    if arguments.get_optional("showPrivileges")? == Some(true) {
        return Err(build_unsupported_error("showPrivileges"));
    }
    let shows_credentials = arguments.get_optional("showCredentials")?.unwrap_or(false);
    if shows_credentials {
        request.require_any_role(&[Role::Backup])?;
    }
    let ranges = match arguments.get_required("usersInfo")? {
        RawBsonRef::Array(selectors) => {
            selectors.into_iter().flatten().map(parse_user_selector).collect::<Result<_>>()?
        }
        selector => vec![parse_user_selector(selector)?],
    };
    if ranges.iter().any(|range| !range.is_exact || range.prefix != request.user.name) {
        request.require_any_role(&[Role::UserAdmin, Role::Backup, Role::Restore])?;
    }
    let mut listing = Listing::new(request.user.id, arguments, ranges, Query::ListUsers, cstr!("users"))?;
    listing.shows_credentials = shows_credentials;
    listing.user_admin = Some(request.user).filter(|user| !user.has_any_role(&[Role::Backup, Role::Restore]));
    listing.fetch_next_page(worker, context, request.client, request.respond);
    Ok(())
}

fn parse_user_selector(selector: RawBsonRef<'_>) -> Result<NameRange> {
    let name = match selector {
        RawBsonRef::String(name) => name,
        RawBsonRef::Document(document) if document.get_bool("forAllDBs").is_ok() => {
            return Ok(NameRange::from_pattern("*"));
        }
        RawBsonRef::Document(document) => Arguments(document).get_required("user")?,
        _ => return bool::from_field("usersInfo", selector).map(|_| NameRange::from_pattern("*")),
    };
    Ok(NameRange { prefix: name.into(), is_exact: true })
}

fn list_visible_ranges(user: &User) -> Vec<NameRange> {
    if user.has_any_role(&CATALOG_READER_ROLES) {
        return vec![NameRange::from_pattern("*")];
    }
    let grants = user.roles.iter().filter(|grant| grant.role >= Role::Read);
    grants.map(|grant| NameRange::from_pattern(&grant.database_pattern)).collect()
}

/// Returns the parts of `ranges` that start with `prefix`, sorted and disjoint.
fn restrict_ranges(ranges: Vec<NameRange>, prefix: &str) -> VecDeque<NameRange> {
    let restrict = |range: NameRange| match range {
        range if range.prefix.starts_with(prefix) => Some(range),
        range => range.contains_name(prefix).then(|| NameRange { prefix: prefix.into(), is_exact: false }),
    };
    let ranges = ranges.into_iter().filter_map(restrict);
    let mut ranges: Vec<_> = ranges.filter(|range| range.prefix.len() <= MAX_NAME_BYTES).collect();
    ranges.sort();
    ranges.dedup_by(|later, earlier| earlier.contains_name(&later.prefix));
    ranges.into()
}

fn build_database_item(database: &DatabaseDescription, region: &str, epoch: u64) -> RawDocumentBuf {
    // Typed drivers require `sizeOnDisk` and `empty`, which the catalog does not track.
    let mut item = rawdoc! { "name": database.name.as_str(), "sizeOnDisk": 0_i64, "empty": false };
    item.append(cstr!("region"), region);
    item.append(cstr!("epoch"), epoch as i64);
    item.append(cstr!("schema"), database.route.schema.as_deref().map_or(RawBsonRef::Null, RawBsonRef::String));
    item
}

impl Listing {
    fn new(
        user_id: UserId,
        arguments: Arguments<'_>,
        ranges: Vec<NameRange>,
        build_query: fn(PageRequest) -> Query,
        field_name: &'static CStr,
    ) -> Result<Self> {
        let limit = arguments.get_optional("limit")?;
        if limit.is_some_and(|limit| !(1..=MAX_PAGE_ITEMS).contains(&limit)) {
            return Err(CommandError::new(ErrorCode::BadValue, format!("limit must be 1 to {MAX_PAGE_ITEMS}")));
        }
        let after: Option<&str> = arguments.get_optional("after")?;
        let mut ranges = restrict_ranges(ranges, arguments.get_optional("prefix")?.unwrap_or_default());
        if let Some(after) = after {
            ranges.retain(|range| *after < *range.prefix || (!range.is_exact && range.contains_name(after)));
        }
        // The truncation does not change which names follow `after`, and bounds a query that outlives its request.
        let (after, items) = (after.map(|after| format!("{after:.MAX_NAME_BYTES$}")), RawArrayBuf::new());
        let name_bytes: usize = ranges.iter().map(|range| range.prefix.len()).sum();
        let range_bytes = ranges.capacity() * size_of::<NameRange>() + name_bytes;
        let filter = RawDocumentBuf::new();
        Ok(Self {
            user_id,
            build_query,
            field_name,
            filter,
            is_name_only: false,
            shows_credentials: false,
            histories: None,
            user_admin: None,
            ranges,
            after,
            limit,
            name_count: 0,
            items,
            unknown_homes: BTreeMap::new(),
            range_bytes,
            memory_charge: None,
        })
    }

    fn fetch_next_page(
        mut self,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        client: ClientRequest,
        respond: Responder,
    ) {
        if let Err(error) = worker.check_next_step(context, &client).and_then(|()| self.update_charge(worker)) {
            return respond(worker, context, Err(error));
        }
        let Some(range) = self.ranges.front().filter(|_| !self.is_full()).cloned() else {
            let (now_ms, random_seed) = (context.get_unix_time_ms(), context.generate_random());
            let build_reply = move || {
                catch_panic(|| self.build_reply(now_ms, random_seed))
                    .unwrap_or_else(|panic| Err(CommandError::new(ErrorCode::InternalError, panic.to_string())))
            };
            return worker.await_request_job(context, client, build_reply, respond);
        };
        let limit = match (range.is_exact, &self.user_admin) {
            (true, _) => 1,
            (false, Some(_)) => self.get_remaining_count().max(MIN_FILTERED_PAGE_ITEMS),
            (false, None) => self.get_remaining_count(),
        };
        let after = self.after.clone().filter(|after| *after >= range.prefix);
        let query = (self.build_query)(PageRequest { prefix: range.prefix.clone(), after, limit });
        let share = ((self.user_id, QueueKind::Page), if limit == 1 { 1 } else { FULL_PAGE_AMOUNT });
        let receive_page =
            move |worker: &mut FrontWorker, context: &mut dyn Context, result: Result<Reply>| match result
                .and_then(|reply| self.build_items(reply))
            {
                Ok(page) => {
                    self.append_page(&range, page);
                    self.fetch_next_page(worker, context, client, respond);
                }
                Err(error) => respond(worker, context, Err(error)),
            };
        worker.await_permit(context, client, share, move |worker, context, result| match result {
            Ok(permit) => worker.await_request_query(context, client, (query, permit), receive_page),
            Err(error) => receive_page(worker, context, Err(error)),
        });
    }

    fn update_charge(&mut self, worker: &mut FrontWorker) -> Result {
        let size_bytes = self.range_bytes + self.items.as_bytes().len();
        if size_bytes < MIN_CHARGED_REPLY_BYTES {
            return Ok(());
        }
        let pool = &worker.shared.reply_memory;
        self.memory_charge = None;
        self.memory_charge =
            Some(pool.try_reserve(worker.now, Account::User(self.user_id), size_bytes).ok_or_else(|| {
                let message =
                    format!("the user's listings exceed their share of max_reply_memory_bytes of {}", pool.get_limit());
                CommandError::new(ErrorCode::ExceededMemoryLimit, message)
            })?);
        Ok(())
    }

    fn append_page(&mut self, range: &NameRange, (items, next): NamedItems) {
        for (name, item) in items.into_iter().filter(|(name, _)| range.contains_name(name)) {
            if self.after.as_ref() != Some(&name) {
                if self.is_full() {
                    return;
                }
                self.name_count += 1;
                self.after = Some(name);
            }
            self.items.push(item);
        }
        match next.filter(|_| !range.is_exact) {
            // `next` may be a name that the user must not see.
            Some(_) if self.is_full() => {}
            Some(next) => self.after = Some(next),
            None => drop(self.ranges.pop_front()),
        }
    }

    fn get_remaining_count(&self) -> u32 {
        self.limit.unwrap_or(MAX_PAGE_ITEMS).saturating_sub(self.name_count)
    }

    fn is_full(&self) -> bool {
        self.get_remaining_count() == 0 || self.items.as_bytes().len() >= MAX_PAGE_BYTES
    }

    fn select_items(&self, now_ms: i64, random_seed: u64) -> Result<RawArrayBuf> {
        let (regex_cache, work_us) = (RefCell::default(), Cell::new(0));
        let charge_work = |duration_us| {
            work_us.update(|total_us| total_us + duration_us);
            if work_us.get() <= MAX_FILTER_WORK_US {
                return Ok(());
            }
            let message = format!("the filter exceeds the work limit of {MAX_FILTER_WORK_US} microseconds");
            Err(CommandError::new(ErrorCode::BadValue, message))
        };
        let environment = Environment::new(now_ms, random_seed, MAX_PAGE_BYTES, &regex_cache, &charge_work);
        let scope = Scope::new(&environment, None, &[]);
        let filter = Filter::parse(Document::new(self.filter.as_bytes()), &scope)?;
        let mut selected_items = RawArrayBuf::new();
        for item in self.items.into_iter().flatten().filter_map(RawBsonRef::as_document) {
            let is_selected = filter.matches_document(Document::new(item.as_bytes()), &scope)?;
            if !self.unknown_homes.is_empty()
                && let Some(database) = item.get_str("name").ok().and_then(|name| self.unknown_homes.get(name))
                && let Some(target_region) = &database.moving_to
            {
                let moved_item = build_database_item(database, target_region, database.route.home.epoch + 1);
                let is_other_selected = !database.may_be_dropped()
                    && filter.matches_document(Document::new(moved_item.as_bytes()), &scope)?;
                if is_selected != is_other_selected || (is_selected && !self.is_name_only) {
                    let message = database.describe_unknown_home();
                    return Err(CommandError::new(ErrorCode::FailedToSatisfyReadPreference, message));
                }
            }
            if is_selected {
                let fields = item.iter().flatten().filter(|(name, _)| !self.is_name_only || name.as_str() == "name");
                selected_items.push(fields.collect::<RawDocumentBuf>());
            }
        }
        Ok(selected_items)
    }

    fn build_reply(self, now_ms: i64, random_seed: u64) -> ReplyFields {
        let mut reply = RawDocumentBuf::new();
        reply.append(self.field_name, self.select_items(now_ms, random_seed)?);
        if let Some(histories) = self.histories {
            reply.append(cstr!("histories"), histories);
        }
        if let Some(next) = self.after.filter(|_| !self.ranges.is_empty()) {
            if self.limit.is_none() {
                let message = format!("the listing exceeds one page of {} names; use limit and after", self.name_count);
                return Err(CommandError::new(ErrorCode::BSONObjectTooLarge, message));
            }
            reply.append(cstr!("next"), next);
        }
        Ok(reply)
    }

    fn can_show_user(&self, user: &User) -> bool {
        self.user_admin.as_ref().is_none_or(|admin| {
            admin.id == user.id || admin.can_manage_user(&user.roles, user.auto_create_region.is_some())
        })
    }

    fn build_items(&mut self, reply: Reply) -> Result<NamedItems> {
        fn convert_page<T>(page: Page<T>, convert_item: impl Fn(T) -> (String, RawDocumentBuf)) -> NamedItems {
            (page.items.into_iter().map(convert_item).collect(), page.next)
        }
        Ok(match reply {
            Reply::Databases(page) => {
                let unknown_homes = page.items.iter().filter(|item| item.moving_to.is_some());
                self.unknown_homes.extend(unknown_homes.map(|item| (item.name.clone(), item.clone())));
                convert_page(page, |item| {
                    let description = build_database_item(&item, &item.region, item.route.home.epoch);
                    (item.name, description)
                })
            }
            Reply::Users(mut page) => {
                page.items.retain(|user| self.can_show_user(user));
                convert_page(page, |user| (user.name.clone(), build_user_description(&user, self.shows_credentials)))
            }
            Reply::Schemas(page) => convert_page(page, |(name, schema)| {
                let mut description = rawdoc! { "name": name.as_str(), "version": schema.version as i64 };
                let stored = StoredSchema::decode_bytes(&schema.collections);
                let to_raw = |bytes| RawDocument::from_bytes(bytes).expect("applySchema validated the document");
                description.append(cstr!("collections"), to_raw(stored.collections));
                let retired_ttls = RawArrayBuf::from_iter(stored.iter_retired_ttls().map(|ttl| {
                    let index = to_raw(ttl.index.as_bytes()).to_owned();
                    rawdoc! {"collection": ttl.collection_name, "index": index, "version": ttl.version}
                }));
                if !retired_ttls.is_empty() {
                    description.append(cstr!("retiredTtls"), retired_ttls);
                }
                if let Some(histories) = self.histories.clone() {
                    description.append(cstr!("histories"), histories);
                }
                (name, description)
            }),
            Reply::SchemaFailures(page) => convert_page(page, |(name, failure)| {
                let mut description = rawdoc! {"database": name.as_str()};
                if failure.failed_version != hearthdb_protocol::catalog::SchemaFailure::CORRUPT_INDEX_VERSION {
                    description.append(cstr!("schema"), &*failure.schema);
                    description.append(cstr!("adoptedVersion"), failure.adopted_version as i64);
                    description.append(cstr!("failedVersion"), failure.failed_version as i64);
                }
                description.append(cstr!("reason"), failure.reason);
                (name, description)
            }),
            Reply::Moves(page) => convert_page(page, |item| {
                let description = rawdoc! {
                    "database": item.name.as_str(),
                    "moveId": item.move_id.0 as i64,
                    "fromRegion": item.from_region,
                    "toRegion": item.to_region,
                    "state": match item.state {
                        MoveState::Queued => "queued",
                        MoveState::Running => "running",
                        MoveState::Cancelling => "cancelling",
                    },
                    "reason": item.reason,
                };
                (item.name, description)
            }),
            _ => return Err(build_unexpected_reply_error()),
        })
    }
}
