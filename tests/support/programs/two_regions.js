// Usage: two_regions.js URI. New clients with two connections send concurrent first statements to user_a and user_b, in
// alternating order. Prints as JSON, for each client, whether both have succeeded.
const { MongoClient } = require("mongodb");

async function sendFirstStatements(names) {
  const client = await new MongoClient(process.argv[2], { maxPoolSize: 2 }).connect();
  await Promise.all(["user_a", "user_b"].map((name) => client.db(name).collection("entries").findOne()));
  const session = client.startSession();
  session.startTransaction();
  const inserts = names.map((name) => client.db(name).collection("entries").insertOne({}, { session }));
  const results = await Promise.allSettled(inserts);
  await client.close();
  return results.every(({ status }) => status === "fulfilled");
}

async function main() {
  const results = [];
  for (let index = 0; index < 6; index++) {
    results.push(await sendFirstStatements(index % 2 ? ["user_a", "user_b"] : ["user_b", "user_a"]));
  }
  console.log(JSON.stringify(results));
}

main();
