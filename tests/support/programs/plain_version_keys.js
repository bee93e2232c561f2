// Usage: plain_version_keys.js URI OPTIONS. Runs a program of the plain Node.js driver, which keeps no state between
// attempts, and prints each transaction's status as JSON. OPTIONS has `scenario` and `isTrigger`.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, isTrigger } = JSON.parse(optionsText);
const getStatus = (promise) =>
  promise.then(
    () => "ok",
    (error) => `${error.code}: ${error.message.slice(0, 80)}`,
  );

async function main() {
  const observer = (await new MongoClient(uri).connect()).db("user_a");
  await observer.collection("settings").insertOne({ _id: 1, ...(isTrigger ? { __v: 0 } : {}) });
  await observer.collection("accounts").insertOne({ _id: 1, balance: 100 });
  const client = await new MongoClient(uri, { maxPoolSize: 1 }).connect();
  const database = client.db("user_a");
  const [accounts, entries] = [database.collection("accounts"), database.collection("entries")];
  await database.collection("settings").findOne();
  const session = client.startSession();

  const scenarios = {
    async conflict() {
      let attemptCount = 0;
      const withdrawAmount = async () => {
        const { balance } = await accounts.findOne({ _id: 1 }, { session });
        await entries.insertOne({ amount: 5 }, { session });
        if (attemptCount++ === 0) {
          await Promise.all([
            observer.collection("accounts").updateOne({ _id: 1 }, { $set: { balance: 200 } }),
            sleep(400),
          ]);
        }
        await accounts.updateOne({ _id: 1 }, { $set: { balance: balance - 5 } }, { session });
      };
      return [await getStatus(session.withTransaction(withdrawAmount))];
    },
    async abort() {
      const insertEntry = () => entries.insertOne({ amount: 5 }, { session });
      session.startTransaction();
      await insertEntry();
      await session.abortTransaction();
      return [await getStatus(session.withTransaction(insertEntry))];
    },
  };
  console.log(JSON.stringify(await scenarios[scenario]()));
  process.exit(0);
}

main();
