// Usage: mongoose_reruns.mjs URI DATABASE OPTIONS. Runs one Mongoose transaction, and prints its outcome as JSON.
// OPTIONS has `scenario`, `isTrigger` and `observerUri`, which reaches the same server without a proxy.
import mongoose from "mongoose";

const [uri, databaseName, optionsText] = process.argv.slice(2);
const { scenario, isTrigger, observerUri = uri } = JSON.parse(optionsText);
const { MongoClient } = mongoose.mongo;
const ITEM_COUNT = 150;

const observer = await new MongoClient(observerUri).connect();
const observedDatabase = observer.db(databaseName);
await observedDatabase.collection("orders").insertOne({ _id: 1, status: "open", __v: 0 });
await observedDatabase.collection("prices").insertOne({ _id: 1, amount: 10, __v: 0 });
await observedDatabase.collection("receipts").insertOne({ _id: 0, amount: 0, __v: 0 });
const items = Array.from({ length: ITEM_COUNT }, (_, index) => ({ _id: index, isShipped: false, __v: 0 }));
await observedDatabase.collection("items").insertMany(items);

const connectionOptions = { autoCreate: false, autoIndex: false };
let connection;
if (scenario === "setClient" && isTrigger) {
  const client = await new MongoClient(uri.replace("/?", `/${databaseName}?`)).connect();
  connection = mongoose.createConnection().setClient(client);
} else {
  connection = await mongoose.createConnection(uri, { dbName: databaseName, ...connectionOptions }).asPromise();
}
const createModel = (name, fields) =>
  connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, connectionOptions));
const Order = createModel("Order", { status: String });
const Price = createModel("Price", { amount: Number });
const Receipt = createModel("Receipt", { amount: Number });
const Item = createModel("Item", { isShipped: Boolean });

const order = await Order.findById(1);
let attemptCount = 0;

async function readContendedPrice(session) {
  const price = await Price.findById(1).session(session);
  if (attemptCount === 1) {
    await observedDatabase.collection("prices").updateOne({ _id: 1 }, { $inc: { amount: 1 } });
  }
  return price;
}

const callbacks = {
  async setClient(session) {
    const price = await readContendedPrice(session);
    order.status = "paid";
    await order.save({ session });
    await Receipt.create([{ _id: 1, amount: price.amount }], { session });
  },
  async bulkSave(session) {
    const price = await readContendedPrice(session);
    order.status = "paid";
    await (isTrigger ? Order.bulkSave([order], { session }) : order.save({ session }));
    await Receipt.create([{ _id: 1, amount: price.amount }], { session });
  },
  // The test's proxy resets the connection of the first update of `items`.
  async cursor(session) {
    order.status = "paid";
    await order.save({ session });
    const query = Item.find().session(session);
    for await (const item of isTrigger ? query : await query) {
      item.isShipped = true;
      await item.save();
    }
    await Receipt.create([{ _id: 1, amount: ITEM_COUNT }], { session });
  },
};

const session = await connection.startSession();
const status = await session
  .withTransaction(() => {
    attemptCount += 1;
    return callbacks[scenario](session);
  })
  .then(
    () => "ok",
    (error) => `error ${error.code}: ${error.message.slice(0, 100)}`,
  );
await session.endSession();
const orderStatus = (await observedDatabase.collection("orders").findOne({ _id: 1 })).status;
const hasReceipt = (await observedDatabase.collection("receipts").countDocuments({ _id: 1 })) === 1;
console.log(JSON.stringify({ status, attemptCount, orderStatus, hasReceipt }));
await Promise.all([connection.close(), observer.close()]);
