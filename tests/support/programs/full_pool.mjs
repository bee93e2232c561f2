// Usage: full_pool.mjs URI. Connects to two fronts with one connection for each, prints "connected", and awaits a line. Then
// it runs concurrent transactions, and prints their statuses as JSON.
import { once } from "node:events";
import { MongoClient } from "mongodb";

const TRANSACTION_COUNT = 16;

const client = new MongoClient(process.argv[2], { maxPoolSize: 1, localThresholdMS: 10_000 });
const habits = client.db("user_a").collection("habits");
const usedAddresses = new Set();
client.on("connectionCheckedOut", (event) => usedAddresses.add(event.address));
while (usedAddresses.size < 2) await habits.findOne();
console.log("connected");
await once(process.stdin, "data");

async function insertHabit() {
  try {
    await client.withSession((session) => session.withTransaction(() => habits.insertOne({}, { session })));
    return "ok";
  } catch (error) {
    return error.name;
  }
}

console.log(JSON.stringify(await Promise.all(Array.from({ length: TRANSACTION_COUNT }, insertHabit))));
await client.close();
