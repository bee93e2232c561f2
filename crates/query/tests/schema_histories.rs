//! Random versions of a schema beside an application that creates its own indexes and repeats the declared ones.

mod support;

use std::collections::BTreeMap;

use bson::{Document, doc};
use hearthdb_base::cluster_version::{ClusterVersion, SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_document::StoredSchema;
use hearthdb_query::{METADATA_KEY, build_validators_only_schema, validate_schema};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{Database, Server, parse_document};

const SEED_COUNT: u64 = 400;
const OPERATION_COUNT: usize = 40;
const NO_TTL: i32 = i32::MAX;

/// The signature of an index is its field.
fn generate_index(random: &mut StdRng) -> Document {
    let field = *["created", "deleted", "day", "code", "title", "body"].choose(random).unwrap();
    let mut index = doc! { "key": { field: 1 }, "name": format!("{field}_{}", random.random_range(0..2)) };
    match field {
        "code" => _ = index.insert("unique", true),
        "title" | "body" => _ = index.insert("key", doc! { field: "text" }),
        "day" => {}
        _ => {
            index.extend([10, 100].get(random.random_range(0..3)).map(|&ttl| ("expireAfterSeconds".into(), ttl.into())))
        }
    }
    index
}

fn get_field(index: &Document) -> &str {
    index.get_str("name").unwrap().split('_').next().unwrap()
}

fn get_lifetime(index: &Document) -> i32 {
    index.get_i32("expireAfterSeconds").unwrap_or(NO_TTL)
}

fn list_indexes(database: &mut Database) -> Vec<Document> {
    let reply = database.run_command("{listIndexes: 'notes'}");
    reply.get_array("results").unwrap()[1..].iter().map(|index| index.as_document().unwrap().clone()).collect()
}

/// The catalog's schema, one database, and the TTLs that only the application has requested.
#[derive(Default)]
struct Model {
    database: Database,
    version: u64,
    stored_schema: Vec<u8>,
    declared: Vec<Document>,
    own_lifetimes: BTreeMap<String, i32>,
}

impl Model {
    /// Returns a database that has adopted an empty first version, and has a view and some documents.
    fn new() -> Self {
        let mut model = Self::default();
        model.apply_version(Vec::new(), false);
        model.database.adopt_schema(&model.stored_schema).unwrap();
        (model.database.context.schema.adopted_version, model.database.context.limits.max_step_bytes) = (1, 600);
        let notes: Vec<_> = (0..8).map(|id| doc! { "_id": id, "code": id, "title": "a", "body": "b" }).collect();
        model.database.send_command(&doc! { "insert": "notes", "documents": notes });
        model.database.run_command("{create: 'summaries', viewOn: 'notes'}");
        model
    }

    fn list_sorted_indexes(&mut self) -> Vec<String> {
        let mut indexes: Vec<_> = list_indexes(&mut self.database).iter().map(Document::to_string).collect();
        indexes.sort();
        indexes
    }

    fn apply_version(&mut self, indexes: Vec<Document>, declares_view: bool) {
        let mut collections = doc! { "notes": { "indexes": &indexes } };
        collections.extend(declares_view.then(|| ("summaries".into(), doc! { "validator": { "week": 1 } }.into())));
        let collections = collections.to_vec().unwrap();
        if validate_schema(&collections).is_err() {
            return;
        }
        self.version += 1;
        self.stored_schema =
            StoredSchema::decode_bytes(&self.stored_schema).encode_successor(&collections, self.version);
        self.declared = indexes;
        self.remove_declared_lifetimes();
    }

    fn remove_declared_lifetimes(&mut self) {
        for index in self.declared.iter().filter(|index| get_lifetime(index) != NO_TTL) {
            self.own_lifetimes.retain(|field, lifetime| field != get_field(index) || *lifetime > get_lifetime(index));
        }
    }

    fn create_index(&mut self, index: Document) {
        let reply = self.database.send_command(&doc! { "createIndexes": "notes", "indexes": [&index] });
        if reply.contains_key("createdCollectionAutomatically") {
            self.own_lifetimes.insert(get_field(&index).to_owned(), get_lifetime(&index));
            self.remove_declared_lifetimes();
        }
    }

    /// Runs at most `max_step_count` steps of an adoption, as the transaction layer does, and checks the result.
    fn adopt_version(&mut self, max_step_count: usize) {
        let database = &mut self.database;
        let output =
            (0..max_step_count).map(|_| database.run_schema_step(&self.stored_schema)).find(|step| !step.is_unfinished);
        if output.as_ref().is_some_and(|output| output.failed) {
            database.adopt_schema(&build_validators_only_schema(&self.stored_schema)).expect("the validators apply");
        }
        database.context.schema.ttl_version = self.version;
        let listed = list_indexes(database);
        for index in &listed {
            let (field, lifetime) = (get_field(index), get_lifetime(index));
            assert_eq!(listed.iter().filter(|other| get_field(other) == field).count(), 1, "{listed:?}");
            let declared_lifetime = self.declared.iter().find(|other| get_field(other) == field).map(get_lifetime);
            let min_lifetime = declared_lifetime.or(self.own_lifetimes.get(field).copied()).unwrap_or(NO_TTL);
            assert!(lifetime >= min_lifetime, "{index} deletes before {min_lifetime} s under {:?}", self.declared);
        }
        let Some(output) = output else { return };
        if listed.iter().all(|index| get_field(index) != "code") {
            database.run_command("{insert: 'notes', documents: [{_id: -1, code: 0}]}");
            database.run_command("{delete: 'notes', deletes: [{q: {_id: -1}, limit: 1}]}");
        }
        if !output.failed {
            database.context.schema.adopted_version = self.version;
            let summarize = |index: &Document| (index.get("name").cloned(), get_lifetime(index));
            for index in &self.declared {
                assert!(listed.iter().any(|other| summarize(other) == summarize(index)), "{index} in {listed:?}");
            }
        }
    }
}

#[test]
fn delete_only_by_the_newest_version_or_an_own_ttl() {
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let (random, mut model) = (&mut StdRng::seed_from_u64(seed), Model::new());
        for _ in 0..OPERATION_COUNT {
            match random.random_range(0..8) {
                0 | 1 => {
                    let indexes = (0..random.random_range(0..4)).map(|_| generate_index(random)).collect();
                    model.apply_version(indexes, random.random_ratio(1, 8));
                }
                2 => model.declared.clone().into_iter().for_each(|index| model.create_index(index)),
                3 => model.create_index(generate_index(random)),
                4 => {
                    let code = random.random_range(6..8);
                    let update = doc! { "q": { "_id": 7 }, "u": { "$set": { "code": code } } };
                    model.database.send_command(&doc! { "update": "notes", "updates": [update] });
                }
                5 => {
                    _ = model
                        .database
                        .send_command(&doc! { "dropIndexes": "notes", "index": generate_index(random).get("name") })
                }
                _ if model.database.context.schema.adopted_version == model.version => {}
                _ => model.adopt_version(*[1, usize::MAX].choose(random).unwrap()),
            }
        }
    }
}

