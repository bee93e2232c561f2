// Usage: plain_reruns.js URI OPTIONS. Runs a transaction of the plain Node.js driver whose first commit has a conflict, and
// prints its status and its attempt count as JSON. OPTIONS has `scenario`.
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { scenario } = JSON.parse(optionsText);

async function main() {
  const client = await new MongoClient(uri).connect();
  const [stocks, orders] = ["stocks", "orders"].map((name) => client.db("user_a").collection(name));
  await stocks.insertOne({ _id: 1, count: 1 });
  const findOrder = (session) => orders.findOne({ _id: 1 }, { session });
  const updateOrder = (session) => orders.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session, upsert: true });
  const reruns = {
    same: updateOrder,
    omitsUpdate: async () => {},
    addsFind: (session) => findOrder(session).then(() => updateOrder(session)),
    findsInstead: findOrder,
  };

  let attemptCount = 0;
  const session = client.startSession();
  const status = await session
    .withTransaction(async () => {
      const { count } = await stocks.findOne({ _id: 1 }, { session });
      await (count > 0 ? updateOrder : reruns[scenario])(session);
      if (attemptCount++ === 0) {
        await stocks.updateOne({ _id: 1 }, { $set: { count: 0 } });
      }
    })
    .then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
  console.log(JSON.stringify({ status, attemptCount }));
  process.exit(0);
}

main();
