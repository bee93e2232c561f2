// Usage: mongoose_resets.mjs URI OBSERVER_URI DATABASE READ_CONCERN_LEVEL. Runs one Mongoose transaction that saves a
// document from outside its callback and inserts a receipt. Prints the outcome and the stored state as JSON.
import mongoose from "mongoose";

const [uri, observerUri, dbName, readConcernLevel] = process.argv.slice(2);
const options = { dbName, ...(readConcernLevel ? { readConcernLevel } : {}) };
const connection = await mongoose.createConnection(uri, options).asPromise();
const createModel = (name, fields) =>
  connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, { autoCreate: false, autoIndex: false }));
const [Price, Order, Receipt] = [createModel("Price"), createModel("Order", { status: String }), createModel("Receipt")];
await Order.create({ _id: 1, status: "open" });
const order = await Order.findById(1);
order.status = "paid";

let attemptCount = 0;
const session = await connection.startSession();
const status = await session
  .withTransaction(async () => {
    attemptCount++;
    await Price.findById(1).session(session);
    await order.save({ session });
    await Receipt.create([{ _id: 1 }], { session });
  })
  .then(
    () => "ok",
    (error) => `error ${error.code}`,
  );

const observer = (await mongoose.mongo.MongoClient.connect(observerUri)).db(dbName);
const orderStatus = (await observer.collection("orders").findOne()).status;
const hasReceipt = (await observer.collection("receipts").countDocuments()) === 1;
console.log(JSON.stringify({ status, attemptCount, orderStatus, hasReceipt }));
process.exit();
