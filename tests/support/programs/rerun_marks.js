// Usage: rerun_marks.js URI OPTIONS. Runs Mongoose transactions that save documents from outside their callbacks, and
// prints each one's status, the error codes of its attempts and its stored document as JSON.
// OPTIONS has `scenario`, `isTrigger`, and for `stoppingFront` also `frontUri`, `frontPid` and `observerUri`.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, isTrigger, frontUri, frontPid, observerUri = uri } = JSON.parse(optionsText);
const { MongoClient } = mongoose.mongo;
const DATABASE_NAME = "user_a";
const TRANSACTION_COUNT = 20;

async function main() {
  const observer = await new MongoClient(observerUri).connect();
  const database = observer.db(DATABASE_NAME);
  const options = { dbName: DATABASE_NAME, autoCreate: false, autoIndex: false, minPoolSize: TRANSACTION_COUNT };
  const connection = await mongoose.createConnection(uri, options).asPromise();
  const Account = connection.model("Account", new mongoose.Schema({ _id: Number, balance: Number, history: [String] }));
  const Price = connection.model("Price", new mongoose.Schema({ _id: Number, amount: Number }));
  await Price.insertMany([1, 2].map((id) => ({ _id: id, amount: 10 })));
  await Account.insertMany(Array.from({ length: TRANSACTION_COUNT }, (_, id) => ({ _id: id, balance: 0 })));
  const accounts = await Account.find();

  async function runTransaction(account, callback) {
    const errorCodes = [];
    const runAttempt = (session) =>
      callback(session, errorCodes.length).catch((error) => {
        errorCodes.push(error.code ?? error.name);
        throw error;
      });
    const session = await connection.startSession();
    const status = await session.withTransaction(runAttempt).then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
    const { balance, history } = await database.collection("accounts").findOne({ _id: account._id });
    return { status, errorCodes, balance, history };
  }

  const scenarios = {
    async interruptedRerun() {
      const [account] = accounts;
      const outcome = await runTransaction(account, async (session, attemptIndex) => {
        await Price.findById(1).session(session);
        if (attemptIndex === 0) {
          await database.collection("prices").updateOne({ _id: 1 }, { $inc: { amount: 1 } });
        } else if (attemptIndex === 1 && isTrigger) {
          await observer.db("admin").command({ moveDatabase: DATABASE_NAME, toRegion: "eu-west" });
        }
        await Price.findById(2).session(session);
        account.$inc("balance", 5);
        await account.save({ session });
      });
      return [outcome];
    },
    async stoppingFront() {
      // Without an open transaction the front would exit at once.
      const bystander = await new MongoClient(frontUri).connect();
      const bystanderSession = bystander.startSession();
      bystanderSession.startTransaction();
      await bystander.db(DATABASE_NAME).collection("prices").findOne({}, { session: bystanderSession });
      // Meanwhile the pools of both fronts reach `minPoolSize`.
      await sleep(3000);
      if (isTrigger) {
        process.kill(frontPid, "SIGTERM");
      }
      await sleep(100);
      const saveHistory = (account) =>
        runTransaction(account, async (session) => {
          account.history.push("paid");
          await account.save({ session });
        });
      return Promise.all(accounts.map(saveHistory));
    },
  };
  console.log(JSON.stringify(await scenarios[scenario]()));
  process.exit(0);
}

main();
