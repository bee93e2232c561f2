// Usage: shared_read_concern.js URI OPTIONS. Runs transactions of the Node.js driver 6 with `readConcernLevel` and the name
// of Mongoose, and prints their outcome as JSON. OPTIONS has `scenario` and `observerUri`.
const { createRequire } = require("node:module");

// MikroORM depends on the major version that Mongoose 8 has.
const requireFromMikroOrm = createRequire(require.resolve("@mikro-orm/mongodb"));
const { MongoClient } = requireFromMikroOrm("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, observerUri = uri } = JSON.parse(optionsText);
const NEW_SESSION_COUNT = 12;
const getStatus = (promise) =>
  promise.then(
    () => "ok",
    (error) => error.code ?? error.name,
  );

async function main() {
  const client = await new MongoClient(uri, { readConcernLevel: "majority", driverInfo: { name: "Mongoose" } }).connect();
  const [database, observer] = [client, await new MongoClient(observerUri).connect()].map((client) => client.db("user_a"));
  await observer.collection("orders").insertOne({ _id: 1, status: "open" });
  const insertReceipt = (session) => database.collection("receipts").insertOne({}, { session });
  const runTransaction = (callback) => getStatus(client.withSession((session) => session.withTransaction(callback)));

  const scenarios = {
    async save() {
      let isSaved = false;
      const status = await runTransaction(async (session) => {
        await database.collection("prices").findOne({}, { session });
        if (!isSaved) {
          await database.collection("orders").updateOne({ _id: 1 }, { $set: { status: "paid" } }, { session });
          isSaved = true;
        }
        await insertReceipt(session);
      });
      const orderStatus = (await observer.collection("orders").findOne()).status;
      return { status, orderStatus, hasReceipt: (await observer.collection("receipts").countDocuments()) > 0 };
    },
    async reuse() {
      const session = client.startSession();
      session.startTransaction();
      await insertReceipt(session);
      await session.abortTransaction();
      const statuses = [await getStatus(session.withTransaction(insertReceipt))];
      await session.endSession();
      for (let index = 0; index < NEW_SESSION_COUNT; index++) {
        statuses.push(await runTransaction(insertReceipt));
      }
      return { statuses };
    },
  };
  const { version } = requireFromMikroOrm("mongodb/package.json");
  console.log(JSON.stringify({ version, ...(await scenarios[scenario]()) }));
  process.exit(0);
}

main();
