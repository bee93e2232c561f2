// Usage: node overlapping_writes.js URI. Sends an insert to user_b while an increment in user_a of the same session awaits
// its reply. Prints the status of the increment as JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

async function main() {
  const client = await MongoClient.connect(process.argv[2]);
  const session = client.startSession();
  const increment = client
    .db("user_a")
    .collection("entries")
    .updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session })
    .then(
      () => "ok",
      (error) => `error ${error.code}`,
    );
  await sleep(150);
  await client.db("user_b").collection("entries").insertOne({}, { session });
  console.log(JSON.stringify(await increment));
  await client.close();
}

main();