/// One database adopts each version. The other skips them, fails them, or runs only their first steps.
#[test]
fn end_with_the_same_indexes_after_skipped_and_failed_versions() {
    // A declaration changes an own index that has its name, or that is the text index.
    let generate_named_index = |random: &mut StdRng, owner: &str| {
        let mut indexes = std::iter::repeat_with(|| generate_index(random));
        let mut index = indexes.find(|index| !matches!(get_field(index), "title" | "body")).unwrap();
        index.insert("name", format!("{}_{owner}", index.get_str("name").unwrap()));
        index
    };
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let (random, mut models) = (&mut StdRng::seed_from_u64(seed), [Model::new(), Model::new()]);
        for _ in 0..OPERATION_COUNT {
            let [busy, idle] = &mut models;
            match random.random_range(0..6) {
                0..=2 => {
                    let indexes: Vec<_> =
                        (0..random.random_range(0..3)).map(|_| generate_named_index(random, "schema")).collect();
                    let (declares_view, previous_version) = (random.random_ratio(1, 3), busy.version);
                    busy.apply_version(indexes.clone(), false);
                    idle.apply_version(indexes.clone(), declares_view);
                    busy.adopt_version(usize::MAX);
                    if busy.version > previous_version && random.random() {
                        idle.adopt_version(*[1, usize::MAX].choose(random).unwrap());
                    }
                }
                _ => {
                    models.iter_mut().for_each(|model| model.apply_version(model.declared.clone(), false));
                    models.iter_mut().for_each(|model| model.adopt_version(usize::MAX));
                    assert!(models.iter().all(|model| model.database.context.schema.adopted_version == model.version));
                    assert_eq!(models[0].list_sorted_indexes(), models[1].list_sorted_indexes());
                    let index = generate_named_index(random, "own");
                    models.iter_mut().for_each(|model| model.create_index(index.clone()));
                }
            }
        }
    }
}

#[test]
fn keep_an_own_index_usable_and_in_backups_while_a_declared_one_supersedes_it() {
    let (mut model, own) = (Model::new(), doc! { "key": { "day": 1 }, "name": "day_own" });
    model.create_index(own.clone());
    model.apply_version(vec![doc! { "key": { "day": 1 }, "name": "day_schema", "expireAfterSeconds": 10 }], false);
    model.adopt_version(usize::MAX);
    let database = &mut model.database;
    assert!(database.send_command(&doc! { "createIndexes": "notes", "indexes": [own] }).contains_key("note"));
    assert_eq!(database.run_command("{count: 'notes', hint: 'day_own'}").get_i32("n").unwrap(), 8);
    let count_indexes = |database: &mut Database, excludes_schema: bool| {
        let reply = database.run_to_completion(&doc! { "listIndexes": "notes", "excludeSchema": excludes_schema });
        reply.get_array("results").unwrap().len()
    };
    assert_eq!([count_indexes(database, false), count_indexes(database, true)], [3, 2]);
    database.run_command("{dropIndexes: 'notes', index: 'day_own'}");
    assert_eq!([count_indexes(database, false), count_indexes(database, true)], [2, 1]);
}

