// Runs a transaction of two concurrent inserts after a line arrives on stdin, and prints its outcome.
const { once } = require("node:events");
const { MongoClient } = require("mongodb");

async function runTransfer() {
  const client = await MongoClient.connect(process.argv[2]);
  const accounts = client.db("user_a").collection("accounts");
  await accounts.findOne();
  console.log("connected");
  await once(process.stdin, "data");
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
