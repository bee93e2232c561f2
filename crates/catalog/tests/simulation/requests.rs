//! Builds commands, and runs a cluster until a front's request ends.

use crate::cluster::{Cluster, build_verifier};
use hearthdb_base::Instant;
use hearthdb_catalog::{CorrelationId, DirectoryClient, DirectoryEvent};
use hearthdb_document::CommandError;
use hearthdb_protocol::catalog::{
    Actor, CatalogStatus, Command, DatabaseDescription, PageRequest, Query, Reply, Route, User, UserChange, UserId,
};
use std::sync::Arc;

pub fn build_create(name: &str, region: u16) -> Command {
    Command::CreateDatabase { name: name.to_owned(), region: region.to_string(), schema: None }
}

pub fn build_drop(name: &str) -> Command {
    Command::DropDatabase { name: name.to_owned() }
}

pub fn build_move(name: &str, region: u16, should_wait: bool) -> Command {
    Command::MoveDatabase { name: name.to_owned(), to_region: region.to_string(), should_wait }
}

pub fn build_schema(definition: &'static str) -> Command {
    Command::ApplySchema { name: "journal".to_owned(), collections: definition.into(), expected_version: None }
}

pub fn build_create_user(name: &str, password: u64) -> Command {
    let verifier = build_verifier(password);
    build_user_change(name, UserChange::Create { verifier, roles: Vec::new(), auto_create_region: None })
}

pub fn build_password_change(name: &str, password: u64) -> Command {
    let verifier = Some(build_verifier(password));
    build_user_change(name, UserChange::Update { verifier, roles: None, auto_create_region: None })
}

pub fn build_drop_user(name: &str) -> Command {
    build_user_change(name, UserChange::Drop)
}

/// `Cluster::start_command` replaces the actor with the root user.
pub fn build_user_change(name: &str, change: UserChange) -> Command {
    let actor = Actor { name: String::new(), id: UserId(0), revocation_count: 0 };
    Command::ChangeUser { actor, name: name.to_owned(), change }
}

pub fn get_password(user: &User) -> u64 {
    u64::from_be_bytes(user.verifier.salt[..].try_into().unwrap())
}

impl Cluster {
    pub fn run_request(
        &mut self,
        region: u16,
        start: impl FnOnce(&mut DirectoryClient, Instant) -> CorrelationId,
    ) -> DirectoryEvent {
        let now = self.now;
        let correlation_id = start(&mut self.get_front(region).client, now);
        for _ in 0..10_000 {
            self.run_for_ms(5);
            if let Some(event) = self.get_front(region).results.remove(&correlation_id) {
                return event;
            }
        }
        panic!("{correlation_id:?} of region {region} got no event within 50 s");
    }

    pub fn start_command(&mut self, region: u16, mut command: Command) -> CorrelationId {
        if let Command::ChangeUser { actor, .. } = &mut command
            && actor.name.is_empty()
        {
            *actor = self.root.clone().expect("the cluster has started");
        }
        let now = self.now;
        let front = self.get_front(region);
        let correlation_id = front.client.start_command(now, command.clone());
        front.commands.insert(correlation_id, (correlation_id, command));
        correlation_id
    }

    pub fn wait_for_reply(&mut self, region: u16, correlation_id: CorrelationId) -> Result<Reply, CommandError> {
        let DirectoryEvent::Completed { result, .. } = self.run_request(region, |_, _| correlation_id) else {
            panic!()
        };
        result
    }

    pub fn run_command(&mut self, region: u16, command: Command) -> Result<Reply, CommandError> {
        let correlation_id = self.start_command(region, command);
        self.wait_for_reply(region, correlation_id)
    }

    pub fn run_query(&mut self, query: Query) -> Reply {
        let now = self.now;
        let correlation_id = self.get_front(1).client.start_query(now, query);
        self.wait_for_reply(1, correlation_id).unwrap()
    }

    pub fn get_status(&mut self) -> CatalogStatus {
        let Reply::Status(status) = self.run_query(Query::GetStatus) else { panic!() };
        status
    }

    pub fn list_databases(&mut self, prefix: &str, limit: u32) -> Vec<DatabaseDescription> {
        let mut request = PageRequest { prefix: prefix.to_owned(), after: None, limit };
        let mut databases = Vec::new();
        loop {
            let Reply::Databases(page) = self.run_query(Query::ListDatabases(request.clone())) else { panic!() };
            assert!(page.items.len() <= limit as usize);
            databases.extend(page.items);
            request.after = page.next;
            if request.after.is_none() {
                return databases;
            }
        }
    }

    pub fn list_users(&mut self) -> Vec<Arc<User>> {
        let request = PageRequest { prefix: String::new(), after: None, limit: 1000 };
        let Reply::Users(page) = self.run_query(Query::ListUsers(request)) else { panic!() };
        page.items
    }

    pub fn resolve_route(&mut self, region: u16, name: &str) -> Result<Option<Route>, CommandError> {
        let event = self.run_request(region, |client, _| client.resolve_route(name));
        let DirectoryEvent::RouteResolved { result, .. } = event else { panic!() };
        result
    }

    pub fn resolve_user(&mut self, region: u16, name: &str) -> Result<Option<Arc<User>>, CommandError> {
        let event = self.run_request(region, |client, _| client.resolve_user(name));
        let DirectoryEvent::UserResolved { result, .. } = event else { panic!() };
        result
    }

    /// Returns the regions whose fronts have a revocation proof.
    pub fn list_serving_regions(&self) -> Vec<u16> {
        let serving_fronts = self.fronts.iter().filter(|(_, front)| front.client.has_revocation_proof(self.now));
        serving_fronts.map(|(region, _)| region.0).collect()
    }

    /// Asserts that the catalog is idle, and that its routes are exactly the copies that the data shards hold.
    pub fn check_converged(&mut self) -> Vec<DatabaseDescription> {
        let databases = self.list_databases("", 5000);
        let status = self.get_status();
        assert_eq!(status.database_count, databases.len() as u64);
        assert_eq!((status.queued_move_count, status.running_move_count, status.pending_cleanup_count), (0, 0, 0));
        let mut homes: Vec<_> =
            databases.iter().map(|database| (database.route.database, database.route.home)).collect();
        homes.sort_by_key(|(id, _)| *id);
        let models = &self.data_shards.databases;
        assert_eq!(homes, Vec::from_iter(models.iter().filter_map(|(id, model)| Some((*id, model.get_home()?)))));
        assert!(!models.values().any(|model| model.has_unused_copy()), "{models:?}");
        databases
    }
}