#[test]
fn keep_an_own_ttl_beside_an_index_that_an_earlier_release_has_declared_without_one() {
    let (mut model, declared) = (Model::new(), doc! { "key": { "day": 1 }, "name": "day_schema" });
    model.create_index(doc! { "key": { "day": 1 }, "name": "day_own", "expireAfterSeconds": 10 });
    set_thread_version(ClusterVersion(4));
    model.apply_version(vec![declared.clone()], false);
    set_thread_version(SUPPORTED_VERSIONS.max);
    for (indexes, lifetime) in [(vec![declared.clone()], 10), (Vec::new(), 10), (vec![declared], NO_TTL)] {
        model.apply_version(indexes, false);
        model.database.adopt_schema(&model.stored_schema).unwrap();
        assert_eq!(list_indexes(&mut model.database).iter().map(get_lifetime).collect::<Vec<_>>(), [lifetime]);
    }
}

#[test]
fn validate_the_collection_that_replaces_a_view_with_a_declared_name() {
    let mut model = Model::new();
    model.apply_version(Vec::new(), true);
    model.adopt_version(usize::MAX);
    let database = &mut model.database;
    database.run_command("{collMod: 'summaries', viewOn: 'notes', pipeline: [{$limit: 1}]}");
    assert!(!database.run_command("{listCollections: 1}").to_string().contains("validator"));
    database.run_command("{drop: 'summaries'}");
    let reply = database.send_command(&parse_document("{insert: 'summaries', documents: [{week: 2}]}"));
    assert!(reply.to_string().contains("failed validation"), "{reply}");
    database.adopt_schema(&model.stored_schema).unwrap();
}

#[test]
fn refuse_equivalent_indexes_in_a_new_definition_and_merge_those_of_a_stored_one() {
    let indexes =
        "{key: {at: 1}, name: 'a', expireAfterSeconds: 9000}, {key: {at: 1}, name: 'b', expireAfterSeconds: 5}";
    let collections = parse_document(&format!("{{notes: {{indexes: [{indexes}]}}}}")).to_vec().unwrap();
    assert!(validate_schema(&collections).unwrap_err().message.contains("an equivalent index exists"));
    hearthdb_query::validate_restored_schema(&collections).unwrap();
    let mut database = Database::default();
    database.adopt_schema(&collections).unwrap();
    assert_eq!(list_indexes(&mut database).iter().map(get_lifetime).collect::<Vec<_>>(), [5]);
}

#[test]
fn never_apply_an_own_ttl_that_an_earlier_release_has_left_beside_a_longer_declared_one() {
    let mut database = Database::default();
    database.run_command("{insert: 'notes', documents: [{at: {$date: '1970-01-01T00:00:00Z'}}]}");
    database.run_command(
        "{restoreCollection: 'notes', options: {}, indexes: [
            {specification: {key: {at: 1}, name: 'own', expireAfterSeconds: 1}},
            {specification: {key: {at: 1}, name: 'declared', expireAfterSeconds: 9000}, isFromSchema: true}]}",
    );
    assert_eq!(list_indexes(&mut database).iter().map(get_lifetime).collect::<Vec<_>>(), [9000]);
    assert_eq!(database.run_command("{count: 'notes', hint: {at: 1}}").get_i32("n").unwrap(), 1);
    (database.context.now_ms, database.context.schema.confirmed_time_ms) = (10_000, Some(10_000));
    database.run_command("{compact: 'notes'}");
    assert_eq!(database.run_command("{count: 'notes'}").get_i32("n").unwrap(), 1);
    database.adopt_schema(&parse_document("{notes: {}}").to_vec().unwrap()).unwrap();
    database.run_command("{compact: 'notes'}");
    assert_eq!(database.keyspace.rows.keys().filter(|key| *key != METADATA_KEY).count(), 1);
    assert_eq!(database.run_command("{count: 'notes'}").get_i32("n").unwrap(), 1);
}

#[test]
fn remove_a_ttl_to_which_an_earlier_release_has_given_both_owners() {
    let mut database = Database::default();
    database.run_command(
        "{restoreCollection: 'notes', options: {}, indexes: [
            {specification: {key: {at: 1}, expireAfterSeconds: 1}, isFromSchema: true, isFromCommand: true}]}",
    );
    database.adopt_schema(&parse_document("{notes: {}}").to_vec().unwrap()).unwrap();
    assert_eq!(list_indexes(&mut database), []);
}

#[test]
fn remove_a_ttl_beside_an_index_that_the_collation_of_the_collection_forbids() {
    let mut database = Database::default();
    database.run_command("{create: 'notes', collation: {locale: 'fr'}}");
    let encode = |index: &str| parse_document(&format!("{{notes: {{indexes: [{index}]}}}}")).to_vec().unwrap();
    database.adopt_schema(&encode("{key: {at: 1}, expireAfterSeconds: 1}")).unwrap();
    let collections = encode("{key: {_id: 1}, collation: {locale: 'simple'}}");
    database.adopt_schema(&collections).unwrap_err();
    database.adopt_schema(&build_validators_only_schema(&collections)).unwrap();
    assert_eq!(get_lifetime(&list_indexes(&mut database)[0]), NO_TTL);
}
