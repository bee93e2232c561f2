// Usage: node caught_errors.js URI DATABASE COUNT. Connects COUNT clients, prints "ready", and awaits the end of its input. Each
// client then sends two first statements at once, ignores their errors, and commits. Prints the failures of each as JSON.
const { once } = require("node:events");
const { MongoClient } = require("mongodb");

const [uri, databaseName, clientCount] = process.argv.slice(2);

async function connectClient() {
  const client = await new MongoClient(uri).connect();
  // Both fronts get connections.
  await Promise.all(Array.from({ length: 16 }, () => client.db(databaseName).collection("entries").findOne()));
  return client;
}

async function runTransaction(client, index) {
  const [session, entries] = [client.startSession(), client.db(databaseName).collection("entries")];
  session.startTransaction();
  const results = await Promise.allSettled([0, 1].map(() => entries.insertOne({ index }, { session })));
  await session.commitTransaction().catch(() => {});
  return results.filter((result) => result.status === "rejected").length;
}

async function runTransactions() {
  const clients = await Promise.all(Array.from({ length: Number(clientCount) }, connectClient));
  console.log("ready");
  await once(process.stdin.resume(), "end");
  console.log(JSON.stringify(await Promise.all(clients.map(runTransaction))));
  process.exit();
}

runTransactions();
