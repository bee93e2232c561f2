// Usage: mongoose_counters.mjs URI DATABASE OPTIONS. Prints the status of one Mongoose transaction as JSON.
// It increments a counter by `_id`, as one other request does, and otherwise uses documents that nothing else writes.
import mongoose from "mongoose";

const [uri, databaseName, optionsText] = process.argv.slice(2);
const { scenario, isTrigger } = JSON.parse(optionsText);
const connection = await mongoose.createConnection(uri, { dbName: databaseName }).asPromise();
const createModel = (name, fields) =>
  connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, { autoCreate: false, autoIndex: false }));
const Counter = createModel("Counter", { count: Number });
const Order = createModel("Order", { status: String, paidAt: Date });
const Entry = createModel("Entry", { minutes: Number });

const entryCount = scenario === "aggregate" && isTrigger ? 150_000 : 50;
await Counter.create({ _id: 1, count: 0 });
await Order.create({ _id: 0 });
await Entry.collection.insertMany(Array.from({ length: entryCount }, (_, _id) => ({ _id, minutes: _id % 60 })));

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const incrementCounter = (session) => Counter.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session });
let concurrentIncrement;

// The server may hold the increment until the transaction has ended, so the callback waits for at most 50 ms.
function incrementConcurrently() {
  concurrentIncrement ??= incrementCounter().exec();
  return Promise.race([concurrentIncrement, sleep(50)]);
}

const callbacks = {
  async clock(session) {
    await incrementCounter(session);
    const update = isTrigger ? { $currentDate: { paidAt: true } } : { paidAt: new Date() };
    await Order.findOneAndUpdate({ _id: 0 }, update, { session, returnDocument: "after" });
    await incrementConcurrently();
    await sleep(5);
  },
  async aggregate(session) {
    await incrementCounter(session);
    const pipeline = [{ $group: { _id: "$minutes", count: { $sum: 1 } } }, { $sort: { _id: 1 } }];
    await Entry.aggregate(pipeline).session(session);
    await incrementConcurrently();
  },
};

const status = await connection.transaction(callbacks[scenario]).then(
  () => "ok",
  (error) => `error ${error.code} with labels ${JSON.stringify(error.errorLabels)}: ${error.message.slice(0, 140)}`,
);
await concurrentIncrement;
console.log(JSON.stringify({ status, count: (await Counter.findById(1)).count }));
await connection.close();
