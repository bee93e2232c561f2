// Usage: pooled_sessions.js URI OPTIONS. Runs concurrent clients, each transaction in a new session object, and prints the
// statuses of each client as JSON. OPTIONS has `database`, `clientCount` and `transactionCount`.
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { database, clientCount, transactionCount } = JSON.parse(optionsText);

async function runClient() {
  const client = new MongoClient(uri);
  const entries = client.db(database).collection("entries");
  const statuses = [];
  while (statuses.length < transactionCount) {
    const result = client.withSession((session) => session.withTransaction(() => entries.insertOne({}, { session })));
    statuses.push(await result.then(() => "ok", String));
  }
  return statuses;
}

Promise.all(Array.from({ length: clientCount }, runClient)).then((statuses) => {
  console.log(JSON.stringify(statuses));
  process.exit(0);
});
