// Usage: restarted_front.mjs URI. Prints "connected", waits for a line on stdin, inserts one document, and prints
// the status of that insert.
import { once } from "node:events";
import { MongoClient } from "mongodb";

const client = await MongoClient.connect(process.argv[2]);
const entries = client.db("user_a").collection("entries");
await entries.insertOne({});
console.log("connected");
await once(process.stdin, "data");
console.log(await entries.insertOne({}).then(() => "ok", String));
process.exit();
