// Usage: node refused_starts.js URI
// Connects 10 clients and waits for the end of stdin. Each then makes one transfer, whose updates it sends at once.
// Prints the status of each transfer, and the number of updates that the driver sent outside a transaction.
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const clients = Array.from({ length: 10 }, () => new MongoClient(process.argv[2], { monitorCommands: true }));
const report = { statuses: [], nontransactionalCount: 0 };

function runTransfer(client, transferId) {
  const accounts = client.db("user_a").collection("accounts");
  const updateAccount = (side, session) =>
    accounts.updateOne({ transfer_id: transferId, side }, { $inc: { amount: 1 } }, { session });
  client.on("commandStarted", ({ command }) => {
    if (command.update && command.autocommit === undefined) report.nontransactionalCount++;
  });
  return client.withSession((session) =>
    session.withTransaction(() => Promise.all([updateAccount("debit", session), updateAccount("credit", session)])),
  );
}

async function main() {
  for (const client of clients) await client.db("user_a").collection("accounts").findOne();
  console.log("connected");
  await once(process.stdin.resume(), "end");
  for (const [transferId, client] of clients.entries()) {
    const status = await runTransfer(client, transferId).then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
    report.statuses.push(status);
    await sleep(100);
  }
  console.log(JSON.stringify(report));
  for (const client of clients) await client.close();
}

main();
