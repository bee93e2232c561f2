//! Responds to a front's requests to the directories and the catalog.

use crate::fixture::LOCAL_HOME;
use hearthdb_base::DatabaseId;
use hearthdb_front::derive_verifier;
use hearthdb_protocol::catalog::{
    CatalogClock, CatalogRequest, CatalogResponse, Change, ControlUpdate, DirectoryRequest, DirectoryResponse, Entry,
    EntryKey, History, HistoryTag, Page, Query, Reply, RevocationProof, Role, RoleGrant, Route, ScramVerifier, User,
    UserId,
};
use hearthdb_protocol::message::{Request, Response};
use std::sync::{Arc, LazyLock};

pub const PASSWORD: &str = "correct horse";
/// The name and database pattern of each user, all but `root` with the role `readWrite`.
const USERS: [(&str, &str); 4] = [("alice", "alice_*"), ("bob", "bob_*"), ("support", "*"), ("root", "admin")];

static VERIFIER: LazyLock<ScramVerifier> = LazyLock::new(|| derive_verifier(PASSWORD, b"salt", 4096).unwrap());

#[derive(Default)]
pub struct FakeCatalog {
    pub dropped_users: Vec<&'static str>,
    /// Lookups find no database.
    pub is_database_dropped: bool,
    pub catalog_request_count: usize,
    pub lookup_count: usize,
    /// The empty pages of users that were sent. With `None`, such a query gets no response.
    pub user_page_count: Option<usize>,
    /// The directories respond to no request.
    pub is_unresponsive: bool,
    /// The history of the responses to lookups. Each leader of the catalog starts a new one.
    pub lookup_history: Arc<History>,
}

impl FakeCatalog {
    /// Returns `None` to leave `request` without a response.
    pub fn respond_to_request(&mut self, request: Request) -> Option<Response> {
        self.catalog_request_count += usize::from(matches!(request, Request::Catalog(_)));
        if let Request::Catalog(CatalogRequest::Query(Query::ListUsers(_))) = request {
            *self.user_page_count.as_mut()? += 1;
            let page = Page { items: Vec::new(), next: None };
            return Some(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Users(page)))));
        }
        let Request::Directory(request) = request else { return None };
        self.lookup_count += usize::from(matches!(request, DirectoryRequest::Lookup { .. }));
        (!self.is_unresponsive).then(|| Response::Directory(self.read_directory(request)))
    }

    fn read_directory(&self, request: DirectoryRequest) -> DirectoryResponse {
        let control_sequence = self.dropped_users.len() as u64;
        if let DirectoryRequest::Lookup { history_number, keys } = request {
            let entries = keys.iter().map(|key| self.find_entry(key)).collect();
            return DirectoryResponse::Entries {
                history: HistoryTag::new(&self.lookup_history, history_number),
                entries,
                control_sequence,
                min_names_sequence: 0,
                max_names_sequence: 0,
            };
        }
        let build_change = |&name: &&str| Change { key: EntryKey::User(name.into()), entry: None, names_sequence: 1 };
        let update = ControlUpdate::Changes(self.dropped_users.iter().map(build_change).collect());
        DirectoryResponse::Proof(RevocationProof {
            history: HistoryTag::default(),
            control_sequence,
            age_us: Some(0),
            update,
            clock: CatalogClock { position: 0, generation: 1 },
            majority_time_ms: i64::MAX,
        })
    }

    fn find_entry(&self, key: &EntryKey) -> Option<Entry> {
        let EntryKey::User(name) = key else {
            let route = Route { database: DatabaseId(1), home: LOCAL_HOME, schema: None };
            return (!self.is_database_dropped).then_some(Entry::Route(route));
        };
        let index = USERS.iter().position(|(user, _)| user == name && !self.dropped_users.contains(user))?;
        let role = if name == "root" { Role::Root } else { Role::ReadWrite };
        Some(Entry::User(Arc::new(User {
            id: UserId(index as u64),
            name: name.clone(),
            revocation_count: 0,
            verifier: VERIFIER.clone(),
            roles: vec![RoleGrant { role, database_pattern: USERS[index].1.into() }],
            auto_create_region: None,
            field_versions: Default::default(),
        })))
    }
}
