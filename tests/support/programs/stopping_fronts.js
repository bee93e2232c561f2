// Runs a transaction of two concurrent inserts after a line arrives on stdin, and prints its outcome.
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

async function runTransfer() {
  const client = await MongoClient.connect(process.argv[2]);
  const accounts = client.db("user_a").collection("accounts");
  await accounts.findOne();
  await sleep(500);
  console.log("connected");
  await once(process.stdin, "data");
  if (client.options.minPoolSize > 0) {
    // After a revocation, this replaces one of the pool's connections.
    await Promise.allSettled([accounts.findOne()]);
    await sleep(1000);
  }
  const session = client.startSession();
  const statementCodes = [];
  // The callback ignores the errors of its statements, each of which must abort the transaction.
  const runAttempt = async () => {
    const results = await Promise.allSettled(["debit", "credit"].map((_id) => accounts.insertOne({ _id }, { session })));
    statementCodes.push(results.map(({ reason }) => (reason ? (reason.code ?? reason.name) : 0)));
  };
  const outcome = await session.withTransaction(runAttempt).then(
    () => "ok",
    (error) => error.code ?? error.name,
  );
  console.log(JSON.stringify([outcome, statementCodes]));
  await client.close();
}

runTransfer();
