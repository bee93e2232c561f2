// Usage: aborted_reads.js URI OPTIONS. Saves orders in a transaction, and then reuses a session after aborting a read.
// Prints the status of that reuse as JSON, for the same `appName` and for another. OPTIONS has `scenario`.
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario } = JSON.parse(optionsText);
const schema = new mongoose.Schema({ _id: Number, status: String }, { autoCreate: false, autoIndex: false });

async function openModel(appName) {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a", appName, maxPoolSize: 1 }).asPromise();
  return connection.model("Order", schema);
}

async function reuseSession(Order) {
  const session = await Order.startSession();
  session.startTransaction();
  await Order.findById(1).session(session);
  await session.abortTransaction();
  const result = session.withTransaction(() => Order.findById(1).session(session));
  return result.then(
    () => "ok",
    (error) => error.code,
  );
}

async function main() {
  const Order = await openModel("orders");
  const [first, second] = await Order.create([{ _id: 1 }, { _id: 2 }]);
  [first.status, second.status] = ["paid", "paid"];
  const scenarios = {
    save: (session) => first.save({ session }),
    updateOne: (session) => Order.updateOne({ _id: 1 }, { status: "paid" }, { session }),
    insertMany: (session) => Order.insertMany([{ _id: 3 }, { _id: 4 }], { session }),
    bulkSaveOfOne: (session) => Order.bulkSave([first], { session }),
    bulkSaveOfTwo: (session) => Order.bulkSave([first, second], { session }),
  };
  await Order.db.transaction(scenarios[scenario]);
  console.log(JSON.stringify([await reuseSession(Order), await reuseSession(await openModel("reports"))]));
  process.exit(0);
}

main();
