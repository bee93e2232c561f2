// Usage: unseen_saves.js URI OPTIONS. Runs one Mongoose transaction that saves an order from outside its callback, and
// prints its status, its attempt count and the stored order as JSON. OPTIONS has `scenario`, `isTrigger` and `observerUri`.
const { once } = require("node:events");
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, isTrigger, observerUri = uri } = JSON.parse(optionsText);
const { MongoClient } = mongoose.mongo;
const DATABASE_NAME = "user_a";

async function openConnection() {
  if (!scenario.startsWith("setClient")) {
    const options = { dbName: DATABASE_NAME, autoCreate: false, autoIndex: false, monitorCommands: true };
    return mongoose.createConnection(uri, options).asPromise();
  }
  const client = await new MongoClient(uri.replace("/?", `/${DATABASE_NAME}?`), { maxPoolSize: 1 }).connect();
  return mongoose.createConnection().setClient(client);
}

async function main() {
  const database = (await new MongoClient(observerUri).connect()).db(DATABASE_NAME);
  const versionFields = scenario.startsWith("setClient") && isTrigger ? {} : { __v: 0 };
  await database.collection("orders").insertOne({ _id: 1, status: "open", total: 0, ...versionFields });
  await database.collection("prices").insertOne({ _id: 1, amount: 10 });
  const connection = await openConnection();
  const createModel = (name, fields) =>
    connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, { autoCreate: false, autoIndex: false }));
  const Order = createModel("Order", { status: String, total: Number });
  const Price = createModel("Price", { amount: Number });
  const Receipt = createModel("Receipt", {});
  const order = await Order.findById(1);
  const updatePrices = (session) => Price.updateMany({ amount: 10 }, { $set: { amount: 9 } }, { session });
  const readStalePrice = async (session, attemptIndex) => {
    await Price.findById(1).session(session);
    if (attemptIndex === 0) {
      await database.collection("prices").updateOne({ _id: 1 }, { $inc: { amount: 1 } });
    }
  };

  const scenarios = {
    async firstBulkSave(session) {
      await Price.findById(1).session(session);
      order.status = "paid";
      await (isTrigger ? Order.bulkSave([order], { session }) : order.save({ session }));
    },
    async bulkSaveBesideStream(session, attemptIndex) {
      await Price.findById(1).session(session);
      if (attemptIndex === 0 && isTrigger) {
        // Its `getMore` occupies the connection of the read.
        stream.tryNext().catch(() => {});
        await once(connection.getClient(), "commandStarted");
      }
      order.status = "paid";
      await Order.bulkSave([order], { session });
    },
    async bulkSaveAsFirstStatement(session) {
      order.status = "paid";
      await (isTrigger ? Order.bulkSave([order], { session }) : order.save({ session }));
    },
    async laterBulkSave(session) {
      await (isTrigger ? updatePrices(session) : Price.updateOne({ _id: 1 }, { amount: 9 }, { session }));
      order.status = "paid";
      await Order.bulkSave([order], { session });
    },
    async laterIncrement(session) {
      await (isTrigger ? updatePrices(session) : Price.updateOne({ _id: 1 }, { amount: 9 }, { session }));
      order.total += 5;
      await order.save({ session });
    },
    async setClient(session, attemptIndex) {
      await readStalePrice(session, attemptIndex);
      order.status = "paid";
      await order.save({ session });
    },
    async setClientBulkSave(session, attemptIndex) {
      await readStalePrice(session, attemptIndex);
      order.status = "paid";
      await Order.bulkSave([order], { session });
    },
  };

  const stream = connection.db.collection("events").watch([], { maxAwaitTimeMS: 2000 });
  if (scenario === "bulkSaveBesideStream") {
    await stream.tryNext();
  }

  let attemptCount = 0;
  const session = await connection.startSession();
  const status = await session
    .withTransaction(async () => {
      await scenarios[scenario](session, attemptCount++);
      await Receipt.create([{ _id: 1 }], { session });
    })
    .then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
  const { status: orderStatus, total } = await database.collection("orders").findOne();
  const hasReceipt = (await database.collection("receipts").countDocuments()) > 0;
  console.log(JSON.stringify({ status, attemptCount, orderStatus, total, hasReceipt }));
  process.exit(0);
}

main();
