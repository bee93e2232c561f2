// Usage: stopped_front.mjs URI. Prints "connected", waits for a line on stdin, runs TRANSACTION_COUNT
// transactions one after the other, and prints their statuses as a JSON array.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { MongoClient } from "mongodb";

const TRANSACTION_COUNT = 20;
const client = await MongoClient.connect(process.argv[2]);
const entries = client.db("user_a").collection("entries");
const runTransaction = () =>
  client
    .withSession((session) => session.withTransaction(() => entries.insertOne({}, { session })))
    .then(
      () => "ok",
      (error) => `${error.name}: ${error.message}`,
    );

await sleep(300);
for (let index = 0; index < TRANSACTION_COUNT; index++) {
  await runTransaction();
}
console.log("connected");
await once(process.stdin, "data");
const statuses = [];
for (let index = 0; index < TRANSACTION_COUNT; index++) {
  statuses.push(await runTransaction());
}
console.log(JSON.stringify(statuses));
process.exit();
