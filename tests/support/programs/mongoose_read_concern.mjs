// Usage: mongoose_read_concern.mjs URI DATABASE OPTIONS. Prints the statuses of Mongoose transactions as JSON.
// The first one has a conflict, which its rerun hides. The others run alone, each in a new session.
import mongoose from "mongoose";

const [uri, databaseName, optionsText] = process.argv.slice(2);
const readConcernOptions = JSON.parse(optionsText).isTrigger ? { readConcernLevel: "majority" } : {};
const connection = await mongoose.createConnection(uri, { dbName: databaseName, ...readConcernOptions }).asPromise();
const observer = await new mongoose.mongo.MongoClient(uri).connect();
const createModel = (name, fields) =>
  connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, { autoCreate: false, autoIndex: false }));
const Price = createModel("Price", { amount: Number });
const Account = createModel("Account", { balance: Number });
await Price.create({ _id: 1, amount: 10 });
await Account.create({ _id: 1, balance: 0 });

let hasConflict = true;
async function depositAmount(session, amount) {
  await Price.findById(1).session(session);
  if (hasConflict) {
    hasConflict = false;
    await observer
      .db(databaseName)
      .collection("prices")
      .updateOne({ _id: 1 }, { $inc: { amount: 1 } });
  }
  await Account.updateOne({ _id: 1 }, { $inc: { balance: amount } }, { session });
}

const statuses = [];
for (let amount = 1; amount <= 10; amount++) {
  const result = connection.transaction((session) => depositAmount(session, amount));
  statuses.push(await result.then(() => "ok", (error) => `error ${error.code}: ${error.message.slice(0, 75)}`));
}
console.log(JSON.stringify({ statuses }));
await Promise.all([connection.close(), observer.close()]);
