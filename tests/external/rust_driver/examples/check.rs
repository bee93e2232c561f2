//! Runs writes, a cursor and concurrent transactions through the official Rust driver. Arguments: URI, database name.

use mongodb::bson::{Document, doc};
use mongodb::error::Result;
use mongodb::sync::{Client, Collection};

fn increment_counter(client: &Client, counters: &Collection<Document>) -> Result<()> {
    client.start_session().run()?.start_transaction().and_run(|session| {
        let counter = counters.find_one(doc! { "_id": 0 }).session(&mut *session).run()?.unwrap();
        let update = doc! { "$set": { "value": counter.get_i32("value").unwrap() + 1 } };
        counters.update_one(doc! { "_id": 0 }, update).session(session).run().map(drop)
    })
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::with_uri_str(&arguments[1])?;
    let database = client.database(&arguments[2]);
    let counters = database.collection("counters");
    counters.insert_many((0..500).map(|index| doc! { "_id": index, "value": 0 })).run()?;
    std::thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| increment_counter(&client, &counters).unwrap());
        }
    });
    let documents = counters.find(doc! {}).sort(doc! { "_id": 1 }).run()?.collect::<Result<Vec<_>>>()?;
    assert_eq!((documents.len(), &documents[0]), (500, &doc! { "_id": 0, "value": 20 }));
    assert_eq!(counters.list_index_names().run()?, ["_id_"]);
    assert_eq!(database.list_collections().run()?.next().unwrap()?.name, "counters");
    assert!(client.list_databases().run()?.iter().any(|listed| listed.name == database.name()));
    Ok(())
}
